"""`/tokenize` and `/detokenize`, in vLLM's format. They need no coordinator."""

from collections.abc import Callable
from typing import Any

from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from splitserve.gateway.errors import Json, JsonResponse
from splitserve.gateway.http.routing import create_route
from splitserve.gateway.limits.request_scope import get_request_scope
from splitserve.gateway.openai.requests import check_model, parse_body
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.model.request import ChatRequest, GenerationRequest, check_token_ids
from splitserve.model.request_fields import RequestBody, parse_object
from splitserve.model.tokenizer import Tokenizer


class _TokenizerRequest(RequestBody):
    # A client may reuse the body of a completion to count its tokens.
    IGNORED_FIELDS = RequestBody.IGNORED_FIELDS | set(GenerationRequest.__struct_fields__)


class _DetokenizeRequest(_TokenizerRequest):
    tokens: list[Any]


class _TokenizePromptRequest(_TokenizerRequest):
    prompt: str
    add_special_tokens: bool = True
    return_token_strs: bool = False


class _TokenizeChatRequest(ChatRequest, kw_only=True):
    # The chat template adds the special tokens.
    NEUTRAL_VALUES = RequestBody.NEUTRAL_VALUES | {"add_special_tokens": (False,)}

    return_token_strs: bool = False


class TokenizerRoutes:
    def __init__(self, pool: CoordinatorPool, tokenizer: Tokenizer) -> None:
        self._pool = pool
        self._tokenizer = tokenizer

    def list_routes(self) -> list[Route]:
        return [
            create_route("POST", "/tokenize", self.tokenize_text),
            create_route("POST", "/detokenize", self.detokenize_ids),
        ]

    async def tokenize_text(self, request: Request) -> Response:
        limits = {"max_model_len": (self._pool.last_active or self._tokenizer).context_length}
        return await self._convert_body(request, lambda body: self._encode_body(body) | limits)

    async def detokenize_ids(self, request: Request) -> Response:
        return await self._convert_body(request, self._decode_body)

    async def _convert_body(self, request: Request, convert: Callable[[Json], Json]) -> Response:
        request_scope = get_request_scope(request)

        def build_response() -> Response:
            body = parse_body(request_scope.body)
            check_model(body.get("model", self._tokenizer.name), self._tokenizer)
            return JsonResponse(convert(body))

        return await request_scope.run_in_thread(build_response)

    def _decode_body(self, body: Json) -> Json:
        token_ids = parse_object(body, _DetokenizeRequest).tokens
        check_token_ids("tokens", token_ids, self._tokenizer.vocab_size)
        return {"prompt": self._tokenizer.decode_tokens(token_ids)}

    def _encode_body(self, body: Json) -> Json:
        tokenizer = self._tokenizer
        request: _TokenizeChatRequest | _TokenizePromptRequest
        if "messages" in body:
            request = parse_object(body, _TokenizeChatRequest)
            [token_ids] = request.encode_prompts(tokenizer)
        else:
            request = parse_object(body, _TokenizePromptRequest)
            token_ids = tokenizer.encode_text(
                request.prompt, add_special_tokens=request.add_special_tokens
            )
        token_texts = None
        if request.return_token_strs:
            texts = {token_id: tokenizer.decode_tokens([token_id]) for token_id in set(token_ids)}
            token_texts = [texts[token_id] for token_id in token_ids]
        return {"count": len(token_ids), "tokens": token_ids, "token_strs": token_texts}
