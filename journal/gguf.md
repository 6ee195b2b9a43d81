# GGUF

## Problem

A 70B model in 40 GB is a quantized GGUF file, which carries its own configuration, vocabulary and
chat template. The format leaves much unsaid: a pre-tokenizer is only a name, and the row order of the
query and key matrices depends on the architecture. A wrong guess produces fluent but wrong text.

## Decisions

- **Translate at the loader.** A GGUF file becomes the same `ModelConfig`, tensor names and
  `tokenizer.json` definition as a checkpoint, so nothing after the loader knows the format.
- **Undo the query and key permutation while reading**, instead of adding a second RoPE op. Blocks
  never span rows, so it is a permutation of byte rows for every type.
- **Refuse unknown keys under the architecture's name.** The cost is that a harmless new key must be
  listed before its files load.
- **Require contiguous tensors and no trailing bytes.** Without checksums, only the offsets expose a
  damaged type id.
- **The gateway reads only the header**, so its machine needs no copy of the weights.

## The header parser

Reading a header with Llama 3's vocabulary, single runs (rough, busy host):

| Option | Time | Peak RSS |
|---|--:|--:|
| `gguf.GGUFReader` 0.19.0 | 25.8 s | 663 MB |
| Our parser | 0.75 s | 80 MB |

Every coordinator and gateway would pay this at each start. The package also maps the file, so a
truncation would kill the process. It remains the writer and the reference reader in the tests.

Loading a model and computing every blob's digest on one thread (rough, busy host):

| Model | File | Time | Peak RSS |
|---|--:|--:|--:|
| SmolLM2-135M Q4_K_M | 0.1 GB | 0.65 s | 215 MB |
| SmolLM2-1.7B Q4_K_M | 1.1 GB | 5.4 s | 204 MB |
| The same, with cached digests | | 0.11 s | 43 MB |
| SmolLM2-1.7B BF16 | 3.4 GB | 20 s | 160 MB |

## SentencePiece

GGUF stores scores, and `tokenizers` needs ranked merges. The two differ at ties: SentencePiece takes
the leftmost pair, and Mistral's vocabulary has 15 tokens with one score. Ranking a longer left piece
first reproduced SentencePiece's output, so a second encoder in Python was not needed.

## Independent checks

The tests' converter and the loader could share a misconception, so these checks were run once:

- llama.cpp (llama-cpp-python 0.3.38) ran the converter's files of all six random architectures. Its
  logits were within 0.37% of a standard deviation of transformers', as ours are.
- Parts from `llama-gguf-split`, and the file merged from them, gave the original file's blob digests.
- The publishers' vocabularies, from `mistral-common`, `llama-models` and `qwen-agent`, were written as
  GGUF. The texts were 9,672 samples of prose, code, mixed scripts and runs of up to 69 equal characters.

| Vocabulary | Compared with | Tokens | Texts that differ |
|---|---|--:|--:|
| Mistral v1 | `sentencepiece` | 276,638 | 0 |
| Mistral v3 | `sentencepiece` | 276,638 | 0 |
| Llama 3 | `tiktoken` | 212,989 | 0 |
| Tekken | `tiktoken` | 246,810 | 0 |
| Qwen | `tiktoken`, after NFC | 211,585 | 0 |

No published GGUF file was available. The real files were written by the `gguf` package and
`llama-quantize`, and downloads from a repository were tested against a mock Hub.

## Mistakes

- The fingerprint included the packing version, so adding the quantized types to the packed sample made
  every stored log belong to "another model". The packing now affects only buffer handles.
- The first comparison with dequantized weights had errors of up to 5% and failed at that tolerance.
  The random model amplified the rounding of activations to 8 bits. With norm gains of 0.4, the errors
  are 0.6% to 2.2%, and the tolerance is 2.5%.
