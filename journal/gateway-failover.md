# Resuming a failed gateway's streams

## Problem

A gateway's restart stalled its 100 clients for 373 ms, against a limit of 300. A trace of the surviving gateway,
on `roverlake` with 200 full contexts and an otherwise idle 32-vCPU host, gave 316 ms:

| Part | ms |
|---|--:|
| Since the session's previous token | 38 |
| Until the sockets close, and the client's own delay of 50 ms | 70 |
| One client process opens 100 connections | 40 |
| The gateway handles 100 requests, while it streams to its own clients | 145 |
| Two garbage collections among them | 23 |

The first guess was the snapshots, which carry 100 prompts of 28 kB. The gateway never waited for them. The cost was
the fixed CPU time of an HTTP request, and the last client waits for the sum.

## Changes

| Change | Share of the time before |
|---|--:|
| Starlette's router instead of FastAPI, which only passed string parameters | About 20% in a profile |
| A timer instead of a task while waiting for the snapshot, and no cluster status until that timer is due | About 8% |
| The missed tokens share a write with the stream's first event; no timeout for an absent body | Not timed alone |
| No garbage collection for 0.5 s after more than eight connections arrive together | 14% in the trace |

The gateway's CPU time for 100 resumed streams, in six bursts on a busy host, fell from 114-151 ms to 54-84 ms.
The longest gap, for single faults, with some of them traced and no token compared:

| Streams on the killed gateway | Before, ms | After, ms |
|---|--:|--:|
| 100 | 316 | 215 |
| 200 | 452, 411 | 278, 307 |

Not built: a gateway that subscribes to the other gateways' sessions in advance. It would double the token traffic,
and leave the cost of the HTTP requests.
