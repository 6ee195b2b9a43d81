"""Forms micro-batches, and encodes them as steps."""
