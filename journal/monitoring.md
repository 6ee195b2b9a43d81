# Where events and recovery estimates come from

**Problem.** `/status` said only what is true now. The coordinator's log had each cause, but it moves
with every election, and nothing said when redundancy would be back.

| Option | Assessment |
|---|---|
| The coordinator sends its events | Exact, but it needs a protocol change, and the list is lost in a takeover. Not built |
| The browser and the CLI compare statuses | The same logic in two languages, and no history before the page opens. Not built |
| Each gateway compares the statuses that it already receives | Chosen. One implementation feeds the log, the CLI and the dashboard, and it sees takeovers. It misses states below 100 ms, and knows the count of evictions but not the worker |

The charts sample the existing token counters once per second. The longest stall is kept by the stall
histogram, which only gaps above 100 ms reach, so an ordinary token costs nothing more.

## The estimate

The remaining time is the KV lag divided by its net rate of decline, because sessions keep adding KV.
One rough run (busy host; SmolLM2-135M, 40 Mbit/s links, six sessions, an empty disk): at 19% it
predicted 7 s, and 98% was reached about 5 s later. Loading weights took 5 to 11 s in three runs, often
longer than the KV. It has no estimate, because workers do not report download progress.

## What real runs changed

- Startup produced 20 lines of "is restoring" and "is healthy". Three or more equal changes that are not
  failures now share a line, and a new coordinator gets 2 s to connect before its workers are reported.
- The chat first marked only stalls. A frozen worker often caused no gap above 100 ms, so nothing showed
  where the answer had crossed the failure. It now marks the failure too.
- With its output piped, `status --watch` printed the estimate twice per second. It now waits 3 s.

## Nodes of every role

**Problem.** The status said "1 of 2 coordinators answer", was `healthy` with a dead gateway, showed every
worker as down after an election, and lost its events with the gateway.

| Option for gateways and their history | Assessment |
|---|---|
| Gateways probe each other | Each would need the others' addresses and a key. Not built |
| A file per gateway, or records in the token log | A gateway would need a disk, or an idle log would be written to. Neither has the events of the downtime. Not built |
| Gateways report to every coordinator, which keeps the reports in memory | Chosen. No configuration, and the history is lost only if all coordinators and gateways stop at once |

`slow` does not make the cluster `degraded` for a gateway or a coordinator, because no redundancy is lost.

A screenshot found what the browser test had missed: the chat box scrolled to its end, but a long banner moved
that end below the window. Only the cluster's column scrolls now. The first terminal table had the remedies
in a column, which truncated the nodes' names at 80 characters, so they are lines below it.
