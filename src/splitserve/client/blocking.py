"""The blocking client, which runs an `AsyncClient` in a thread."""

import asyncio
import threading
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from splitserve.client.asynchronous import AsyncClient
from splitserve.client.responses import Output

P = ParamSpec("P")
T = TypeVar("T")


async def _advance_stream(stream: AsyncGenerator[Output]) -> Output | None:
    # An abandoned stream is closed by the event loop of the thread that first called `anext`.
    return await anext(stream, None)


def _wrap_call(
    method: Callable[Concatenate[AsyncClient, P], Awaitable[T]],
) -> Callable[Concatenate["Client", P], T]:
    def call_method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._run_in_loop(method(client._async_client, *args, **kwargs))

    return call_method


def _wrap_stream(
    method: Callable[Concatenate[AsyncClient, P], AsyncGenerator[Output]],
) -> Callable[Concatenate["Client", P], Generator[Output]]:
    def read_stream(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Generator[Output]:
        stream = method(client._async_client, *args, **kwargs)
        while (output := client._run_in_loop(_advance_stream(stream))) is not None:
            yield output

    return read_stream


class Client:
    """The blocking form of `AsyncClient`, with the same arguments and methods. Thread-safe."""

    _loop: asyncio.AbstractEventLoop

    def __init__(
        self, urls: str | Sequence[str], api_key: str | None = None, **options: Any
    ) -> None:
        self._async_client = AsyncClient(urls, api_key, **options)
        self._started = threading.Event()
        self._closing = asyncio.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run_loop()), daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        self._started.wait()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._loop.call_soon_threadsafe(self._closing.set)
        self._thread.join()

    stream_completion = _wrap_stream(AsyncClient.stream_completion)
    stream_chat = _wrap_stream(AsyncClient.stream_chat)
    resume_stream = _wrap_stream(AsyncClient.resume_stream)
    complete_prompt = _wrap_call(AsyncClient.complete_prompt)
    complete_chat = _wrap_call(AsyncClient.complete_chat)
    get_session = _wrap_call(AsyncClient.get_session)
    cancel_session = _wrap_call(AsyncClient.cancel_session)
    delete_session = _wrap_call(AsyncClient.delete_session)
    get_status = _wrap_call(AsyncClient.get_status)
    get_activity = _wrap_call(AsyncClient.get_activity)
    change_worker = _wrap_call(AsyncClient.change_worker)
    change_group = _wrap_call(AsyncClient.change_group)

    async def _run_loop(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._started.set()
        async with self._async_client:
            await self._closing.wait()

    def _run_in_loop(self, awaitable: Awaitable[T]) -> T:
        future = asyncio.run_coroutine_threadsafe(asyncio.wait_for(awaitable, None), self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After KeyboardInterrupt, this ends the request.
