"""Connections, authentication and the lifetime of a request."""
