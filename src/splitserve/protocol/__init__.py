"""The messages between nodes, without their transport."""
