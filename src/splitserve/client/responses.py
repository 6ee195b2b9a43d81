"""Reads a gateway's responses: its errors, and the outputs of a stream."""

import contextlib
import json
from collections.abc import AsyncGenerator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import aiohttp

from splitserve.client.liveness import LivenessMonitor
from splitserve.timeouts import DEFAULT_TIMEOUTS

Json = dict[str, Any]

CHUNK_TIMEOUT_S = DEFAULT_TIMEOUTS.client_chunk_s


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
    tool_calls: Sequence[Json] = ()  # In the format of a chat chunk.


async def check_response(response: aiohttp.ClientResponse) -> None:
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


async def _read_chunk(response: aiohttp.ClientResponse, monitor: LivenessMonitor) -> Json | None:
    """Return None for `[DONE]`."""
    async with monitor.limit_wait(CHUNK_TIMEOUT_S):
        while (line := await response.content.readline()).endswith(b"\n"):
            if line.startswith(b"data: [DONE]"):
                return None
            if line.startswith(b"data:"):
                chunk: Json = json.loads(line.removeprefix(b"data:"))
                if error := chunk.get("error"):
                    raise GatewayError(error["code"], error["message"])
                return chunk
    raise aiohttp.ClientPayloadError("the stream ended without [DONE]")


async def read_output(response: aiohttp.ClientResponse, monitor: LivenessMonitor) -> Output:
    chunk = await _read_chunk(response, monitor)
    if chunk is None:
        raise aiohttp.ClientPayloadError("the stream ended without a finish_reason")
    choice = chunk["choices"][0]
    if choice["index"] != 0:  # Every choice's first chunk precedes all tokens.
        raise GatewayError("unsupported_parameter", "n must be 1: this client reads one choice")
    return Output(
        session_id=chunk["id"],
        position=chunk["position"],
        text=choice["delta"]["content"] if "delta" in choice else choice["text"],
        token_ids=choice.get("token_ids", []),
        seed=chunk["seed"],
        pause_reason=chunk.get("reason"),
        finish_reason=choice.get("stop_reason") or choice["finish_reason"],
        logprobs=choice["logprobs"],
        tool_calls=choice.get("delta", {}).get("tool_calls", ()),
    )


async def read_usage(response: aiohttp.ClientResponse, monitor: LivenessMonitor) -> Json | None:
    """Call it after the final chunk. Return None at the end of the stream."""
    chunk = await _read_chunk(response, monitor)
    return None if chunk is None else dict(chunk["usage"])


async def join_outputs(stream: AsyncGenerator[Output]) -> Output:
    outputs = [output async for output in stream]
    logprobs: Json = {}
    calls: dict[int, Json] = {}
    for output in outputs:
        for delta in output.tool_calls:
            if (call := calls.setdefault(delta["index"], delta)) is not delta:
                call["function"]["arguments"] += delta["function"]["arguments"]
        for name, items in (output.logprobs or {}).items():
            logprobs.setdefault(name, []).extend(items)
    return replace(
        outputs[-1],
        text="".join(output.text for output in outputs),
        token_ids=[token_id for output in outputs for token_id in output.token_ids],
        logprobs=logprobs or None,
        tool_calls=tuple(calls.values()),
    )
