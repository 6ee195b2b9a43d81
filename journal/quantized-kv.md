# Quantized KV

## Problem

With Llama-3-70B's 4,096 B per token and layer, `plan` gives 15 full contexts on six workers of 16 GiB, and 21 on
twelve. With q8_0 it gives 28 and 41.

## Decisions

| Question | Chosen | Alternative, not built |
|---|---|---|
| Layout | Two quants in a 16-bit word, and a scale word per 32 elements. The pool stays [word, lane], so copies, pages, erasure, checkpoints and the disk tier only see another word count | A plane of bytes and a plane of scales saves two shifts per load, but needs a second version of all of those |
| Arithmetic | Each element is decoded to float32. An 8-bit quant times a float16 scale is exact there, so the passes keep their order of operations and their bit-exactness | Quantized queries with integer dot products could be faster, but add an error of their own |
| Kernels | One branch per 64 tokens in the existing passes | A kernel per pair of types would multiply the attention kernels to compile by four |
| Head sizes | The last block of a head may be short, so every even size works, including the synthetic models' | Multiples of 32 only |
| Identity | The types enter the model's fingerprint and the checkpoint's digest only if they are not float16. Weight handles exclude them | In `ModelConfig`, they would also change the gateway's fingerprint and every weight handle |

A head of 64 has 68 words, which the 8 by 8 transposition of whole groups did not accept. Its last square now overlaps
the one before it.

## Measurements

`python -m benchmarks.kv_types` with SmolLM2-135M-Instruct, one run on one thread of an overloaded host:

| Keys, values | Bytes per token | Prefill, CPU ms per token | Decode at 2,048, CPU ms per token | Perplexity |
|---|--:|--:|--:|--:|
| f16, f16 | 23,040 | 1.70 | 15.5 | 9.5769 |
| f16, q8_0 | 17,640 | 1.85 | 16.3 | 9.5730 |
| q8_0, f16 | 17,640 | 2.46 | 17.2 | 9.5655 |
| q8_0, q8_0 | 12,240 | 2.09 | 15.4 | 9.5720 |

The perplexities cover 2,040 tokens, and differ by 0.12% at most, which says only that the loss is small. The times
are noisy: quantizing only the keys should not cost more than quantizing both. No larger model was measured.

The benchmark now measures sessions and speed through the HTTP API, and no longer the mixed types. In three alternating
runs at ed7764b, q8_0 ran 63 chats instead of 33, read a prompt 3% more slowly, and decoded as fast within the noise.

The new branches cost float16 nothing measurable. This is the least CPU time of attention at position 7,000, over
three alternating runs:

| Head size, rows | Before, µs | After, µs |
|---|--:|--:|
| 4, 32 | 55.8 | 55.6 |
| 64, 1 | 36.5 | 35.8 |
| 128, 16 | 348 | 352 |

## Not done

The workers' self-test keeps its digest, and so covers only float16 KV. `splitserve bench` checks tokens only against
float16.
