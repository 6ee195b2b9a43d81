# The structure of a group's scheduler

## The problem

A model-written review of 8f45e9d found these obstacles to hosting several replicas on one worker:

- `GroupCore` and `ReplicaGroup` were one class cut in half. One replaced the scheduler's router, and the
  other detected that by object identity.
- A step was in three tables, and might be in two more lists.
- A result passed through three nested loops over generators, each of which changed state while the
  others were suspended.
- A worker id named a process, a replica, an inventory row and a position in a route.

## The structure

`SchedulerCore.handle_event` takes an event and returns a list of effects. Each part changes another's
state only through that part's methods.

| Part | Owns | Keyed by |
|---|---|---|
| `WorkerTable` | Connections, fencing | Worker |
| `FailureDetector` | Health, polls | Worker, link |
| `ReplicaTable`, `KvInventory`, `KvRepair` | `ReplicaState`, valid lengths, lag | Replica |
| `KvManager` | Blocks, their recovery, unsent copies | Block |
| `CursorTable` | The router, each sequence's routes, the pipelines | Sequence, route |
| `RouteController` | How routes follow from the replicas: `LaneController` for pairs, `RingController` for rings | Replica |
| `StepTable` | Steps, with their `StepState` | Step |
| `AssignmentTable` | Unsent output | Assignment |
| `Verifier` | Outputs that await agreement | Sequence |

`Scheduler` has no state of its own: `schedule` forms steps, and `update_from_output` applies a result.

## Alternatives

These were decided by reasoning, and only the chosen option was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| `ReplicaId` | Worker id and a local id | Worker and layer range: moving a boundary would rename the replica in every route and inventory. One opaque integer: finding the worker would need a table, also after the replica is fenced |
| A route on the wire | Worker ids | Replica ids: a worker has one KV pool, and would ignore them |
| A route's steps by state | Filter its list, which is about as long as the pipeline depth | A list per state: that is the duplication that was removed |
| Tokens of a result | Appended to the `AssignmentTable` | Returned as a list, as in vLLM: they are batched over several steps anyway, and a mirrored sequence must end before its next output in the same step is read |
| Replication policies | A frozen value, and an `OutputPolicy` object for the only difference on the step path | Five subclasses: each would override one or two constants |
| Pairs and rings | One `RouteController` interface, whose methods return a new router if there is one | An optional ring beside the code for pairs, which was built first: the core and the status tested for it at every use, and detected a new router by object identity |
| Probe steps | Their own table | The step table: they would count toward the pipeline depth and the latency estimate |
| Weights and draining | Fields of a replica | Members of `ReplicaState`: they are independent of its KV, so three states would become twelve |

## Evidence

**Behaviour.** The simulation is deterministic, so a run's messages can be compared between commits. We
hashed the time, the endpoints and the content of each message between a scheduler and its workers, and
from a scheduler to its coordinator. That covered 64 runs with faults (32 seeds of `stream` and 8 of each
other policy) and 305,072 messages.

| Commit 667f813, against its parent | Runs with an equal hash |
|---|---|
| With the inventory rows of fenced workers kept, as before | 64 of 64 |
| As committed, with those rows removed | 63 of 64 |

Removing the rows is intended: KV that only a fenced worker held counted as a partial cache hit.

**CPU time.** The model of `benchmarks/scheduler_model.py` ran 200 sessions on twelve workers for 6 virtual
seconds, after 4 of warm-up. Both commits ran 2,672 steps of 12.5 rows on average. The figures are the
thread's CPU time inside the core, ticks and reports included, in alternating runs on a heavily shared machine.

| µs per step | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 368 | 369 | 579 |
| After | 373 | 367 | 328 |

The first two pairs differ by less than 2%. The third shows the machine's noise, and is no gain.
