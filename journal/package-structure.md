# The packages of the control plane

## The problem

In 8f45e9d, `coordinator/` was one flat directory of 57 files that held two programs. A model-written review
computed the import closures: 26 modules belonged only to the main process, 19 only to a group's scheduler
process, and 10 to both.

- Names misled. `group_handle.py` and `group_pool.py` ran in the main process, and `group_core.py` did not.
- One `interface.py` mixed the effects of both cores with the types `Slot` and `Route`. That made an import cycle,
  which `TYPE_CHECKING` hid.
- `rpc/` held the messages as well as their transport, so it imported `tensor`.
- Nothing kept membership, admission and scheduling from writing each other's fields, and they did.

A hot standby and layer rings would each have had to change most of that directory.

## The structure

| Package | Owns |
|---|---|
| `protocol` | The messages. `rpc` keeps only the transport |
| `placement` | Topologies, layouts and capacity, as values and functions |
| `membership` | Workers, slots, epochs and provisioning |
| `sessions` | Sessions, subscriptions and admission |
| `scheduler` | One group's blocks, steps, routes and health |
| `coordinator` | The election, the gateways' connections and the scheduler processes. It composes `membership` and `sessions` |

`worker/` and `gateway/` got subpackages. The import linter checks that `membership`, `sessions` and `scheduler` do
not import each other, that `coordinator` and `scheduler` do not either, and that no core imports `asyncio`, `socket`
or `subprocess`. Its list of layers is exhaustive, so a new package fails the lint until it has a layer.
[The architecture page](../docs/architecture.md#packages) has the whole order.

[scheduler-structure.md](scheduler-structure.md), [session-layer.md](session-layer.md) and
[timeouts.md](timeouts.md) record the changes inside the packages.

## Alternatives

These were decided by reasoning, and only the chosen layout was built.

| Option | For | Against |
|---|---|---|
| The review's proposal: `controller/` for membership, and `sessions/` and `admission/` inside `coordinator/` | Fewer top-level packages, and the main process is mostly one directory | Its independence contract covered `controller`, `coordinator` and `scheduler`. But `coordinator` must import the membership to compose it, and the session layer would have shared a package with the code that imports everything. "Controller" is also easy to confuse with "coordinator" |
| Only two directories, one per process | The smallest move | It separates nothing inside the main process, and leaves the ten shared modules without an owner |
| **Chosen:** `placement`, `membership`, `sessions` and `scheduler` at the top level, with `coordinator` only composing them | One list of layers and one contract enforce their independence, and each can be tested alone | The main process spans several packages, and whatever two of them share must pass through `coordinator/core.py` or move to a lower layer |

## The order of the work

The moves came first and alone. Commit 28baeca touched 221 files, with 747 insertions and 728 deletions, and changed
no behaviour. Git therefore follows each file across the move, and the later changes to state and names could be made
and read one package at a time. Moving each file along with its rewrite would have hidden the rewrites in the moves.

## Later corrections

Rings, the disk tier and the journal added state faster than owners, so the structure was reviewed again.

- `protocol/worker.py` had 575 lines on seven subjects. It is a package with one module each. It has no re-exports,
  which would have listed every message twice.
- The choice of a slot's worker only reads, so it left `Membership` for `membership/candidates.py`.
- `Slot.shard` was also a worker's index in a ring. It is `Slot.stage`, and a slot's `Assignment` names its shards.
- A scan of the syntax trees listed every write to an attribute of anything but `self`. Those that changed another
  component became its methods. Three kinds remain on purpose: a table writes its own plain records, such as `Block`
  and `Cursor`; a message is completed before it is sent; and the pager and the KV cache share the page arrays.
- A scan for duplicated code found 94 pairs in `src/`. The seven identical ones are imports, signatures and
  command-line options. The only repeated logic was a fault loop in two simulation tests, which is now shared.

## Evidence

8f45e9d and 81eb542 ran alternately on a dedicated 32-vCPU AMD EPYC virtual machine, with 200 sessions, worker faults and
prompts of 500 to 900 tokens.

| Figure | Commit | Run 1 | Run 2 | Run 3 |
|---|---|--:|--:|--:|
| Tokens/s per session | 8f45e9d | 19.8 | 24.7 | 24.6 |
| | 81eb542 | 24.7 | 24.4 | 24.9 |
| Worst stall, ms | 8f45e9d | 338 | 268 | 151 |
| | 81eb542 | 147 | 153 | 148 |
| CPU time, s | 8f45e9d | 3,659 | 4,368 | 4,310 |
| | 81eb542 | 4,423 | 4,591 | 4,222 |

The host was contended during the first run of 8f45e9d, so that run shows no gain. The others show no loss of rate,
and no worse stall. The median CPU time is 2.6% higher, which is within the spread of the runs. 81eb542 also has the
correctness fixes that were made meanwhile, so this does not measure the restructuring by itself.
