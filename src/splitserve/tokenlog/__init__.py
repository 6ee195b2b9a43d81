"""The replicated token log and the election, on the quorum journal or on etcd."""
