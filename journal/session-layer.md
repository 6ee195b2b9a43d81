# The structure of the session layer

## Problem

A session's lifecycle was five fields. `GroupHandle` had twelve public fields that three classes wrote. The main
process used the scheduler's `Sequence`, with KV blocks and a sampling record that it never read. The core called
its server back during an event, and then ran three flushes in a fixed order. Admission could be tested only in
the simulation of a whole cluster.

## Structure

| State | Owner, under `sessions/` |
|---|---|
| Tokens and `SessionState` | `session.py`. A durable transition returns its log entry |
| Loaded sessions and committed positions | `table.py` |
| Requests and subscriptions | `channels.py` |
| Waiting sessions | `admission/queue.py`, `admission/backfill.py` |
| Assignments of sessions to groups | `admission/controller.py` |
| Blocks, slots and reservations of a group | `admission/capacity.py` |
| Cached prefixes of a group | `admission/affinity.py` |
| Availability and load of a group | `admission/groups.py` |
| Tags to read after a takeover | `admission/prefix_recovery.py` |

`admission/load_balancer.py` chooses a group and has no state. `manager.py` is the layer's interface. The
coordinator's `SchedulerClient` keeps only what ends with a scheduler process.

## Alternatives

These were decided by reasoning. None was built or timed.

| Question | Choice | Alternative |
|---|---|---|
| The form of effects | One ordered list of values | A struct with a field per kind, like raft's `Ready`. It loses the order between kinds, on which a worker's release and reconnection depend |
| The tokens of a session | `Session` has them | A base class shared with `Sequence`. It would save two short formulas, and tie the two processes together again |
| Space in the log | A synchronous query that is passed to the core | An effect and an event, which add a waiting state to every new session for a check without I/O |
| Unsent commands | One outbox for all groups | One per scheduler, which makes every event visit every group |

## What it prepares

`SessionManager.remove_group` queues a group's running sessions with priority, and `add_group` starts a new view.
A scheduler can therefore be replaced within a term, as far as this layer is concerned, and a unit test shows it.
The core still ends the term when a scheduler fails. A standby could run a core and discard its effects.
