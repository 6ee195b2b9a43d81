"""The coordinator: an I/O-free core, and the server that connects it to the network."""
