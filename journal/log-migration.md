# Migrating the token log from etcd to the journal

## Problem

Release 0.1.0 stored its sessions in etcd. Its command lines must keep working, so nothing tells a node or a
coordinator which store to expect, and a node has only the two ports that etcd occupies. The three
directories are on three hosts. One may be old, empty or damaged, and any process may crash.

## Options

| Option | Verdict |
|---|---|
| Each node converts its own bbolt file offline | Rejected. The database can lag the WAL, a single directory may be rolled back, and bbolt has no checksums. It would need a second implementation of all that the supervisor already decides |
| The coordinator copies from one store to the other | Rejected. Both stores would need ports at once, and the coordinator cannot erase the nodes' files |
| One node imports, and the others copy from it | Rejected. For a while the journal would have one copy, and the nodes would have to elect the importer |
| **Start etcd as before, seal it, and let every node import** | Chosen. The supervisor repairs a bad directory first, two members confirm each read, and there are three verified copies before any node leaves etcd |

None of the rejected options was built, so they have no measurements.

## Why each step exists

| Step | Without it |
|---|---|
| A node renews its ready key, and the sealer requires a change of all three within 1 s | A node that returned to 0.1.0 would leave a stale key, and the sealed log would wait for it forever |
| The seal waits for version 1 leader records to stop changing | The runbook of 0.1.0 upgrades the log nodes first. The third one would stop the service while the other hosts still run 0.1.0 |
| The seal rewrites those records in version 2 | A coordinator of 0.1.0 knows no seal, and could commit tokens after the copy |
| The seal deletes the heartbeat keys, and no term starts while it exists | The same for this release's coordinators |
| The copy is built in `journal.import`, then renamed | A partial copy could pass for a whole one |
| Renaming `format-v1` to `format-v2` is a node's commit point | 0.1.0 could start the sealed etcd beside a journal that has newer data |
| A journal node answers 410 on its peer port | The last node would wait forever for an etcd quorum that has left. So would a directory restored from before the migration |
| An empty node asks its peers before it starts a store | It would start an empty journal, and the other two would take that as the end of the migration |
| Three empty nodes start the journal only with `--create` | After a start with no volumes mounted, each corrected node saw a journal peer and skipped its copy. All three ended in version 2 with an empty journal and advised `--create`, after which etcd's files would be erased |
| The 410 response says whether `--create` started the journal empty, and then a node with etcd data exits | After `--create` with no volumes mounted, each corrected node joined the empty journal and erased its etcd data |
| Only a marker that is installed with the node's own copy permits the erasure | A journal migrated from other data would erase this node's. etcd's cluster id is no proof, because equal member lists give equal ids. The cost is that a directory from before the migration keeps its files until the operator deletes them |

A first design let an empty node start the journal at once and return to etcd if a peer ran it. After a
total restart with one directory from before the migration, two intact nodes that were still opening their
databases could have taken themselves for empty. Asking first has no such race. Its cost is that the peer
port stays in use, although the journal needs only one port.

etcd 3.4 visits every key of a range, even with a limit, so paging through one range takes quadratic time.
The copy cuts the key space at each bucket and at every 64th session. The ranges are adjacent, so a key that
no index names is copied too.

## Checks

- 10,003 sessions (163 MB) took 51 s to copy, on a heavily loaded machine (load average near 50 on 32 cores).
  All of them loaded afterwards.
- A cluster of the real release 0.1.0 had its log nodes upgraded one at a time, and kept serving from etcd. The
  log migrated when the old coordinators stopped, and the new ones found both of its sessions.
- `MIGRATION_SEED_COUNT=10 pytest tests/tokenlog/test_migration.py` passes. Each seed kills one to three
  nodes in each of three phases. These are process crashes; power loss was not tested.
- One upgrade hung in a rehearsal near commit 61e5dc9, and its logs were lost. To find the cause, 27 clusters of the real
  0.1.0 were upgraded to b8fac40 on one host, with 1 to 24 open sessions. They were stopped with SIGTERM, with SIGKILL or node
  by node in a random order, and six became rings. Eight had clients that retried throughout. All became healthy within
  15 s of the last start, and all sessions finished. The 25 with mutual TLS were compared with the reference, and were
  equal. **The hang did not recur, so its cause is unknown.**

## Limits

Sessions pause from the seal until the journal runs, and in that time all three nodes are needed, as after
any total restart. There is no migration back to etcd.
