import asyncio
import gc

from splitserve.cli import options


def test_only_an_abandoned_connection_reset_is_not_logged(caplog, monkeypatch):
    async def raise_error():
        raise ConnectionResetError("from a task")

    async def abandon_errors():
        for error in ConnectionResetError("from a handshake"), ValueError("from a future"):
            asyncio.get_running_loop().create_future().set_exception(error)
        await asyncio.wait([asyncio.create_task(raise_error())])

    monkeypatch.setattr(options, "configure_process", lambda: None)
    gc.collect()
    caplog.clear()
    options.run_node(abandon_errors())
    gc.collect()
    errors = {str(record.exc_info[1]) for record in caplog.records if record.exc_info}
    assert errors == {"from a future", "from a task"}
