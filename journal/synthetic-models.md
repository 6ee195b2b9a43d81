# Synthetic models

## Problem

Fault tests compare tokens with a reference. That proves nothing if the model's output survives the
loss of a KV block, or if two machines generate different weights.

## Gains

Weights are uniform with variance 1/fan-in. Q, K and the head are multiplied by 3, the attention
output by 0.5 × 1.1^layer, and the FFN output by 1.1^layer. These gains come from the kernel prototype
and were not tuned again. To check them on the production graph, one 256-token block of an
8,000-token context was zeroed in one shard: two prompts, six shards, five blocks each.

| Model and gains | Greedy output changed within 50 tokens | At temperature 0.8 |
|---|--:|--:|
| `roverlake`, all gains | 60/60 | 60/60 |
| `roverlake`, no Q and K gain | 59/60 | 60/60 |
| `roverlake`, no growth with depth | 60/60 | 60/60 |
| `roverlake`, no gains | 22/60 | 60/60 |
| `large-kv`, all gains | 60/60 | 60/60 |
| `demo`, all gains | 59/60 | 60/60 |

Without gains, one greedy output had 2 distinct tokens in 50. Removing the growth with depth was
expected to hide damage in the last shards; at this block size and sample size it made no difference.
The `demo` miss shows that a short answer is strong evidence of intact KV, not proof.

## Random bytes

NumPy does not promise that a `Generator` method keeps its stream between versions, and `pow` differs
between C libraries. So the bytes are BLAKE3's output stream, seeded with the tensor's name, and
1.1^layer is an exact fraction rounded once. The stream is seekable, so any blob can be generated
alone. Generating and hashing all 1.6 GB of `roverlake` took 0.8 s on one thread (rough, busy host).

## Weight type

The `roverlake` reference with a 7,600-token prompt, mean of six concurrent processes, three
alternating runs (rough, busy host):

| Type | Prefill, s | Decode, ms per token |
|---|---|---|
| F32 | 2.03, 2.19, 2.11 | 2.10, 1.80, 1.97 |
| F16 | 2.07, 2.07, 1.90 | 1.44, 1.40, 1.28 |

F16 would save about 9 s when 32 processes check 500,000 tokens. F32 stays: the saving is small, and
it would also make the workers' benchmark workload cheaper without improving the system. Python
outside `run_graph` takes 0.02 to 0.11 ms per token, and loading the model without padding 0.12 to 0.19 s.
