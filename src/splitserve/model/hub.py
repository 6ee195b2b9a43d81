"""Downloads from the Hugging Face Hub. A warm start uses only the Hub's local cache."""

import contextlib
import glob
import logging
from pathlib import Path

from huggingface_hub import get_cached_repo_tree, snapshot_download
from huggingface_hub.errors import CachedRepoTreeNotFoundError

from splitserve.errors import UserError

logger = logging.getLogger(__name__)


class Snapshot:
    """One commit of a repository.

    The cached list of its files distinguishes an optional file that does not exist from one that
    has not been downloaded yet. Confusing the two would change the stop tokens or the template.
    """

    def __init__(self, repository: str, revision: str, first_filename: str) -> None:
        """Use the cached commit if it has `first_filename`, and otherwise ask the Hub."""
        self._repository = repository
        self._revision = revision
        self.filenames: set[str] = set()
        is_cached = False
        with contextlib.suppress(UserError):
            self.download_file(first_filename, local_files_only=True)
            is_cached = (self.directory / first_filename).is_file()
            self._read_file_list()
        if first_filename not in self.filenames:
            if is_cached:
                self._revision = self.directory.name
            try:
                self.download_file(first_filename)
                self._read_file_list()
            except UserError:
                if not is_cached:
                    raise
                # Other tools cache no list. Without the Hub, the snapshot is a plain directory.
                logger.info("The Hub is unavailable; using the files in %s", self.directory)
        self._revision = self.directory.name  # A branch may move between two downloads.

    def download_file(self, filename: str, *, local_files_only: bool = False) -> None:
        """Put the file in `directory`."""
        try:
            directory = snapshot_download(
                self._repository,
                revision=self._revision,
                allow_patterns=glob.escape(filename),
                local_files_only=local_files_only,
            )
        except Exception as error:  # The HTTP and Xet transports share no exception class.
            raise self._create_error(f"its {filename}", error) from None
        self.directory = Path(directory)

    def _read_file_list(self) -> None:
        commit = self.directory.name
        try:
            tree = get_cached_repo_tree(self._repository, revision=commit)
        except CachedRepoTreeNotFoundError as error:
            raise self._create_error("its list of files", error) from None
        self.filenames = {entry.path for entry in tree}

    def _create_error(self, subject: str, cause: Exception) -> UserError:
        return UserError(
            f"model {self._repository!r} is not a local path, and downloading {subject} "
            f"from Hugging Face failed: {cause}"
        )
