"""Bit-exact Numba kernels.

Every output element is one fixed sequence of IEEE 754 operations. Tiling, threads and the CPU
target decide only which elements are computed together. Kernels work on raw addresses and check
no bounds: `tensor.validation` and `tensor.executor` do that first.
"""
