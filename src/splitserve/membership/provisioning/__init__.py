"""Loads weights, graphs and KV pools onto workers."""
