# RPC transport

## Problem

A token takes seven one-way messages, with TLS on, over links that the `roverlake` profile caps at
40 Mbit/s. A damaged or silent link has to become a closed connection quickly, because rerouting
and reconnection start from there.

## Library

An echo benchmark on loopback before any product code (Python 3.11, four cores of a busy VM,
medians of three runs). Cells are CPU per one-way message, both ends summed, and the median round
trip, in µs.

| Transport | 200 B | 20 kB |
|---|--:|--:|
| uvloop `BufferedProtocol`, XXH3 | 49 / 108 | 60 / 133 |
| The same with CRC32C | 57 / 128 | 69 / 135 |
| The same with XXH3 and mutual TLS | 73 / 145 | 117 / 230 |
| uvloop `Protocol` | 56 / 120 | 57 / 124 |
| grpc.aio with mutual TLS | 355 / 507 | 389 / 584 |
| pyzmq asyncio | 274 / 483 | 345 / 596 |

With TLS, gRPC takes three to five times the CPU per message, so the transport is a small frame
format on `BufferedProtocol`.

The finished `Connection`, with `send_request` to an echo handler in another process. Three runs of
3,000 round trips; rough (busy host).

| | Median round trip, µs | p99, µs |
|---|---|---|
| 200 B | 110, 112, 100 | 211, 324, 395 |
| 200 B, TLS | 130, 47, 137 | 499, 375, 302 |
| 20 kB | 108, 127, 119 | 269, 245, 371 |
| 20 kB, TLS | 197, 190, 183 | 493, 439, 367 |

The 47 µs run is an unexplained outlier. In a tight loop, encoding a frame takes 0.7 µs and
decoding it 1.7 µs (1.7 and 2.8 µs at 20 kB), so the parser was not tuned further.

## Decisions

None of the alternatives below was built or timed.

- **Two checksums.** With one checksum at the end, a flipped bit in the length makes the receiver
  wait for up to 64 MiB, which is 13 s of a saturated link. A header checksum costs 4 of the 36
  header bytes. The checksums stay on under TLS, so that there is one code path.
- **Close, never resynchronize.** After a bad frame the stream position is unknown, and TLS ends
  the connection anyway. Every caller already handles a lost connection.
- **Kernel timeouts, no heartbeat in the transport.** `TCP_USER_TIMEOUT` and keepalive are set to
  4 s. Otherwise retransmission backs off to minutes during a partition. A frozen process whose
  kernel still acknowledges keeps its connection; judging it is the failure detector's job.
  In one trial, loopback was down for 12 s in a private network namespace. An idle connection
  closed after 4.07 s and one with unacknowledged data after 4.43 s. They reconnected 0.13 s and
  0.48 s after the link returned. The unit tests do not exercise these timeouts.
- **`handle_close` runs in a later loop iteration.** A send can close a connection. A synchronous
  callback would re-enter a state machine in the middle of a transition.
- **One node certificate, and no stored CA key.** Certificates per node would allow revocation and
  roles, but need an issuing step per machine and a CA key to protect. The cost is that rotation
  restarts the whole cluster.

## Wrong guess

The first magic was `SS`. An SSH banner starts with those bytes, so a wrong port would have been
reported as "protocol version 72". The magic now starts with 0xF5, which is invalid in UTF-8.
