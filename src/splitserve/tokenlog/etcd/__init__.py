"""The token log's store on etcd: its client, and the supervisor of a member."""
