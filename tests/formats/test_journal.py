import shutil

from tests.formats import journal_sample
from tests.formats.contents import SAMPLE_DIRECTORY


def test_journal_database_of_version_2_is_read(tmp_path):
    for suffix in ("sqlite", "redo"):
        shutil.copy(SAMPLE_DIRECTORY / f"log-journal-v2.{suffix}", tmp_path)
    with journal_sample.open_journal(tmp_path) as storage:
        assert storage.state == journal_sample.STATE
        assert storage.take_recovered_entries() == journal_sample.ENTRIES[1:]
        assert list(storage.update_rows()) == [2]
        assert list(storage.database.rows.scan_items(b"", None)) == journal_sample.ITEMS
        assert storage.database.rows.scrub_page()
