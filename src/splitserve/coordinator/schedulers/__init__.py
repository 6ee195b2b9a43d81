"""The coordinator's side of the scheduler processes."""
