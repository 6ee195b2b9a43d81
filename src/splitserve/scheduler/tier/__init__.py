"""Moves idle KV to the workers' disks, and back for the next turn."""
