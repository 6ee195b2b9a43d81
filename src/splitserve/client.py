"""Clients that continue a session on another gateway when theirs fails.

A request carries an idempotency key until its session id is known, and is then resumed by
position, so no failure duplicates or skips a token. `Client` runs an `AsyncClient` in a thread.
"""

import asyncio
import contextlib
import json
import ssl
import threading
import time
import uuid
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Sequence
from dataclasses import dataclass, replace
from typing import Any, Concatenate, ParamSpec, Self, TypeVar
from urllib.parse import quote, urlsplit

import aiohttp

Json = dict[str, Any]
P = ParamSpec("P")
T = TypeVar("T")

CONNECT_TIMEOUT_S = 2.0
RESPONSE_TIMEOUT_S = 15.0  # A gateway may hold a request for 5 s, and so may a coordinator.
CHUNK_TIMEOUT_S = 4.0  # A working gateway sends a chunk every second.
RECONNECT_DELAY_S = 0.05
MAX_EVENT_SIZE = 2**22

_CONNECTION_ERRORS = (aiohttp.ClientError, TimeoutError)


class GatewayError(Exception):
    """An error from a gateway, or the code `gateway_unreachable` if none answered."""

    def __init__(self, code: str, message: str, retry_after_s: float | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.retry_after_s = retry_after_s  # None if a retry cannot succeed.


@dataclass(frozen=True)
class Output:
    """A session's text and tokens: all of them, or in a stream those since the last output."""

    session_id: str
    position: int
    text: str
    token_ids: list[int]
    seed: int
    pause_reason: str | None = None
    finish_reason: str | None = None
    usage: Json | None = None
    logprobs: Json | None = None  # In the route's format: lists with one item per token.


class AsyncClient:
    """`parameters` are fields of the request body, such as `max_tokens` and `seed`.

    A call raises `GatewayError` after failing for `retry_timeout_s`. A paused stream keeps waiting.
    """

    _http: aiohttp.ClientSession

    def __init__(
        self,
        urls: str | Sequence[str],
        api_key: str | None = None,
        *,
        retry_timeout_s: float = 60.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or any(
            urlsplit(url).scheme not in ("http", "https") for url in self._urls
        ):
            raise ValueError(f"gateway URLs must start with http:// or https://, got {urls!r}")
        self._url_index = 0
        self._headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        self._retry_timeout_s = retry_timeout_s
        self._ssl_context = ssl_context

    async def __aenter__(self) -> Self:
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=self._ssl_context or True),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S),
            headers=self._headers,
            read_bufsize=MAX_EVENT_SIZE,
        )
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._http.close()

    def stream_completion(
        self, /, prompt: str | Sequence[int], **parameters: Any
    ) -> AsyncGenerator[Output]:
        return self._stream_session("/v1/completions", {"prompt": prompt, **parameters})

    def stream_chat(self, /, messages: Sequence[Json], **parameters: Any) -> AsyncGenerator[Output]:
        return self._stream_session("/v1/chat/completions", {"messages": messages, **parameters})

    def resume_stream(self, session_id: str, after: int = 0) -> AsyncGenerator[Output]:
        return self._stream_session(_get_stream_path(session_id, after), None)

    async def complete_prompt(self, /, prompt: str | Sequence[int], **parameters: Any) -> Output:
        return await _join_outputs(self.stream_completion(prompt, **parameters))

    async def complete_chat(self, /, messages: Sequence[Json], **parameters: Any) -> Output:
        return await _join_outputs(self.stream_chat(messages, **parameters))

    async def get_session(self, session_id: str) -> Json:
        return await self._fetch_json("GET", _get_session_path(session_id))

    async def cancel_session(self, session_id: str) -> Json:
        return await self._fetch_json("POST", f"{_get_session_path(session_id)}/cancel")

    async def delete_session(self, session_id: str) -> None:
        """An unknown session is no error, because an earlier attempt may have deleted it."""
        try:
            await self._fetch_json("DELETE", _get_session_path(session_id))
        except GatewayError as error:
            if error.code != "session_not_found":
                raise

    async def get_status(self) -> Json:
        return await self._fetch_json("GET", "/status")

    async def get_activity(self) -> Json:
        return await self._fetch_json("GET", "/activity")

    async def change_worker(self, action: str, name: str, address: str | None = None) -> None:
        """Start to `add`, `drain` or `remove` a worker. The client's key must be the admin key."""
        path = f"/admin/workers/{quote(name, safe='')}/{action}"
        await self._fetch_json("POST", path, {"address": address})

    async def change_group(self, action: str, index: int) -> None:
        """Start to `add` or `drain` a replica group. The client's key must be the admin key."""
        await self._fetch_json("POST", f"/admin/groups/{index}/{action}")

    async def _fetch_json(self, method: str, path: str, body: Json | None = None) -> Json:
        retries = _RetryState(self)
        while True:
            async with (
                retries.run_attempt() as url,
                asyncio.timeout(RESPONSE_TIMEOUT_S),
                self._http.request(method, url + path, json=body) as response,
            ):
                await _check_response(response)
                return dict(await response.json())

    async def _stream_session(self, path: str, body: Json | None) -> AsyncGenerator[Output]:
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        if body is not None:
            options = {"include_usage": True}
            body |= {"stream": True, "stream_options": options, "return_token_ids": True}
        retries = _RetryState(self)
        while True:
            async with retries.run_attempt() as url, contextlib.AsyncExitStack() as resources:
                async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                    method = "POST" if body else "GET"
                    request = self._http.request(method, url + path, json=body, headers=headers)
                    response = await resources.enter_async_context(request)
                    await _check_response(response)
                while (output := await _read_output(response)).finish_reason is None:
                    path, body = _get_stream_path(output.session_id, output.position), None
                    retries.failure_count = 0
                    yield output
                yield output
                return


class _RetryState:
    """Selects the gateway for each attempt of one call, and decides when the call fails."""

    def __init__(self, client: AsyncClient) -> None:
        self.failure_count = 0  # Consecutive.
        self._client = client
        self._url_index = client._url_index
        self._deadline = 0.0

    @contextlib.asynccontextmanager
    async def run_attempt(self) -> AsyncGenerator[str]:
        """Yield a base URL. Suppress a failure if another attempt should follow."""
        urls = self._client._urls
        try:
            yield urls[self._url_index]
            return
        except GatewayError as error:
            failure = error
        except _CONNECTION_ERRORS as error:
            message = f"no answer from {urls[self._url_index]}: {str(error) or 'timed out'}"
            failure = GatewayError("gateway_unreachable", message, RECONNECT_DELAY_S)
        if failure.retry_after_s is None:
            raise failure
        self._client._url_index = self._url_index = (self._url_index + 1) % len(urls)
        self.failure_count += 1
        if self.failure_count == 1:
            self._deadline = time.monotonic() + self._client._retry_timeout_s
        if self.failure_count % len(urls) == 0:  # Wait only after every gateway has failed.
            if time.monotonic() >= self._deadline:
                raise failure
            await asyncio.sleep(failure.retry_after_s)


def _get_session_path(session_id: str) -> str:
    return f"/v1/sessions/{quote(session_id, safe='')}"


def _get_stream_path(session_id: str, position: int) -> str:
    return f"{_get_session_path(session_id)}/stream?after={position}"


async def _check_response(response: aiohttp.ClientResponse) -> None:
    if response.status == 200:
        return
    retry_after_s = None
    if response.status in (429, 502, 503, 504):  # A load balancer sends 502 and 504.
        header = response.headers.get("Retry-After", "")
        retry_after_s = float(header) if header.isdecimal() else 1.0
    with contextlib.suppress(ValueError):
        match json.loads(await response.read()):
            case {"error": {"code": str(code), "message": str(message)}}:
                raise GatewayError(code, message, retry_after_s)
    raise GatewayError("http_error", f"HTTP {response.status} from {response.url}", retry_after_s)


async def _read_chunk(response: aiohttp.ClientResponse) -> Json | None:
    """Return None for `[DONE]`."""
    async with asyncio.timeout(CHUNK_TIMEOUT_S):
        while (line := await response.content.readline()).endswith(b"\n"):
            if line.startswith(b"data: [DONE]"):
                return None
            if line.startswith(b"data:"):
                chunk: Json = json.loads(line.removeprefix(b"data:"))
                if error := chunk.get("error"):
                    raise GatewayError(error["code"], error["message"])
                return chunk
    raise aiohttp.ClientPayloadError("the stream ended without [DONE]")


async def _read_output(response: aiohttp.ClientResponse) -> Output:
    chunk = await _read_chunk(response)
    if chunk is None:
        raise aiohttp.ClientPayloadError("the stream ended without a finish_reason")
    choice, usage = chunk["choices"][0], None
    if choice["index"] != 0:  # Every choice's first chunk precedes all tokens.
        raise GatewayError("unsupported_parameter", "n must be 1: this client reads one choice")
    # Every resume repeats the final chunk, so it is returned only once the stream is complete.
    while choice["finish_reason"] and (usage_chunk := await _read_chunk(response)):
        usage = usage_chunk["usage"]
    return Output(
        session_id=chunk["id"],
        position=chunk["position"],
        text=choice["delta"]["content"] if "delta" in choice else choice["text"],
        token_ids=choice.get("token_ids", []),
        seed=chunk["seed"],
        pause_reason=chunk.get("reason"),
        finish_reason=choice["finish_reason"],
        usage=usage,
        logprobs=choice["logprobs"],
    )


async def _join_outputs(stream: AsyncGenerator[Output]) -> Output:
    outputs = [output async for output in stream]
    logprobs: Json = {}
    for output in outputs:
        for name, items in (output.logprobs or {}).items():
            logprobs.setdefault(name, []).extend(items)
    return replace(
        outputs[-1],
        text="".join(output.text for output in outputs),
        token_ids=[token_id for output in outputs for token_id in output.token_ids],
        logprobs=logprobs or None,
    )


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
