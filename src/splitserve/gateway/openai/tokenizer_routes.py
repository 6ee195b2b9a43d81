"""`/tokenize` and `/detokenize`, in vLLM's format. They need no coordinator."""

from collections.abc import Callable

from fastapi import APIRouter, Request, Response

from splitserve.gateway.errors import Json, JsonResponse
from splitserve.gateway.limits.request_scope import get_request_scope
from splitserve.gateway.openai.requests import check_model, parse_body
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.model import request as fields
from splitserve.model.request_fields import get_flag, require_text
from splitserve.model.tokenizer import Tokenizer


class TokenizerRoutes:
    def __init__(self, pool: CoordinatorPool, tokenizer: Tokenizer) -> None:
        self._pool = pool
        self._tokenizer = tokenizer

    def add_routes(self, router: APIRouter) -> None:
        router.post("/tokenize")(self.tokenize_text)
        router.post("/detokenize")(self.detokenize_ids)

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
        fields.check_fields(body, "tokens", set())
        fields.check_token_ids("tokens", body["tokens"], self._tokenizer.vocab_size)
        return {"prompt": self._tokenizer.decode_tokens(body["tokens"])}

    def _encode_body(self, body: Json) -> Json:
        tokenizer = self._tokenizer
        if "messages" in body:
            # The chat template adds the special tokens.
            neutral_values = {"add_special_tokens": (False,)}
            fields.check_fields(body, "messages", {"return_token_strs"}, neutral_values)
            messages = fields.parse_messages(body["messages"])
            token_ids = fields.encode_messages("messages", messages, tokenizer)
        else:
            fields.check_fields(body, "prompt", {"return_token_strs", "add_special_tokens"})
            token_ids = tokenizer.encode_text(
                require_text("prompt", body["prompt"]),
                add_special_tokens=get_flag(body, "add_special_tokens", default=True),
            )
        token_texts = None
        if get_flag(body, "return_token_strs"):
            texts = {token_id: tokenizer.decode_tokens([token_id]) for token_id in set(token_ids)}
            token_texts = [texts[token_id] for token_id in token_ids]
        return {"count": len(token_ids), "tokens": token_ids, "token_strs": token_texts}
