"""Divides a gateway's memory, connections and CPU time between tenants."""
