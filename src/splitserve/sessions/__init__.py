"""The sessions that have a client: their commands, tokens and subscribers."""
