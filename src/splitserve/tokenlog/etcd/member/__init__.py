"""The supervisor that runs one etcd member."""
