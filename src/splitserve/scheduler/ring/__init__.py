"""Decides which worker of a ring runs each shard, and which replicas are in memory."""
