"""The files of a checkpoint, in a local directory or on the Hugging Face Hub."""

import json
from pathlib import Path
from typing import Any

from splitserve.errors import UserError


class ModelFiles:
    """`spec` is a directory or `OWNER/NAME[@REVISION]`. Hub files are downloaded on first use."""

    def __init__(self, spec: str) -> None:
        self._spec = spec
        self._snapshot = None
        path = Path(spec).expanduser()
        if spec and path.is_dir():
            self._directory = path.resolve()
            self.name = self._directory.name
        elif path.exists() or spec.startswith(("/", ".", "~")) or "/" not in spec:
            raise UserError(
                f"model {spec!r} is not a directory with a safetensors checkpoint, "
                "a Hugging Face id (OWNER/NAME) or a synthetic model (synthetic:demo)"
            )
        else:
            from splitserve.model.hub import Snapshot  # The Hub's client is slow to import.

            self.name, _, revision = spec.partition("@")
            self._snapshot = Snapshot(self.name, revision or "main")
            self._directory = self._snapshot.directory

    def find_file(self, filename: str) -> Path | None:
        path = self._directory / filename
        if self._snapshot and filename in self._snapshot.filenames and not path.exists():
            self._snapshot.download_file(filename)
        return path if path.is_file() else None

    def require_file(self, filename: str) -> Path:
        path = self.find_file(filename)
        if path is None:
            raise UserError(f"model {self._spec!r} has no file {filename}")
        return path

    def read_text(self, filename: str) -> str:
        try:
            return self.require_file(filename).read_text(encoding="utf-8")
        except (OSError, UnicodeDecodeError) as error:
            raise UserError(f"cannot read {filename} of model {self._spec!r}: {error}") from None

    def read_json(self, filename: str, *, required: bool = True) -> dict[str, Any]:
        """Return the file's JSON object, which is empty for a missing file that is not required."""
        if not required and self.find_file(filename) is None:
            return {}
        try:
            document = json.loads(self.read_text(filename))
        except ValueError as error:
            raise UserError(f"{filename} of model {self._spec!r} is not JSON: {error}") from None
        if not isinstance(document, dict):
            raise UserError(f"{filename} of model {self._spec!r} is not a JSON object")
        return document
