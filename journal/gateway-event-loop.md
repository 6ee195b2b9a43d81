# CPU time and pauses in the gateway

## Problem

One event loop serves all of a gateway's streams, so any pause in it is a stall for every client.
The main job is 200 streams at up to 27 tokens/s, and 13 requests/s of about 8,000 token ids.

## Measurements

`python -m tests.gateway.measure_gateway` runs one gateway process against the fake coordinator.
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
| Batch the per-token metrics? | A native py-spy profile gave them over 20%, but it stalled the process for seconds. Alone they take 1.2 µs, against about 65 µs per token in all | A wrong guess; unchanged |
| Is a body size limit enough? | Decoding 2 MiB of token ids took 25 ms, but 2 MiB of empty arrays took 776 ms | At most 65,536 brackets; that many empty arrays take 8 ms with a node's GC settings |
| Does a thread protect the loop from tokenizing? | 2 MB of text: 170 ms in all, other threads blocked for at most 77 ms. 65,000 messages: 679 ms and 53 ms | Text goes to a thread. A body at the size limit still causes a visible gap |
| Is `TCP_NODELAY` set? | 400 sequential requests in a test took 18.7 s. The standard event loop skips the option for sockets from `socket.create_server` | Set on the listener |

Two choices were made in advance and not measured alone: middleware is pure ASGI, and a stream
reuses one keepalive timer per second instead of setting one per token.
