# CPU time and pauses in the gateway

## Problem

One event loop serves all of a gateway's streams, so any pause in it is a stall for every client.
The main job is 200 streams at up to 27 tokens/s, and 13 requests/s of about 8,000 token ids.

## The first version

`python -m benchmarks.gateway` runs one gateway process against the fake coordinator.
Requests grow in proportion to streams. All figures are rough: the host was busy (load average
about 35 on 32 cores), and the rows ran at the same time. A gap is 37 ms at best, and includes
pauses of the fake coordinator and the clients. Each cell has three runs; the second was worse in
all four rows at once, probably because of the host.

| Streams | Tokens/s | CPU, % of a core | p99 gap, ms | Largest gap, ms |
|---|---|---|---|---|
| 200 | 5,212; 4,710; 5,120 | 34; 29; 35 | 49; 230; 57 | 58; 717; 68 |
| 200, text prompts | 5,207; 4,812; 5,104 | 36; 33; 36 | 48; 146; 60 | 54; 432; 72 |
| 600 | 14,759; 12,682; 14,318 | 98; 58; 82 | 74; 446; 88 | 149; 903; 274 |
| 1,000 | 20,994; 13,080; 18,523 | 100; 58; 98 | 127; 564; 121 | 210; 2,369; 217 |

On this host a gateway saturates near 600 streams. An earlier run with 2,000 clients reached only
15,253 tokens/s, so that load needs four or more gateways. In a profile at 400 streams, 32% of the
samples were in uvicorn's `send`, which includes the `write` call, and no function of ours had more
than 6%.

## What was tried

| Question | Measured | Result |
|---|---|---|
| Batch the per-token metrics? | A native py-spy profile gave them over 20%, but it stalled the process for seconds. Alone they take 1.2 µs, against about 65 µs per token in all | Unchanged then; see below |
| Is a body size limit enough? | Decoding 2 MiB of token ids took 25 ms, but 2 MiB of empty arrays took 776 ms | At most 65,536 brackets; that many empty arrays take 8 ms with a node's GC settings |
| Does a thread protect the loop from tokenizing? | 2 MB of text: 170 ms in all, other threads blocked for at most 77 ms. 65,000 messages: 679 ms and 53 ms | Text goes to a thread. A body at the size limit still causes a visible gap |
| Is `TCP_NODELAY` set? | 400 sequential requests in a test took 18.7 s. The standard event loop skips the option for sockets from `socket.create_server` | Set on the listener |

Two choices were made in advance and not measured alone: middleware is pure ASGI, and a stream
reuses one keepalive timer per second instead of setting one per token.

## Writing tokens without a task

2,000 streams need 40,000 to 50,000 tokens/s, which is 20 to 25 µs per token on one core. The floor
is one socket write per token. Each token also resumed a task through an async generator and the
ASGI middleware's `send` wrappers, and built a chunk's dictionaries.

The figures are rough (busy host, load average 30 to 60). Each variant served 1,000 streams in
lockstep, one token per stream and round, so that none could merge tokens. The variants took turns,
seven times. The floor is a Python loop that sends 290 bytes to each of 1,000 loopback sockets.

| Variant | CPU µs per token: median (range), in two runs |
|---|---|
| Floor | 12.0 (10.5-12.8); 11.3 (9.7-13.3) |
| Before: a task per stream, ASGI `send` | 44.7 (43.3-48.2); 44.6 (37.3-52.6) |
| Write to the transport in the coordinator connection's callback, from a byte template | 24.7 (23.4-27.8); 25.7 (24.8-28.0) |
| The same, deferred by one `call_soon` per stream | 28.5 (24.8-37.4); 29.0 (25.3-38.7) |
| The same, deferred by one `call_soon` for all streams | 26.0 (22.5-26.9) |
| ...encoding every event before the first write | 25.7 (22.0-28.0) |
| ...and plain numbers for the two per-token metrics | 23.1 (19.8-25.1) |

The gateway now has one `call_soon` for all streams and the plain metrics.

- **Writing in the callback fails under overload.** With starved cores and 400 streams it delivered
  4,001, 2,801 and 2,362 tokens/s, against 7,773, 6,658 and 4,296 for the old code beside it. The
  old tasks ran after all received updates, so a backlog merged tokens into fewer writes. Deferring
  the write restores that, and a test holds it.
- **Wrong guess:** that keeping system calls out of the encoding loop would help the CPU caches. The
  difference is within the noise, so the simpler loop stays.
- **The earlier verdict on metrics was wrong.** They take 1.2 µs in a tight loop, but about 2.6 µs
  in place.
- **The price** is a subclass of uvicorn's HTTP protocol that exposes `transport` and `flow`, which
  are not public. The backpressure and HTTPS tests cover both.

## A new turn of 8,000 tokens

`--load turns`, old and new side by side: 3.6, 2.9, 3.1 and 4.0 ms of CPU per turn became 1.8, 1.5,
2.1 and 2.1 ms, or about 5 µs per token of a 415-token answer. Timed alone, the id check went from
304 to 91 µs (`msgspec.convert`) and packing from 136 to 48 µs (`struct`). Starlette's
`StreamingResponse` and its task group are gone too, which was not timed alone. The largest parts
left are JSON decoding, the send to the coordinator and the echo of `prompt_token_ids`, about a
tenth each. Parsing a 7,920-token chat with SmolLM2's template and tokenizer takes 0.9 ms, so a
tokenization cache was not built.

## Tokens and turns together

One rough run each of `benchmarks.gateway --streams N`, which offers 27 tokens/s per stream:

| Streams | Version | Tokens/s | CPU, % of a core | µs per token | p99 gap, ms |
|---|---|---|---|---|---|
| 1,000 | Before | 19,643 | 92 | 46.9 | 150 |
| 1,000 | After | 25,030 | 87 | 34.9 | 157 |
| 2,000 | Before | 22,498 | 99 | 44.1 | 137 |
| 2,000 | After | 34,092 | 94 | 27.5 | 266 |

A saturated gateway merges tokens, which lowers its time per token. The gaps at saturation did not
improve, and at 2,000 streams they were longer. One gateway now saturates near 1,000 streams, not
2,000: that load needs three, or four to survive the loss of one. In a profile at 1,000 streams, the
socket write had 43% of the samples and the route handlers 15%; no other line had more than 5%.
Python cannot remove the write, so further capacity comes from more gateway processes.
