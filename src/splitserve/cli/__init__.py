"""The `splitserve` command. Modules import their role lazily, to keep `--help` fast."""
