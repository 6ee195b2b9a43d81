# Graph executor

## Problem

A worker runs graphs on a device thread beside its event loop. A 14-layer shard has about 200 ops.
With one Python call per op, the thread would acquire the GIL 200 times in a 4 ms step, and each
acquisition can wait for the interpreter's 5 ms switch interval. Graphs and batches arrive over the
network, and the same code must behave with twelve workers on two cores.

## Decision

- **One native call per run.** Registration validates a graph and lowers it to integer instructions
  with absolute addresses. One C function interprets them without the GIL. It also checks the
  batch's indices, on private copies, before it runs anything.
- **Programs own their memory.** A program references every region that it addresses, so freeing a
  buffer during a run unmaps it when the run ends. Freeing never waits for a run.
- **A frame per row.** A row's values live in its own frame, so threads can be at different ops
  without a barrier. A `roverlake` layer needs one, between storing KV and attending. Matrices of
  65,536 elements or more are instead split into strips of 64 outputs, and attention by head pairs.
- **Native threads that claim tasks.** The caller claims tasks too, so it waits only for tasks that
  have started. A waiting thread spins briefly, then yields, then sleeps; between runs it sleeps.
- **One cache key for all kernel files.** Numba invalidates a cached function only when its own file
  changes. The entry's name therefore holds a digest of the whole package and of the CPU target. A
  file lock lets workers that start together compile once.

Per-op calls and Numba's `prange` were rejected on the reasoning above, without being built.

## Measurements

Rough (busy host), on a 32-vCPU AMD EPYC (family 26), unless noted.

| Quantity | Result |
|---|--:|
| `run_graph` for one row of one layer, validation and kernels included | 28 µs |
| Import with a cold kernel cache | 10–13 s |
| Import with a warm cache (idle EPYC of family 25) | 0.7–0.9 s |
| Import with a warm cache, in an environment without Python bytecode files | 2.2–3.1 s |

Twelve processes on two cores, 12 rows at position 2,000: the median step takes 0.74 ms with one
thread each and 0.79 ms with two. The p99 rises from 33 to 61 ms, so use one thread on such a host.

SmolLM2-135M in BF16 at position 200, median ms per step:

| Threads | 1 row | 8 rows | 64 rows |
|--:|--:|--:|--:|
| 1 | 10.9 | 20.6 | 88 |
| 2 | 8.1 | 15.8 | 63 |
| 4 | 5.6 | 9.1 | 35 |
| 8 | 3.5 | 7.2 | 23 |
| 16 | 4.1 | 7.5 | 20 |

One thread is near its roofline: 25 GB/s of weights for one row (27 possible), and about
155 GFLOP/s for 64 rows (199 possible). Eight threads gain only a factor of 3 to 4. This model's
576-wide matrices have nine strips, which limits the balance; other causes were not isolated.
Larger models were not measured.

## Options tried

Variants took turns; medians of nine rounds, in ms. Differences below about 10% are noise.

| Variant | Shard, 2 threads: 25 rows | 135M, 8 threads: 1 row | 8 rows | 64 rows |
|---|--:|--:|--:|--:|
| Chosen: 4 tasks per thread and stage | 3.6 | 5.6 | 10.8 | 31.2 |
| 1 task per thread | 4.3 | 5.5 | 11.1 | 31.5 |
| 2 tasks per thread | 4.1 | 5.8 | 12.5 | 31.9 |
| 8 tasks per thread | 4.0 | | | |
| A barrier between matmuls of one source | | 5.8 | 12.4 | 35.8 |
| No prefetch of weights | | 5.8 | 11.4 | 35.0 |
| Weights prefetched 128 columns ahead instead of 32 | | 5.9 | 11.2 | 33.6 |

Spinning or yielding ten times longer gave no consistent gain, so the short waits stay.
