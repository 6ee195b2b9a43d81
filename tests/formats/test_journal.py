import shutil

from tests.formats import journal_sample
from tests.formats.contents import SAMPLE_DIRECTORY


def test_journal_database_of_version_2_is_read(tmp_path):
    shutil.copy(SAMPLE_DIRECTORY / "log-journal-v2.sqlite", tmp_path)
    with journal_sample.open_journal(tmp_path) as database:
        assert database.state == journal_sample.STATE
        assert database.read_entries() == journal_sample.ENTRIES
        assert list(database.rows.scan_items(b"", None)) == journal_sample.ITEMS
        assert database.rows.scrub_page()
