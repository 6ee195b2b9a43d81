"""A whole cluster on one machine, with emulated links and injected faults."""
