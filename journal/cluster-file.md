# The cluster file, and `plan`

**Problem.** A deployment was 19 command lines that repeated the peer lists, and nothing checked one
before its host started. Whether a model fitted was known only once its workers ran.

| Option | Verdict |
|---|---|
| A schema of its own, merged with the flags | Not built: every option, default and range would exist twice |
| An eager `--config` callback that sets the default map | Not built: the map depends on `--name`, and eager options are processed in command-line order |
| A command class that parses once for `--config` and `--name`, then sets the default map | Chosen. The options are the schema, and a new flag is a new key |

Typer's `auto_envvar_prefix` names variables after Python parameters (`DIRECTORY` for `--dir`), so the class
names them after the flags. Peer lists are callable defaults, so a missing table is an error only for a
command that needs it.

One systemd template serves all roles, because four units would differ in one word. The log's one-time flags
come from a file in `/run` that the unit deletes; in the unit or the cluster file, a reboot would repeat them.

`plan` gives `plan_placement` a `Model` whose tensors have shapes and types but no data. For `roverlake` with
200 sessions on 40 Mbit/s, it estimates 199 s to restore an empty worker, with no fitted constant. Earlier
runs measured 170 to 205 s. For Llama-3-70B in 40 GB on 16 GiB workers it finds 22 sessions; an estimate
with 9 GB of KV per worker had given 21.

## Validation with msgspec

| Option | Result |
|---|---|
| Validate each value through Typer's option objects | The first version. It depended on Typer's internals |
| Derive msgspec types from the commands' signatures | Each flag was declared once, but values were dictionaries that mypy could not check, and reading the file imported all four role commands |
| One explicit struct per role | Chosen. A test compares each field's name, type, range and default with its flag |

Values are converted one key at a time, so that an error has the key as the user spelled it and the value. They
become a dictionary only for Typer's `default_map`. A first pass with `resilient_parsing` obtains `--config` and
`--name`. Eager callbacks were not used, because they run in the order of the command line.
