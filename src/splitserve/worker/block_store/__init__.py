"""Keeps full KV blocks on disk across a restart."""
