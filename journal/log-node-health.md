# Faults that a log node did not report

## A hung flush

Votes need only the redo log, so a node whose flush hung kept voting and stayed `healthy`. It served no read, and kept
every new entry in memory.

| Option | Verdict |
|---|---|
| Stop voting after a timeout | With another node down, a slow flush would stop all commits. Time does not bound bytes either |
| Report `disk_error` | Two such nodes would report that the log rejects writes, which it does not |
| **Report `lagging` after 10 s, and wait for the flush after 16 MiB of entries** | Chosen. The node then behaves as with a hung disk, whose message backlog is already bounded |

## Damage that the scrub missed

A scrub was once reported to have missed damage. Without those files, I flipped one random bit in an open database of
72 KiB, ran a scrub, and then reopened the file and ran another. Both rows have the same 1,500 flips.

| | Found by the scrub | Found only after reopening | Found by neither |
|---|--:|--:|--:|
| Before | 565 | 11 | 924 |
| With the schema's checksum | 579 | 0 | 921 |

All 11 were in the first page, which holds the schema. SQLite parses it only when it opens the file, so the damage
could remain on two nodes until a common restart. The scrub now compares the schemas of both files with their
checksums at the start. After the flips of the last column, every row still verified.

This is one cause of a miss, and not necessarily the reported one. The scrub still reads neither free lists nor redo
records. The latter expire within 15 s.

## A short repair

A small log can be copied between two polls of the node's health, so only the node's own log showed the damage. A repair
counter in the status would be exact, but the coordinator and the gateways would need state to compare it with. The
node instead reports `damaged` for 3 s after the repair, as it does for a disk error. It votes during that time.
