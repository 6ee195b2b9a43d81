"""The files of a checkpoint, in a local directory or on the Hugging Face Hub."""

import json
import logging
from pathlib import Path
from typing import Any

from splitserve.errors import UserError

logger = logging.getLogger(__name__)


class ModelFiles:
    """`spec` is a directory or `OWNER/NAME[@REVISION]`. Hub files are downloaded on first use."""

    def __init__(self, spec: str) -> None:
        self._spec = spec
        self._directory: Path | None = None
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
            self.name, _, revision = spec.partition("@")
            self._revision = revision or "main"
            # A snapshot directory is named after its commit. All other files must come from it too.
            self._revision = self.require_file("config.json").parent.name

    def find_file(self, filename: str) -> Path | None:
        if self._directory is None:
            return _fetch_hub_file(self.name, self._revision, filename)
        path = self._directory / filename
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


def _fetch_hub_file(repository: str, revision: str, filename: str) -> Path | None:
    """Use the network only if the Hub's cache has neither the file nor a record of its absence."""
    # Imported here because it is slow, and other models do not need it.
    from huggingface_hub import errors, hf_hub_download, try_to_load_from_cache

    try:
        cached = try_to_load_from_cache(repository, filename, revision=revision)
        if cached is not None:
            return Path(cached) if isinstance(cached, str) else None
        logger.info("Requesting %s of %s from Hugging Face", filename, repository)
        return Path(hf_hub_download(repository, filename, revision=revision))
    except errors.RemoteEntryNotFoundError:
        return None
    except (OSError, errors.HFValidationError) as error:
        raise UserError(
            f"model {repository!r} is not a directory, and downloading its {filename} "
            f"from Hugging Face failed: {error}"
        ) from None
