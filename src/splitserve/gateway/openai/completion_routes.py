"""The routes that create completions, and read, cancel and delete their sessions."""

from collections.abc import Sequence
from functools import partial

from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import Route

from splitserve.gateway.errors import JsonResponse
from splitserve.gateway.http.routing import create_route
from splitserve.gateway.limits.request_scope import get_request_scope
from splitserve.gateway.limits.work_queue import get_work_queue
from splitserve.gateway.openai import requests
from splitserve.gateway.openai.completion_encoder import END_POSITION, CompletionEncoder
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.gateway.sessions.event_stream import EventStream
from splitserve.gateway.sessions.ids import create_not_found_error, parse_completion_id
from splitserve.gateway.sessions.operations import SessionClient
from splitserve.gateway.sessions.reader import SessionReader
from splitserve.model.tokenizer import Tokenizer
from splitserve.protocol.session import SessionRequest


class SessionRoutes:
    def __init__(
        self, pool: CoordinatorPool, tokenizer: Tokenizer, sessions: SessionClient
    ) -> None:
        self._pool = pool
        self._tokenizer = tokenizer
        self._sessions = sessions

    def list_routes(self) -> list[Route]:
        return [
            create_route("POST", "/v1/completions", self.create_completion),
            create_route("POST", "/v1/chat/completions", self.create_chat_completion),
            create_route("GET", "/v1/sessions/{completion_id}", self.get_session),
            create_route("GET", "/v1/sessions/{completion_id}/stream", self.resume_stream),
            create_route("POST", "/v1/sessions/{completion_id}/cancel", self.cancel_session),
            create_route("DELETE", "/v1/sessions/{completion_id}", self.delete_session),
        ]

    async def create_completion(self, request: Request) -> Response:
        return await self._create_sessions(request, chat=False)

    async def create_chat_completion(self, request: Request) -> Response:
        return await self._create_sessions(request, chat=True)

    async def get_session(self, request: Request, completion_id: str) -> Response:
        session_ids = parse_completion_id(completion_id)
        return await _summarize_sessions(await self._fetch_sessions(request, session_ids))

    async def resume_stream(self, request: Request, completion_id: str) -> Response:
        session_ids = parse_completion_id(completion_id)
        field, after = "after", request.query_params.get("after", "0")
        # An EventSource reconnects to its original URL, so the header is the newer value.
        if last_event_id := request.headers.get("Last-Event-ID"):
            field, after = "Last-Event-ID", last_event_id
        positions = _parse_positions(field, after, len(session_ids))

        choices = await self._sessions.resume_choices(request, session_ids)
        for choice, position in zip(choices, positions, strict=True):
            _require_readable(choice.reader, len(choices))
            await choice.reader.skip_tokens(position)
            if choice.reader.position != position and (position or not choice.close_if_finished()):
                expected = f"at most {choice.reader.position} for choice {choice.index}"
                raise requests.create_value_error(field, expected, position or END_POSITION)
        ended_indices = [index for index, position in enumerate(positions) if position is None]
        encoder = CompletionEncoder([choice.reader for choice in choices], ended_indices)
        open_choices = [choice for choice in choices if choice.index not in ended_indices]
        delete_sessions = partial(self._sessions.delete_delivered_sessions, request, choices)
        return EventStream(request, open_choices, encoder, delete_sessions)

    async def cancel_session(self, request: Request, completion_id: str) -> Response:
        session_ids = parse_completion_id(completion_id)
        await self._fetch_sessions(request, session_ids)  # A 404 must have no effect.
        readers = [await self._sessions.cancel_session(request, id_) for id_ in session_ids]
        return await _summarize_sessions(readers)

    async def delete_session(self, request: Request, completion_id: str) -> Response:
        await self._sessions.delete_sessions(request, parse_completion_id(completion_id))
        return JsonResponse({"id": completion_id, "object": "session.deleted", "deleted": True})

    async def _fetch_sessions(
        self, request: Request, session_ids: Sequence[str]
    ) -> list[SessionReader]:
        get_request_scope(request).reserve_requests(len(session_ids) - 1)
        readers = [await self._sessions.fetch_session(request, id_) for id_ in session_ids]
        for reader in readers:
            _require_readable(reader, len(readers))
        return readers

    async def _parse_request(
        self, request: Request, *, chat: bool
    ) -> tuple[bool, list[SessionRequest]]:
        """Return `stream` and a session per prompt. A body waits for its thread as bytes."""
        request_scope = get_request_scope(request)
        parse = partial(
            requests.parse_completion_request,
            request,
            tokenizer=self._tokenizer,
            chat=chat,
            context_length=await self._pool.get_context_length(),
        )

        def parse_token_prompt() -> tuple[bool, list[SessionRequest]] | None:
            match body := requests.parse_body(request_scope.body):
                # Checking ids holds the GIL, so a thread only costs. Checking a schema blocks.
                case {"prompt": [int(), *_]} if "response_format" not in body:
                    return parse(body)
            return None

        result = None if chat else await get_work_queue(request).run_call(parse_token_prompt)
        if result is None:
            result = await request_scope.run_in_thread(
                lambda: parse(requests.parse_body(request_scope.body))
            )
        request_scope.release_body()
        return result

    async def _create_sessions(self, request: Request, *, chat: bool) -> Response:
        is_streamed, sessions = await self._parse_request(request, chat=chat)
        choices = await self._sessions.open_choices(request, sessions)
        encoder = CompletionEncoder([choice.reader for choice in choices])
        delete_sessions = partial(self._sessions.delete_delivered_sessions, request, choices)
        if is_streamed:
            return EventStream(request, choices, encoder, delete_sessions)
        texts = await self._sessions.collect_texts(request, choices)
        if sessions[0].sampling.logprob_bytes:
            return StreamingResponse(
                encoder.encode_completion(texts), media_type="application/json"
            )
        return await get_work_queue(request).run_call(
            lambda: JsonResponse(encoder.build_completion(texts))
        )


def _require_readable(reader: SessionReader, choice_count: int) -> None:
    """With `store` false, raise a 404 for a response, and for a part of a completion's choices.

    The deletion of any one choice therefore makes all of them unreadable.
    """
    metadata = reader.metadata
    if not metadata.is_stored and (metadata.response or metadata.choice_count != choice_count):
        raise create_not_found_error(reader.snapshot.request.session_id)


def _parse_positions(field: str, text: str, choice_count: int) -> list[int | None]:
    """Parse an event id. None stands for a choice whose final chunk the client has."""
    items = ["0"] * choice_count if text == "0" else text.split(",")
    if len(items) != choice_count or set(items) == {END_POSITION}:
        expected = f"an event id with the positions of {choice_count} choice(s)"
        raise requests.create_value_error(field, expected, text)
    return [
        None if item == END_POSITION else requests.parse_position(field, item) for item in items
    ]


async def _summarize_sessions(readers: Sequence[SessionReader]) -> Response:
    for reader in readers:
        await reader.skip_tokens()
    return JsonResponse(CompletionEncoder(readers).build_summary())
