"""Queues sessions and assigns them to replica groups."""
