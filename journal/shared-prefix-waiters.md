# When a prompt that waits for a shared prefix resumes

## The problem

Sessions that open the same document wait while the first computes it. In the simulation's test of a popular document,
1,212 rows were scheduled instead of 1,188, and the test had been loosened to allow that.

A trace showed a race. The waiters resumed at the next KV scan or rerouting, whether or not the other lane had reported
the document's last rows. With 79 of 96 tokens reported there, seven sessions started on the first lane, moved 0.25 s
later, and repeated 3 or 4 rows each. With 90 reported, they start on their own lane, and each repeats 6 rows.
The code of 0.1.0 has no such wait either.

## Options

The figures are for the test's workload in its first 20 worlds, in virtual time.

| Option | Worlds with repeated rows | Repeated rows | First token: mean, worst |
|---|--:|--:|--:|
| Resume at the scan, every 0.25 s | 10 | 408 | 284, 476 ms |
| Resume at any report, but wait while the router chooses another lane | 1 | 132 | 201, 309 ms |
| **Chosen:** resume at any report, but wait while the preferred route lacks any of the prefix | 0 | 0 | 201, 309 ms |

The wait ends at the first report after `Timeouts.kv_report_s`, 0.15 s, so a replica that really lags costs little more
than that. An interrupted answer does not wait for reports, and neither does a prompt under a policy that streams no KV.

The first guess blamed `FREE_LAG`. Letting a move between lanes ignore that lag, as a ring's move does, left 7 of the 24
rows in the first world, and risks a rejected step for every session in it.
