# Attention and the KV layout

## Problem

On a contended host, 23 to 31% of `roverlake` steps outlasted their emulated time, and a thread read
KV at half of the rate of a plain loop ([token-time.md](token-time.md)). At head size 64 the
three-pass kernel also walked 32 groups at a stride of 4 kB, and shared no work between rows.

All figures are rough (busy host): a 32-vCPU AMD EPYC (family 26) virtual machine. Variants took
turns on the same core for 25 rounds. Tables give the median CPU time in ms of a 14-layer step.
Each column is one run, so compare only within a column.

## The floor

C loops on one thread read scattered 4 kB pieces at 14 GB/s without prefetching and at 24 GB/s with
it, against 31 GB/s sequentially. With the arithmetic of head size 4, a group of 16 tokens took
13 ns from memory and 6 to 8 ns from the cache. For 16 rows at position 8,000 that is 1.5 ms.

## Options

16 rows at position 8,000, one thread. Each row adds to the one before.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 |
|---|--:|--:|--:|--:|
| Three passes over 512 tokens | 2.96 | 3.38 | 2.90 | 2.93 |
| One pass over 64 tokens, for any head size | 2.71 | | | |
| For head size 4: one group at a time, sums in registers | 2.53 | 3.23 | | |
| Prefetch one line of each page of the context first | | 2.67 | 2.26 | |
| Block-major pool | | | 1.95 | 1.99 |
| Scores no longer computed one group early | | | | 1.84 |

The guess that arithmetic and reads failed to overlap was mostly wrong: the single pass alone gained
5 to 15%. `perf` then put 43% of the kernel's samples on the first prefetch of a group, although the
pool had huge pages. That fits TLB misses under a hypervisor that maps guest memory in 4 kB pages;
the machine has no counters to confirm it. Touching all pages together lets the walks overlap. It
had gained nothing with the three-pass kernel. In a block-major pool the next layer's pages are
adjacent, so their page table entries share cache lines.

| Also tried | Result | Kept |
|---|---|---|
| The general kernel, compiled for head size 4 | Decode 2.07 against 1.84; a 32-row chunk 1.96 against 2.14 | no |
| Prefetch 20 or 56 groups ahead instead of 32 | 2.64 and 2.58 against 2.53 | no |
| Prefetch four pages in turn | 20% faster in a plain C loop, no gain in the kernel | no |
| `vscalefps` in `exp2`, with the same bits | 7% in C, from the cache | yes |
| One query per pass on AVX2, to avoid spills | 6.8 against 3.7 for three passes | no |
| 4, 2 or 1 tasks per thread, on two threads | Decode 2.78, 2.56, 2.46; a 64-row chunk 5.6, 5.7, 7.0 | 2 |

## Result

| Step | Three passes | Now |
|---|--:|--:|
| Head size 4, 16 rows, two threads (wall time) | 3.70 (1.91) | 2.56 (1.31) |
| Head size 4, 32-row chunk at 7,000 | 2.23 | 2.14 |
| Head size 40, 4 rows at 8,000 | 5.9 | 3.9 |
| Head size 40, 32-row chunk at 3,500 | 9.6 | 5.2 |
| AVX2, head size 4, 16 rows | 3.51 | 2.93 |
| AVX2, head size 4, 32-row chunk | 3.48 | 4.33 |
| AVX2, head size 40, 4 rows | 5.7 | 4.1 |
| AVX2, head size 40, 32-row chunk | 12.9 | 13.1 |

Prefill at head size 4 is bound by arithmetic and barely moved. On AVX2 it became a quarter slower,
because the sums of a single pass do not fit in 16 registers. Decode had priority.

Twelve paced workers on a saturated host gain less. There a process read 9 to 14 GB/s with one thread
or with two. Wall time in ms, median (p99), of three alternating runs:

| Rows | Emulated | Three passes, two threads | Now, two threads | Now, one thread |
|--:|--:|---|---|---|
| 12 | 4.2 | 4.0 (11), 5.3 (20), 5.6 (21) | 4.0 (12), 4.0 (18), 5.0 (24) | 3.8 (10), 4.2 (11), 4.5 (11) |
| 20 | 4.8 | 5.8 (10), 8.9 (28), 9.2 (27) | 5.0 (10), 7.7 (26), 6.3 (24) | 6.2 (13), 6.8 (16), 6.4 (15) |

Steps still overrun on such a host, and the second thread gains little there.

Rows that share a pass must not affect each other. A test with an infinite query caught a violation:
when another row forced a rescale, the query's unchanged reference gave `inf - inf`.

## Copies

`read_kv` and `write_kv` run on the event loop. Checking ranges in the kernel took 16 single tokens
from 10.5 to 3.4 µs. Transposing whole groups in squares of 8 took a block of 8 layers of 32 heads
of size 64 from 1.1 to 6.0 GB/s when read, and from 4.3 to 5.8 GB/s when written. One private copy
of the batch instead of seven took a minimal `run_graph` from 17 to 11 µs.
