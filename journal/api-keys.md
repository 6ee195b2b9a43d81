# Named keys, limits, audit lines and erasure

**Problem.** Nothing recorded who used the service. A key change needed a restart, which cut every stream.
`KEY  # alice` was refused with a message that named neither the file nor the line.

| Decision | Chosen | Not built, and why |
|---|---|---|
| File format | The key first, then `option=value`. Every file of 0.1.0 keeps its meaning | TOML needs a second format. `name=KEY` and `name:KEY` are valid keys of 0.1.0, so they are ambiguous |
| Owner of a session | The key's digest, as before | The name would survive a rotation, but whoever got a reused name would read its sessions, and naming a key would hide its old ones |
| Reloading | Poll the content, and apply it when two polls agree | SIGHUP is forgotten by whoever edits the file. With one poll, a half-written key would be valid for a moment |
| Limits | Per gateway, from running totals that are read at admission | Cluster-wide counts would need the coordinator, and state that survives a takeover |
| Metrics by key | A key sees its own, unless it has `metrics=all` | Showing all would tell every key who else uses the service, and give it digests to guess weak keys against |
| Finding a user's sessions | A 32-bit hash in the index record, confirmed against the header | Reading every header costs a log read per stored session. A second index needs another write per session |
| Erasure | The gateway lists, and sends ordinary deletions | A bulk deletion in the log would repeat the rules for running sessions, KV and chunks |

## What the checks found

Of 23 generated variants of a key file (line ends, byte-order marks, spacing), 20 gave the same keys. One with
terminal colour codes is refused with its line, an empty one is refused at the start, and in one the checking
script could not print a name in an ASCII locale. Some typed forms needed rules of their own: `KEY, name=a`
would silently have made the comma part of the key, and `20.000` is refused, not read as 20.

A misspelled filter, as in `?key=a&usr=b`, would erase all of a key's sessions, so unknown parameters are errors.
