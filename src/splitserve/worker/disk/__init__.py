"""Access to the disk that holds a worker's directory."""
