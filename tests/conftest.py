import signal

import pytest

pytest.register_assert_rewrite("tests.system.harness", "tests.system.streams")

# A shell's background job ignores SIGINT, and the commands that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
