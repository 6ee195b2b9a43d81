"""Reloads configuration files when their content changes."""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path

from splitserve.errors import UserError
from splitserve.protocol.nodes import Severity

POLL_INTERVAL_S = 0.5


class FileWatcher:
    """Polls, which also detects a replaced symbolic link and a change on a network file system."""

    def __init__(
        self, paths_by_flag: Mapping[str, Path], load_files: Callable[[list[bytes]], None]
    ) -> None:
        """Call `load_files` now, and later in a thread. It raises `UserError` or takes effect."""
        self._paths_by_flag = paths_by_flag
        self._load_files = load_files
        self._loaded_contents = self._read_files()
        load_files(self._loaded_contents)

    async def run(self, add_event: Callable[[Severity, str], None]) -> None:
        if any(path.is_fifo() for path in self._paths_by_flag.values()):
            return  # A pipe, as from `<(command)`, is empty after the first read.
        contents, reported_problem = self._loaded_contents, None
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                previous_contents, contents = contents, await asyncio.to_thread(self._read_files)
                # A file that differs between two polls may be partly written.
                if previous_contents == contents != self._loaded_contents:
                    await asyncio.to_thread(self._load_files, contents)
                    self._loaded_contents = contents
                    add_event("info", f"reloaded {' and '.join(self._paths_by_flag)}")
                reported_problem = None
            except UserError as error:
                if str(error) != reported_problem:
                    add_event("warning", f"the previous content stays in effect: {error}")
                reported_problem = str(error)

    def _read_files(self) -> list[bytes]:
        contents = []
        for flag, path in self._paths_by_flag.items():
            try:
                contents.append(path.read_bytes())
            except OSError as error:
                raise UserError(f"cannot read {flag} {path}: {error.strerror}") from None
        return contents
