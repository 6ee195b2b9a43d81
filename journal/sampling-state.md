# Penalties, biases and log probabilities

All times are rough: they come from a busy host. Byte counts are exact.

## The problem

The last worker samples, but only the coordinator knows a session's tokens. Penalties need all of
them at every step, and a step crosses six links of 40 Mbit/s, where a row's hidden state is 640
bytes in the `roverlake` profile. Any worker may have to sample any row after a failover.

## Getting the state to the last worker

Bytes per row and link. The answer and the prompt are 4,000 tokens each of this journal's text under
SmolLM2's tokenizer; the answer has 953 distinct tokens. A plain record takes 22 bytes.

| Option | Frequency penalty | 300 biases | Repetition penalty |
|---|--:|--:|--:|
| The whole record in every step | 16,048 | 2,448 | 18,652 |
| Compressed in every step, tokens in order | 6,697 | | |
| Sorted and compressed in every step | 2,350 | 759 | 3,751 |
| **That once per route, then deltas** | **25** | **21** | **25** |

Sorting and compressing takes 40 to 150 µs, and a delta under 1 µs. Even the best stateless form is
several times the hidden state, so the last worker caches the record. With deltas, vLLM's
`repetition_penalty` costs no more per step than the others, so it is supported.

The cache cannot give a wrong answer: a key is a hash chain over everything that was sent, and a
miss is a rejected step, which is retried with the whole record. With the cache disabled, the
simulation still completes every answer, at one retry per token.

Not built: a separate message from the coordinator to the last worker would spare the first
record five links, but races with its step. Sampling in the coordinator needs 4 bytes per
vocabulary entry and row. A window of recent tokens, as in llama.cpp, is not OpenAI's semantics.

`python -m benchmarks.sampling_load --sessions 64 --tokens 50` gives half of the sessions all three
fields and a 2,000-token prompt. The table has the plain half's tokens/s in consecutive rounds.

| Records | Other half is plain | Has penalties and biases | Also has 20 alternatives |
|---|---|---|---|
| Deltas, run 1 | 33.5, 15.8, 13.1 | 31.2, 15.0, 13.5 | 29.3, 13.4, 13.4 |
| Deltas, run 2, cores about 82% busy | 28.3, 26.1, 24.7 | 25.7, 26.1 | 26.2, 25.5 |
| Deltas, run 2, cores 93 to 100% busy | 8.5, 14.1, 13.3 | 18.2, 11.7, 14.4, 12.8 | 18.2, 14.4, 12.3, 14.4 |
| Whole, saturated host | 9.5, 15.6, 16.4 | 11.5, 10.9, 12.3 | 9.6, 11.6, 9.5 |

Other work on the host moved the rate more than the fields did, so these runs cannot resolve a cost
below about 10%. Every answer matched the reference.

A first version of the benchmark gave the fields to every second session, which filled exactly one
lane and hid the cost to the others. It did show the links' limit: with whole records, that lane ran
at 14.4 to 14.8 tokens/s, against 24.3 to 26.5 without the fields.

## The kernel

Microseconds per row on one thread, for 49,152 logits, with two copies of the row:

| Plain | `min_p` | 300 biases | Frequency, 4,000 tokens | Repetition | Log probability | 20 alternatives | `top_p` |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 60 | 55 | 54 | 81 | 108 | 76 | 126 | 167 |

The kernel counts the tokens itself, so neither side keeps a table of counts. It adjusts the logits
in place and restores the few that it changed; a third row of scratch memory would have been
allocated for every request. The softmax's sum is an integer and the logarithm is a series, so both
have the same bits on every CPU, which the self-test checks.

A wrong guess: a float64 NumPy implementation does not reproduce sampled tokens. The draw is taken
modulo the sum of the weights, so it depends on the last bit of every logit. The test now rounds
where the kernel does, and compares 300 random cases exactly.

## Storing log probabilities

Recomputing them for a resumed stream would store nothing, but needs live workers and a prefill
even for a session that has ended. They are therefore logged with their tokens, in trailing fields
that other sessions omit. Loading 32 sessions of 1,000 tokens, as in a takeover, three times each:

| No `logprobs` | 0 alternatives | 5 | 20 |
|--:|--:|--:|--:|
| 13 to 18 ms | 12 to 18 ms | 28 to 41 ms | 84 to 122 ms |

Sessions that are loaded together share that delay. Four rules bound the rest:

- A session has at most 1 MiB of them.
- A checkpoint writes them in segments of 512 tokens, to stay within etcd's transaction size.
- After a takeover, a gateway gets only those that it lacks.
- A gateway formats 16 tokens (0.4 ms) per turn of its event loop. Formatting 4,000 tokens with
  20 alternatives at once took 450 ms.
