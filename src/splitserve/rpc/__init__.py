"""The transport between nodes: frames, connections and TLS."""
