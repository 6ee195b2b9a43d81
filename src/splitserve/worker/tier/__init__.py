"""The disk tier: the KV of idle conversations, addressed by its content."""
