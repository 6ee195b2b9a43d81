"""The asynchronous client, and its retries.

A request carries an idempotency key until its session id is known, and is then resumed by
position, so no failure duplicates or skips a token.
"""

import asyncio
import contextlib
import ssl
import time
import uuid
from collections.abc import AsyncGenerator, Sequence
from dataclasses import replace
from typing import Any, Self
from urllib.parse import quote, urlsplit

import aiohttp

from splitserve.client.liveness import LivenessMonitor
from splitserve.client.responses import (
    GatewayError,
    Json,
    Output,
    check_response,
    join_outputs,
    read_output,
    read_usage,
)
from splitserve.timeouts import DEFAULT_TIMEOUTS

CONNECT_TIMEOUT_S = 2.0
RECONNECT_DELAY_S = 0.05
MAX_EVENT_SIZE = 2**22

_CONNECTION_ERRORS = (aiohttp.ClientError, TimeoutError)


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
        self._monitors = {url: LivenessMonitor(self._http, url, self._urls) for url in self._urls}
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        for monitor in self._monitors.values():
            await monitor.close()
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
        return await join_outputs(self.stream_completion(prompt, **parameters))

    async def complete_chat(self, /, messages: Sequence[Json], **parameters: Any) -> Output:
        return await join_outputs(self.stream_chat(messages, **parameters))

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
                self._monitors[url].limit_wait(DEFAULT_TIMEOUTS.client_response_s),
                self._http.request(method, url + path, json=body) as response,
            ):
                await check_response(response)
                return dict(await response.json())

    async def _stream_session(self, path: str, body: Json | None) -> AsyncGenerator[Output]:
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        if body is not None:
            options = {"include_usage": True}
            body |= {"stream": True, "stream_options": options, "return_token_ids": True}
        retries = _RetryState(self)
        # Every resume repeats the final chunk, so it is yielded only once the stream is complete.
        final_output = None
        while True:
            async with retries.run_attempt() as url, contextlib.AsyncExitStack() as resources:
                monitor = self._monitors[url]
                async with monitor.limit_wait(DEFAULT_TIMEOUTS.client_response_s):
                    method = "POST" if body else "GET"
                    request = self._http.request(method, url + path, json=body, headers=headers)
                    response = await resources.enter_async_context(request)
                    if final_output and response.status == 404:
                        break  # With `store` false, the gateway deleted it on delivery.
                    await check_response(response)
                while (output := await read_output(response, monitor)).finish_reason is None:
                    path, body = _get_stream_path(output.session_id, output.position), None
                    retries.failure_count = 0
                    if output.pause_reason:
                        monitor.record_pause()
                    yield output
                final_output = output
                while usage := await read_usage(response, monitor):
                    final_output = replace(output, usage=usage)
                break
        yield final_output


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
