"""API keys: their file, their limits and the record of their use."""
