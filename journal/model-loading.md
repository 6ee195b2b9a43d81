# Model loading

## Problem

A coordinator must identify 40 GB of weights by content, serve any part of them without holding the
rest, and restart quickly, also while the Hub is unreachable.

## Decisions

- **One buffer per layer, cut into blobs at fixed offsets.** Buffers per shard would change every
  digest when the split changes, and invalidate the workers' disk caches.
- **Byte-range reads with our own safetensors header parser.** NumPy has no bfloat16 for the
  `safetensors` package to return, and a mapped file that is truncated kills the process.
- **The fingerprint hashes whole files.** Hashing headers and sizes would be faster at the first start,
  but two fine-tunes of one model have the same headers.
- **The packing version is the hash of a packed sample**, not a constant that someone must remember to
  increment.
- **One checksummed file per cached digest.** A shared index would need a lock between processes. A
  damaged digest without a checksum would make every worker reject the blob until someone deleted it.

Single runs, files in the page cache (rough, busy host):

| | Cold digest cache | Warm |
|---|--:|--:|
| SmolLM2-135M: `load_model` | 0.89 s, with the import of the Hub client | 5 ms |
| SmolLM2-135M: all blob digests | 0.52 s | 2 ms |
| `roverlake`: all blob digests | 0.78 s | 5 ms |

## Offline starts

An optional file such as `generation_config.json` may be absent from the repository or merely not
downloaded. Confusing the two changes the stop tokens.

The first version requested each file and relied on the Hub client's record of missing files. It
failed at once behind a mirror whose plain 404 the client reports as a connection problem. The loader
now uses the client's cached file list of the commit, and requests only files that are in it.
