"""Copies KV between the replicas of a shard."""
