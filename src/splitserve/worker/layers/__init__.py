"""The layers that a worker hosts, and their moves between memory and disk."""
