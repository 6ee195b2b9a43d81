"""Turns the JSON schemas of a request into a grammar that is safe to send to a worker."""
