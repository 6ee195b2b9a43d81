# More weight types

## Problem

`llama-quantize` mixes types, and substitutes a 32-column type where a row is not a multiple of 256. Its
Q5_K_M of SmolLM2-135M has 166 Q5_1 matrices, and its IQ4_XS has 180 of IQ4_NL. One unsupported matrix
refuses the whole file.

## Options

Q3_K could be rewritten at load time as Q6_K, and IQ4_NL as Q8_0. A Q3_K block would then take 210 bytes
instead of 110, which defeats the reason to choose it. The new types are
decoded in the kernel instead, and share its exact integer dot products:

| Type | Decoding | Packed size |
|---|---|--:|
| Q4_1, Q5_1 | As Q4_0 and Q5_0, with the stored offset as the second factor | 100% |
| Q3_K | Quants plus 28, on Q6_K's path. Unpacking its scales at load time would add 3.6% | 100% |
| Q2_K | A quant times its 4-bit scale has six bits. The two minimums need a third factor | 100% |
| IQ4_NL, IQ4_XS | A byte shuffle into the table of levels, then Q8_0's path | 100%, 101.5% |

The IQ1 to IQ3 types need large codebooks, and were not built.

## Stored checkpoints

The packing version and the self-test digest both covered every type, and both are part of a KV pool's
name. Adding types would have invalidated every stored KV checkpoint. The packing version now covers the
earlier types and those that the model uses. The digest's first eight bytes cover the earlier types, and the
rest covers all.

## Results

Embeddings equal the `gguf` package's dequantization exactly. docs/models.md has the perplexities. SmolLM2's
width is 576, so its Q2_K file has only Q3_K and Q4_0 matrices. With `--tensor-type ffn_down=q2_k` and Q8_0
elsewhere, the perplexity is 42.1535 against llama.cpp's 41.9398 (+0.51%).

The third factor is in the decoded tile of every type. SmolLM2-135M Q4_K_M on one thread, in three
alternating runs on a busy host, gave the same 200 tokens, and CPU times too noisy to show a difference:

| | 0.1.0 | Now |
|---|---|---|
| Milliseconds per generated token | 6.32, 6.20, 5.81 | 7.04, 5.30, 5.56 |
| Seconds for a prompt of 1,000 tokens | 1.08, 0.93, 1.45 | 1.33, 1.16, 1.26 |

The speed of the new types was not measured.
