"""The KV pool, and the rules that guard every access to it."""
