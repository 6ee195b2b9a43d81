"""Detects slow and failed workers and links."""
