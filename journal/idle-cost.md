# The CPU time of an idle cluster

## Problem

An idle `demo` cluster with twelve workers used 0.8 cores. `/proc/PID/task/*/schedstat` showed about 2,300 wake-ups
a second at 0.2 to 0.6 ms each, since a process that has slept runs on cold caches. The number of wake-ups therefore
matters more than the work in each.

## Decision

A `Ticker` slows a core's ticks after 3 s without activity, and any activity ends its sleep at once. Nothing changes
while a session runs. A scheduler is also active during a recovery or a layer move, and while any worker or link is suspect.
A worker is active until its dropped KV is zeroed. The first version missed that, and erased 2 MiB/s instead of 50.

| Timer | Active | Idle |
|---|--:|--:|
| Ticks of a scheduler and of the coordinator | 5 ms | 35 ms |
| Ticks of a worker | 20 ms | 500 ms |
| Polls of a worker | 100 ms | 200 ms |
| Confirmations of the log's term | 100 ms | 333 ms |

The cost is that a worker which freezes in an idle cluster is noticed about 0.1 s later. The leader's heartbeats and the
gateways' statuses keep their rates, because their receivers cannot know that the sender is idle.

A core that reports its next deadline would need no ticks, but every timer of every part would have to take part, and a
forgotten one would hang. I did not build that. A longer idle tick would count more of a process's own pause against its peers.

## Figures

Percent of a core over 20 s, on a loaded 32-core machine, one run each. The second column lacks the last row above.

| Processes | Before | After |
|---|--:|--:|
| 12 workers | 33.3 | 14.7 |
| Scheduler and two shadows | 15.0 | 6.8 |
| Two coordinators | 13.8 | 10.6 |
| Three log nodes | 7.6 | 7.4 |
| Two gateways | 3.7 | 3.3 |
| Launcher and link emulator | 6.9 | 5.9 |
| Total | 80 | 49 |

The target of half a core is missed. With all changes, two runs of 30 s on the same machine under much less load
measured 0.58 and 0.65 cores. I had assumed that a loaded machine is the worse case, but waking an idle virtual CPU
seems to cost more. The largest remaining sources are the two coordinators, with about 150 wake-ups a second each,
and the link emulator that relays their messages.
