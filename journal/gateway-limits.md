# What one client can hold in a gateway

## Problem

Headers had no size limit, so a client without a key could fill a gateway's memory. Twenty legal 2 MiB
bodies delayed another key's chat by 13 s, because all keys shared one thread pool. Reading uvicorn showed
more of the kind: no timeout for headers, bodies or writes, an idle timer that any blank line cancels, an
unbounded queue of pipelined requests, and TLS handshakes that nothing counts.

## Decisions

The rejected options in this table were not built.

| Resource | Chosen | Rejected |
|---|---|---|
| Connections | Evict the oldest that serves no authenticated request | Refusing the newest lets idle sockets lock everyone out. A limit per address refuses a load balancer |
| Requests, waiting bodies, unread responses | A key holds at most four times what is free | A fixed share is too small for one key or too large for many |
| Bodies above 64 KiB | They stay in the socket until the key has memory | A 429 at that point would refuse ordinary batches |
| Tokenization | Two thread pools, by body size. A key gets half of each | Processes would also isolate the GIL, but each needs its own tokenizer |
| Event loop | A queue per key, with 2 ms per iteration | Yielding after each batch gives a key with 4,000 replays 4,000 turns |
| A whole answer with log probabilities | Encoded as the client reads it | Buffering takes over 100 MB per reader |
| Pipelining | Answer the first request and close | A bounded queue: uvicorn reports a disconnect only to its last request |

## Measurements

These come from a shared, loaded machine, so the delays show only the order of magnitude. With the twenty
bodies, the other key's chat takes 0.3 s. Four headers of 64 MiB add no memory. The table has single runs, in
which all requests arrive at once and no response is read. The gateway starts at 98 MiB.

| Load, in this order | Another key's longest token gap | Its new chat | Gateway MiB |
|---|--:|--:|--:|
| 8,000 silent connections | 0.1 s | 0.1 s | 149 |
| 4,000 unfinished headers of 60 kB | 0.04 s | 0.7 s | 170 |
| 4,000 such requests, complete, without a key | 0.3 s | 0.9 s | 194 |
| 4,000 readers of one answer with 20 alternatives | 0.7 s | 2.5 s | 241 |
| 2,000 `/tokenize` of 1,800 messages | 0.3 s | 2.2 s | 347 |
| 1,000 `/tokenize` of 2 MB | 0.1 s | 0.4 s | 734 |
| 4,000 `/metrics` | 0.3 s | 2.6 s | 603 |

The new chat probably waits in the kernel's accept queue, where its key is not yet known.

The limits cost CPU time (`python -m benchmarks.gateway --streams 400`, one run each):

| Load | 0.1.0 | With limits |
|---|--:|--:|
| `--load tokens`, per token | 27 µs | 30 µs |
| `--load turns`, per request | 1.9 ms | 2.6 ms |
| `--load turns --text`, per request | 2.8 ms | 3.4 ms |

## Wrong guesses

- A shorter GIL switch interval was meant to protect streams from template threads. At 5, 2 and 0.5 ms, the
  token gap under `/tokenize` load was 0.32, 0.26 and 0.29 s, and a text request cost 3.4, 3.6 and 4.7 ms.
  Python's default of 5 ms stays.
- Parsing every body in a thread was simpler, but a request with token ids cost 4.5 ms instead of 2.6 ms.
- Queuing refused requests bounded their CPU time, but they kept their headers meanwhile: 398 MiB in the
  third row. Clearing uvicorn's list changed nothing, because Starlette copies it.
