# Link emulation

All figures are rough: short runs on a busy 32-core VM (load average 10 to 37).

## Problem

The `roverlake` profile needs one 40 Mbit/s FIFO per worker and direction, and faults per directed pair
of nodes, etcd included. Both must be imposed from outside the nodes and without root. `netem` was
missing from the test kernel, so the emulator is a TCP proxy. A token crosses it seven times, and each
0.5 ms that it adds per hop costs about a tenth of the token rate.

`python -m benchmarks.link_emulation N` runs twelve stand-in workers for 3 s. Each second they send
2,600 activations of 8 kB, as many KV frames of 3 kB and 5,200 small frames. It replays the send times
through an ideal switch and reports how much later each activation arrived. That includes the sender's
system call and the receiver's wake-up, which a direct connection has too.

## Added delay

Two alternating runs, in µs. Rows after the second change one thing against it.

| Design | Mean | p50 | p90 | p99 |
|---|--:|--:|--:|--:|
| 12 processes, divided by listener (first version) | 553, 523 | 398, 342 | 1,061, 1,011 | 1,618, 2,135 |
| **12 relays, divided by sender** | 304, 281 | 246, 238 | 406, 360 | 1,641, 1,061 |
| 4 relays | 317, 232 | 246, 209 | 490, 324 | 1,603, 769 |
| 1 relay | 359, 293 | 258, 233 | 644, 448 | 1,946, 1,461 |
| No kernel timestamps | 418, 373 | 376, 343 | 580, 513 | 1,633, 978 |
| Default timer slack | 353, 325 | 312, 287 | 500, 418 | 1,247, 1,153 |
| epoll's 1 ms timeouts instead of `select` | 927, 891 | 911, 879 | 1,146, 1,103 | 1,849, 1,612 |
| Spinning for the last 100 µs | 317, 227 | 208, 171 | 475, 293 | 2,617, 1,233 |

A bulk transfer between two capped nodes reached 39.6 to 39.8 Mbit/s in every variant.

- **Wrong guess: one process per listener.** Twelve processes were worse than one (mean 475 against
  287 µs). A worker's activation and the KV frame sent just after it were read by different processes,
  which raced for the link clock; the p90 rose by about a KV frame's 600 µs. Now each direction of a
  connection goes to its sender's relay. The two directions no longer share state, which is simpler too.
- **Kernel timestamps** start a transfer when the sender wrote it, not when the relay woke up. The
  correction is limited to 0.5 ms, so bytes held by a fault cannot claim past link time.
- **Spinning** was rejected: it used more CPU for no clear gain in the mean.
- **One relay per four cores.** Four were as good as twelve. One has a longer tail and no reserve for
  several groups.

The receiver's FIFO is reserved when a chunk's first byte leaves the sender. Two alternatives were
rejected by reasoning alone: reserving at the read makes other senders wait behind one sender's backlog,
and reserving after the last byte degrades to store-and-forward whenever a small frame comes between.

## Finding a connection's sender

sock_diag gives the socket's inode, and a scan of `/proc/PID/fd` gives its process. A separate acceptor
process does this, so it delays no traffic. Reconnection attempts to one dead worker and one dead log node
first cost it 40% of a core. It now refuses them without a lookup unless a silenced link could change the
result, and reads `/proc/net/tcp` only on kernels without sock_diag: 3% with both changes.

A test found one race in the hand-over: a node killed between the acceptor and the relay looked unchanged
to the relay, which drained its backlog instead of closing the connection.

## The `slow` fault

An emulated step is a wall-clock wait, which also elapses while the process is stopped. A 10% duty cycle
therefore gives a tenth only if its period is long enough. Relative speed of a loop of sleeps:

| Run / stop, ms | 3.2 ms steps | 4.3 ms | 7.2 ms | CPU-bound |
|---|--:|--:|--:|--:|
| 1 / 9 | 0.32 | 0.42 | 0.69 | 0.14 |
| 4 / 36 | 0.16 | 0.14 | 0.18 | 0.07 |
| **6 / 60** | 0.11 | 0.13 | 0.11 | 0.07 |
| 10 / 90 | 0.12 | 0.13 | 0.15 | 0.12 |

6 / 60 is the shortest period tried that is near a tenth for all three step times.

## Random delay

Loopback has almost no jitter, so it cannot show whether a deadline reroutes needlessly.
`cluster up --link-delay MIN_MS MAX_MS` adds a uniform delay to each chunk that a worker sends, without
reordering. It is off by default, because no profile specifies a delay.
`python -m benchmarks.compare_settings --host delayed` uses 1 to 5 ms.
