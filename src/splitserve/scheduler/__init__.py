"""Runs one replica group's steps, in a process of its own."""
