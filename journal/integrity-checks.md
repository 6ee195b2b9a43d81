# Integrity checks

**Problem.** A frame's checksum is taken after a worker computes, so it does not cover a flipped bit
in memory or wrong arithmetic. Comparing two mirrored routes does, but needs twice the computation.
What do cheaper checks catch?

## Detection

`python -m benchmarks.integrity --trials 400 --targets NAME` flips one uniformly chosen bit after a
2,000-token prompt on six `roverlake` shards without padding, then decodes 32 tokens greedily.
Each check's cell counts the flips that it detected, then those among the flips that changed a token.

| 400 flips in | Changed a token | Non-finite output | Weight scrub | KV checksum | Trace comparison |
|---|--:|--:|--:|--:|--:|
| Weights | 157 | 1, 1 | 400, 157 | 0, 0 | 216, 157 |
| KV | 180 | 4, 4 | 0, 0 | 354, 159 | 327, 180 |
| One step's hidden state | 235 | 0, 0 | 0, 0 | 0, 0 | 400, 235 |

The synthetic model is built to amplify small changes (`synthetic-models.md`), so the share of flips
that change a token says little about trained models.

- The non-finite check caught 5 of 572 harmful flips. A prompt can also overflow on a correct worker,
  and then does so on every copy, so a rejection would let one request fail the steps that it shares
  with other sessions. Workers do not make this check.
- The KV checksum does not cover the tail block, which held a tenth of the tokens.
- Only trace comparison caught every harmful flip, and only it acts before delivery. Scrubs limit
  how long damage lasts: tokens and KV computed before detection are not recalled, and that KV has
  reached the replica. A defective worker deletes its checkpoint for the same reason.

## Cost

Rough figures, from three runs at low priority on a busy host.

| Check | Cost |
|---|---|
| Non-finite output | 2 to 7 µs for 32 rows |
| Trace | 5 to 11 µs per hop for 32 rows, besides the second route |
| Weight scrub (BLAKE3) | 2.8 to 6.2 GB/s, on data in the CPU's cache |
| KV checksum (XXH3, after a transposing copy) | 1.0 to 2.1 GB/s, likewise |
| Self-test | 2.4 to 7.1 ms |

A pass runs on the event loop for 0.3 ms in every 40 ms, in chunks of 256 KiB. In six runs of
`python -m benchmarks.worker_background`, with 280 MB of weights and 400 MB of KV, it added 0.8 to
2.4% of a core, and changed the median poll by at most 0.1 ms. One `Scrub` took 0.25 to 0.4 s of CPU.
By that rate, a paced pass takes about 40 s there, and about 15 minutes on a full 16 GB worker.

The self-test is too long for the event loop or the device thread, so it has its own thread and
device, once a minute. It may therefore run on other cores than the steps do.
