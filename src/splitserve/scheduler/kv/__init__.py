"""Allocates a group's KV blocks, and tracks which replica holds them."""
