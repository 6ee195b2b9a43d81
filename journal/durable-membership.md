# Durable membership

## Problem

The cluster record had slots and addresses, and nothing else about a worker. Each term rebuilt the rest from
its own flags and from the workers' answers. Three faults were reproduced on running clusters: a takeover
reverted addresses set with `workers add`, a second cluster took the workers during a takeover, and workers
that returned with 0.1% less memory were refused for good. Reading the code showed more of the same kind. A
convicted worker was readmitted by the next term, an election published partial configurations, a worker
that hung while loading kept its slot, and a spare idled for 60 s beside a shard without a live replica.

Except where a number is given, the options below were compared by reasoning and not built.

## Addresses

Flags and admin commands can both set an address, and both ways are documented.

| Option | Result |
|---|---|
| Flags always win (0.1.0) | Reverts `workers add` |
| Flags only seed a new cluster | Editing the cluster file silently does nothing |
| Flags win if they differ from the last flags | A standby with an outdated file reverts the change |
| Remember each coordinator's flags | Cannot tell a move back to an old address from an outdated file |
| Chosen: a new address applies at once, and one seen before becomes a fallback | The worker's answer settles the ambiguous case. It costs 5 s for a move back |

A record of version 1 has no history, so a flag that differs from it is a fallback too.

## A second cluster

A permanent owner on the worker's disk would need an operator's step after a change of `cluster-name` or
the loss of the log. A lease in memory would not cover a reboot. So the lease lasts 15 s, and starts again
with the process, from a stored id. The cost is 15 s at each change of name. It does not protect a cluster
that has no active coordinator for longer, nor a worker with an empty directory. In a run with two clusters, the
first cluster kept its workers through 4 of 4 takeovers, with 1,599 tokens and none wrong.

## Less memory

The pool had every byte that the weights left, and its size is part of each worker's KV layout.

| Option | Result |
|---|---|
| Place again at once | One reboot would discard the KV of every healthy worker, and stall all sessions |
| Pools of unequal size, with the scheduler using the smallest | Keeps the KV, but changes inventories, checkpoints and adoption. It belongs with per-replica pools |
| Leave 0.5% free | No KV is lost: 256 MiB to 255.75 MiB on all workers served again, with no wrong token. Llama-3-70B on 16 GiB goes from 22 sessions to 21, because it was on the boundary |
| Shrink once no session has run for an eviction timeout | Covers larger losses, and placements of 0.1.0, which have no reserve. 256 MiB to 230 MiB on all workers served again after that timeout, with no wrong token |

The last two were used at first. That left a gap: under continuous load, a worker beyond the reserve stayed
refused for ever. The shrinking is now replaced by pools of unequal size, which needed less than feared. The
scheduler's inventory keeps the placement's size, and only its allocator has a limit, the smallest pool of any member.
So no state is stored, and the limit ends by itself. Invalidating the blocks beyond the limit would make each
conversation recompute from its first such block, so a new turn copies them with `CopyBlocks` instead.

## Spares

Shortening the 60 s wait for a shard's last replica would turn a rebooting worker into a spare, and lose
its checkpoint. So the spare joins the same slot as a substitute after 1 s, and nobody is evicted. Draining
already allowed two replicas in a slot.

A timeout on each load request would restart a slow download for ever. Instead the coordinator counts the
time without a finished blob, and acts only if it has a spare. A replaced worker never replaces another
stalled one, or a slow model store would make two workers swap endlessly. The same counter replaces a worker
that stays suspect. It falls gradually, because a slow device counts as healthy whenever it is tried again.

## Structure

One `Worker` dataclass had nine flags, written by four modules, and `is_provisioning` also meant "memory
was freed". Now `Worker` is the process, with its connection and its durable record, and `Replica` is one
slot on one worker. Each has a state enum and checks its transitions. `Group` has a group's replicas and
its exchange with the scheduler, and `Membership` has the policy and the admin changes. It returns effects
as values, so its tests need no coordinator: they run in under 2 s.

One enum for both worker and replica was rejected, because a worker is to host several replicas. What still
assumes one is the record's single slot, `Membership.find_replica`, and the worker id as the key of
`Group.replicas` and of the provisioning events.
