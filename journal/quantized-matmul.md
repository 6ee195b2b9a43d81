# Quantized matmul

## Problem

Six ggml types must run without being expanded in memory, with the same bits on every CPU and in
every batch. Steps of 8 to 12 rows matter most. Every worker compiles all kernels at its first
start, so a kernel per type and row count was not affordable.

## Decision

- Packing transposes each field of a block over 16 rows. Six-bit factors take a byte each, which
  adds 2.8% to Q4_K and 2.3% to Q5_K. The other types keep their size.
- Activations are rounded to int8 per 32 columns, once per value, in one format for all types.
- A group of two panels is decoded into registers, and a loop over the rows adds to sums in the L1
  cache. The type is a run-time switch outside that loop, and the row count is a plain loop bound.
- VNNI, `vpmaddubsw` and generic code compute the same exact integers. `vpmaddubsw` saturates, so
  Q8_0 takes two 4-bit digits there.

## Roofline

All figures are rough (busy host): a 32-vCPU AMD EPYC (family 26) virtual machine. One thread alone
read 28 GB/s and ran `vpdpbusd` at 760 GOP/s at best, or about 600 in the median. With twelve
threads busy, each read 12 GB/s. Three of every eleven multiplier instructions apply scales, so the
design's limit is 73% of the integer peak.

```sh
python -m benchmarks.kernels --model SmolLM2-1.7B-Instruct-Q4_K_M.gguf --first-layer 20 \
    --contexts 64 --threads 2 --processes 6 1x1@200 11x1@200 16x1@200 1x128@0
```

Median ms and share of the roofline, for six processes of two threads, one run each:

| Step | Layers 8 to 11 | Layers 20 to 23 and the head |
|---|--:|--:|
| 1 row at position 200 | 10.1 (81%) | 12.5 (85%) |
| 11 rows | 17.7 (64%) | 20.1 (67%) |
| 16 rows | 23.8 (56%) | 24.9 (62%) |
| 128-row chunk | 102 (47%) | 91 (62%) |

The peaks are measured in the same run, so the other load on the host lowers them too. One thread
alone, with its higher read rate, reached 74% for one row and 34 to 48% for 11 to 256 rows. AVX2
code takes 2.3 times as long as AVX-512 VNNI code for 11 rows.

## Options

The row loop alone, in C, for 12 rows. Best and median GOP/s:

| Variant | Best | Median |
|---|--:|--:|
| Two panels, one row, one chain of eight `vpdpbusd` | 440 | 320 |
| Two chains of four (kept) | 477 | 327 |
| Two chains, two rows per iteration | 518 | 352 |
| One panel, twelve rows | 456 | 314 |
| One float operation per group instead of three | 507 | 366 |

Two rows per iteration would double the number of loops to compile, for 8% of two thirds of the
kernel's time. The last variant needs one activation scale per 256 columns, as in ggml. By
instruction count, its extra pass per block costs about what it saves, so it was not built.

In the real kernel, two layers with 11 rows, fastest of 25 alternating rounds in ms:

| Variant | ms | Kept |
|---|--:|---|
| First version | 7.6 | |
| Two chains, and constant offsets in the decoder's addresses | 7.1 | yes |
| Also prefetching the activations | 6.9, and no gain in a second run | no |
| Also weights 8 kB ahead instead of 4 kB | 7.1 | no |

Tasks of 48 rows instead of 96 changed nothing for a 192-row chunk.

## Compile time

With the new attention, copy and quantized kernels, a cold import went from 10.6 s of CPU time to
13.5–15.3 s. Numba optimizes and generates a callee's code again at every call level above it.
Inlining four wrappers in Numba's own IR gave 11.6–13.8 s. Disabling the garbage collector gave
11.4–11.7 s but raised the peak memory by 40 MB, and was dropped. Compiling the quantized kernels on
demand was rejected, because it would stall a serving worker when a graph is registered.
