"""The replicated token log, the election and the supervisor of an etcd member."""
