"""Obtains, stores and verifies weights."""
