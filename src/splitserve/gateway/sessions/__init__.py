"""The gateway's view of sessions, kept current across takeovers."""
