"""The routes of OpenAI's Responses API. A response is a chat session with another encoding."""

import asyncio

from fastapi import APIRouter, Request, Response

from splitserve.gateway.errors import ApiError, JsonResponse
from splitserve.gateway.openai import requests
from splitserve.gateway.openai.conversation import restore_messages
from splitserve.gateway.openai.response_encoder import ResponseEncoder
from splitserve.gateway.openai.response_requests import parse_response_request
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.gateway.sessions.event_stream import EventStream
from splitserve.gateway.sessions.ids import (
    create_not_found_error,
    format_response_id,
    parse_response_id,
)
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.gateway.sessions.operations import Choice, SessionClient, wait_for_texts
from splitserve.gateway.sessions.reader import SessionReader
from splitserve.model.request import Message
from splitserve.model.request_fields import get_flag, require_text
from splitserve.model.tokenizer import Tokenizer


class ResponseRoutes:
    def __init__(
        self, pool: CoordinatorPool, tokenizer: Tokenizer, sessions: SessionClient
    ) -> None:
        self._pool = pool
        self._tokenizer = tokenizer
        self._sessions = sessions

    def add_routes(self, router: APIRouter) -> None:
        router.post("/v1/responses")(self.create_response)
        router.get("/v1/responses/{response_id}")(self.retrieve_response)
        router.post("/v1/responses/{response_id}/cancel")(self.cancel_response)
        router.delete("/v1/responses/{response_id}")(self.delete_response)

    async def create_response(self, request: Request) -> Response:
        tokenizer = self._tokenizer
        body = requests.parse_body(await request.body())
        requests.check_model(body.get("model", tokenizer.name), tokenizer)
        is_streamed = get_flag(body, "stream")
        context_length = await self._pool.get_context_length()
        history = await self._fetch_history(request, body.get("previous_response_id"))
        generation, metadata = await asyncio.to_thread(
            parse_response_request, body, history, tokenizer, context_length
        )
        session = requests.build_session_request(
            request, body, generation, tokenizer.name, chat=True, response=metadata
        )
        [choice] = await self._sessions.open_choices(request, session)
        if metadata.background:
            self._move_to_background(choice)
        encoder = ResponseEncoder(choice.reader, metadata, body.get("instructions") or None)
        if is_streamed:
            return EventStream(request, [choice], encoder)
        if metadata.background:
            return JsonResponse(encoder.build_response(await choice.reader.read_text()))
        [text] = await wait_for_texts([choice])
        return JsonResponse(encoder.build_response(text))

    async def retrieve_response(
        self,
        request: Request,
        response_id: str,
        stream: str = "false",
        starting_after: str | None = None,
    ) -> Response:
        session_id = parse_response_id(response_id)
        if stream == "true":
            return await self._resume_stream(request, session_id, starting_after)
        if stream != "false":
            raise requests.create_value_error("stream", "true or false", stream)
        reader = await self._sessions.fetch_session(request, session_id)
        if _get_stored_metadata(reader).background:  # The gateway that ran it may have died.
            metrics = self._sessions.create_metrics(request)
            self._sessions.run_in_background(reader.snapshot, metrics)
        return JsonResponse(self._restore_encoder(reader).build_response(await reader.read_text()))

    async def cancel_response(self, request: Request, response_id: str) -> Response:
        session_id = parse_response_id(response_id)
        # A request that gets a 404 must have no effect.
        _get_stored_metadata(await self._sessions.fetch_session(request, session_id))
        reader = await self._sessions.cancel_session(request, session_id)
        return JsonResponse(self._restore_encoder(reader).build_response(await reader.read_text()))

    async def delete_response(self, request: Request, response_id: str) -> Response:
        await self._sessions.delete_sessions(request, [parse_response_id(response_id)])
        return JsonResponse({"id": response_id, "object": "response.deleted", "deleted": True})

    async def _resume_stream(
        self, request: Request, session_id: str, starting_after: str | None
    ) -> Response:
        [choice] = await self._sessions.resume_choices(request, [session_id])
        encoder = self._restore_encoder(choice.reader)
        if starting_after is not None:
            await encoder.skip_events(requests.parse_position("starting_after", starting_after))
        if _get_stored_metadata(choice.reader).background:
            self._move_to_background(choice)
        return EventStream(request, [choice], encoder)

    async def _fetch_history(self, request: Request, response_id: object) -> list[Message]:
        """Return a response's messages and answer. As at OpenAI, its instructions are omitted."""
        field = "previous_response_id"
        if response_id is None:
            return []
        try:
            session_id = parse_response_id(require_text(field, response_id))
            reader = await self._sessions.fetch_session(request, session_id)
            metadata = _get_stored_metadata(reader)
        except ApiError as error:
            if error.code != "session_not_found":
                raise
            message = f"{field} is not a stored response: {error.message}"
            raise ApiError(400, "previous_response_not_found", message, field) from None
        if reader.finish_reason is None:
            message = f"{field} {response_id} is in progress; wait for its end or cancel it"
            raise ApiError(400, "invalid_value", message, field)
        messages = restore_messages(reader.snapshot.request, metadata, self._tokenizer)
        answer = {"role": "assistant", "content": await reader.read_text() + reader.flush_text()}
        return [*messages[int(metadata.has_instructions) :], answer]

    def _move_to_background(self, choice: Choice) -> None:
        # Both subscriptions receive each token. Only the one that lasts to the end counts it.
        metrics, choice.subscription.metrics = choice.subscription.metrics, None
        assert metrics is not None
        self._sessions.run_in_background(choice.reader.snapshot, metrics)

    def _restore_encoder(self, reader: SessionReader) -> ResponseEncoder:
        metadata, instructions = _get_stored_metadata(reader), None
        if metadata.has_instructions:
            messages = restore_messages(reader.snapshot.request, metadata, self._tokenizer)
            instructions = messages[0]["content"]
        return ResponseEncoder(reader, metadata, instructions)


def _get_stored_metadata(reader: SessionReader) -> ResponseMetadata:
    """Raise a 404 for a completion's session, and for a response created with `store` false."""
    reader.require_stored()
    if (metadata := reader.metadata.response) is None:
        raise create_not_found_error(format_response_id(reader.snapshot.request.session_id))
    return metadata
