"""Status, metrics, events and the dashboard."""
