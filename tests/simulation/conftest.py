import pytest

from tests.simulation.event_loop import close_event_loops


@pytest.fixture(autouse=True)
def closed_event_loops():
    yield
    close_event_loops()
