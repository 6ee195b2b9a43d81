# A worker's control connection after an alias

In one CI run, a worker that got SIGTERM was never `draining`. The first guess was a state shorter than the test's
poll. The log disproved it: the worker ran for 14 s, and exited 0.5 s after its streams had ended, so no step was
routed around it.

An earlier test on the same cluster can add that worker again under a second address. The alias's `Hello` made its
connection the control connection, and the coordinator then closed it. The first connection stayed open, so neither
side saw a failure, but the worker had nowhere to send `Stopping`. In that order the two tests failed 2 runs of 2.

| Option | Result |
|---|---|
| The worker returns to the superseded connection | Not built: an abandoned connection could then deliver stale device commands |
| Either side closes the superseded connection | Not built: a healthy member would leave its routes until it has reconnected |
| The coordinator repeats `Hello` on the first connection | Chosen. The two tests passed 2 runs of 2 |
