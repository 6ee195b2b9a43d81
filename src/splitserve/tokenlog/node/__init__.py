"""A log node: it selects its store, and migrates a log from etcd to the quorum journal."""
