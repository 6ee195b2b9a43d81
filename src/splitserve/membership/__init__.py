"""Decides which worker holds which replica, and commits each change under a new epoch."""
