"""Load generation, and the check of recorded histories against the promises."""
