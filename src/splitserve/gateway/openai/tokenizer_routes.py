"""`/tokenize` and `/detokenize`, in vLLM's format. They need no coordinator."""

import asyncio

from fastapi import APIRouter, Request, Response

from splitserve.gateway.errors import Json, JsonResponse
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
        result = await asyncio.to_thread(self._encode_body, await self._read_body(request))
        context_length = (self._pool.last_active or self._tokenizer).context_length
        return JsonResponse(result | {"max_model_len": context_length})

    async def detokenize_ids(self, request: Request) -> Response:
        body = await self._read_body(request)
        fields.check_fields(body, "tokens", set())
        fields.check_token_ids("tokens", body["tokens"], self._tokenizer.vocab_size)
        text = await asyncio.to_thread(self._tokenizer.decode_tokens, body["tokens"])
        return JsonResponse({"prompt": text})

    async def _read_body(self, request: Request) -> Json:
        body = parse_body(await request.body())
        check_model(body.get("model", self._tokenizer.name), self._tokenizer)
        return body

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
            token_texts = [tokenizer.decode_tokens([token_id]) for token_id in token_ids]
        return {"count": len(token_ids), "tokens": token_ids, "token_strs": token_texts}
