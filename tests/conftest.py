import pytest

pytest.register_assert_rewrite("tests.system.harness", "tests.system.streams")
