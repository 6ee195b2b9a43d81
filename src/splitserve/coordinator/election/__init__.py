"""What a standby does to take over from the active coordinator."""
