"""The routes of OpenAI's Responses API. A response is a chat session with another encoding."""

from functools import partial

from fastapi import APIRouter, Request, Response

from splitserve.gateway.errors import ApiError, JsonResponse
from splitserve.gateway.limits.request_scope import get_request_scope
from splitserve.gateway.limits.work_queue import get_work_queue
from splitserve.gateway.openai import requests
from splitserve.gateway.openai.conversation import restore_messages
from splitserve.gateway.openai.response_encoder import ResponseEncoder
from splitserve.gateway.openai.response_requests import HistoryReference, parse_response_request
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.gateway.sessions.event_stream import EventStream
from splitserve.gateway.sessions.ids import (
    create_not_found_error,
    format_response_id,
    parse_response_id,
)
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.gateway.sessions.operations import Choice, SessionClient
from splitserve.gateway.sessions.reader import SessionReader
from splitserve.model.messages import Message
from splitserve.model.request_fields import parse_object
from splitserve.model.tokenizer import Tokenizer
from splitserve.protocol.session import SessionRequest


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
        is_streamed, session = await self._parse_request(request)
        [choice] = await self._sessions.open_choices(request, session)
        metadata = choice.reader.metadata.response
        assert metadata is not None
        if metadata.background:
            self._sessions.run_in_background(request, choice.reader.snapshot)
        encoder = await self._create_encoder(choice.reader, metadata)
        if is_streamed:
            return self._create_stream(request, choice, encoder)
        if metadata.background:
            return JsonResponse(encoder.build_response(await choice.reader.read_text()))
        [text] = await self._sessions.collect_texts(request, [choice])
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
            self._sessions.run_in_background(request, reader.snapshot)
        return await self._describe_response(reader)

    async def cancel_response(self, request: Request, response_id: str) -> Response:
        session_id = parse_response_id(response_id)
        # A request that gets a 404 must have no effect.
        _get_stored_metadata(await self._sessions.fetch_session(request, session_id))
        reader = await self._sessions.cancel_session(request, session_id)
        return await self._describe_response(reader)

    async def delete_response(self, request: Request, response_id: str) -> Response:
        await self._sessions.delete_sessions(request, [parse_response_id(response_id)])
        return JsonResponse({"id": response_id, "object": "response.deleted", "deleted": True})

    async def _parse_request(self, request: Request) -> tuple[bool, SessionRequest]:
        """Return `stream` and the session. The body is decoded twice, so that it waits as bytes."""
        request_scope, tokenizer = get_request_scope(request), self._tokenizer

        def parse_previous_id() -> str | None:
            body = requests.parse_body(request_scope.body)
            requests.check_model(body.get("model", tokenizer.name), tokenizer)
            return parse_object(body, HistoryReference).previous_response_id

        def parse_session() -> tuple[bool, SessionRequest]:
            body = requests.parse_body(request_scope.body)
            generation, metadata = parse_response_request(body, history, tokenizer, context_length)
            options = parse_object(body, requests.DeliveryOptions)
            return options.stream, requests.build_session_request(
                request, body, options, generation, tokenizer.name, chat=True, response=metadata
            )

        previous_id = await get_work_queue(request).run_call(parse_previous_id)
        context_length = await self._pool.get_context_length()
        history = [] if previous_id is None else await self._fetch_history(request, previous_id)
        history_size = sum(len(message["content"]) for message in history)
        result = await request_scope.run_in_thread(parse_session, history_size)
        request_scope.release_body()
        return result

    async def _resume_stream(
        self, request: Request, session_id: str, starting_after: str | None
    ) -> Response:
        [choice] = await self._sessions.resume_choices(request, [session_id])
        metadata = _get_stored_metadata(choice.reader)
        encoder = await self._create_encoder(choice.reader, metadata)
        if starting_after is not None:
            await encoder.skip_events(requests.parse_position("starting_after", starting_after))
        if metadata.background:
            self._sessions.run_in_background(request, choice.reader.snapshot)
        return self._create_stream(request, choice, encoder)

    async def _fetch_history(self, request: Request, response_id: str) -> list[Message]:
        """Return a response's messages and answer. As at OpenAI, its instructions are omitted."""
        field = "previous_response_id"
        try:
            session_id = parse_response_id(response_id)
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
        messages = await self._restore_messages(reader, metadata)
        answer = {"role": "assistant", "content": await reader.read_text() + reader.flush_text()}
        return [*messages[int(metadata.has_instructions) :], answer]

    async def _restore_messages(
        self, reader: SessionReader, metadata: ResponseMetadata
    ) -> list[Message]:
        restore = partial(restore_messages, reader.snapshot.request, metadata, self._tokenizer)
        return await reader.work_queue.run_call(restore)

    async def _describe_response(self, reader: SessionReader) -> Response:
        encoder = await self._create_encoder(reader, _get_stored_metadata(reader))
        return JsonResponse(encoder.build_response(await reader.read_text()))

    def _create_stream(
        self, request: Request, choice: Choice, encoder: ResponseEncoder
    ) -> Response:
        delete_sessions = partial(self._sessions.delete_delivered_sessions, request, [choice])
        return EventStream(request, [choice], encoder, delete_sessions)

    async def _create_encoder(
        self, reader: SessionReader, metadata: ResponseMetadata
    ) -> ResponseEncoder:
        instructions = None
        if metadata.has_instructions:
            instructions = (await self._restore_messages(reader, metadata))[0]["content"]
        return ResponseEncoder(reader, metadata, instructions)


def _get_stored_metadata(reader: SessionReader) -> ResponseMetadata:
    """Raise a 404 for a completion's session, and for a response created with `store` false."""
    if (metadata := reader.metadata.response) is None or not metadata.store:
        raise create_not_found_error(format_response_id(reader.snapshot.request.session_id))
    return metadata
