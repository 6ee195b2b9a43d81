"""Graphs, the device interface and the bit-exact CPU kernels."""
