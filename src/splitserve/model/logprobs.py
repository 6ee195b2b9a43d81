"""OpenAI's two formats of `logprobs`, shared by the gateway and the reference."""

from collections.abc import Sequence
from typing import Any

from splitserve.model.tokenizer import Tokenizer
from splitserve.tensor.sampling import TokenLogprobs, decode_logprobs

Logprobs = dict[str, list[Any]]  # Each list has one item per token.


class LogprobFormatter:
    """Formats ascending ranges of one answer, whose `token_ids` and `data` may grow."""

    def __init__(
        self, tokenizer: Tokenizer, token_ids: Sequence[int], data: bytearray, *, chat: bool
    ) -> None:
        self._tokenizer = tokenizer
        self._token_ids = token_ids
        self._data = data
        self._chat = chat
        self._decoder = tokenizer.create_decoder()
        self._text_offsets = [0]  # Of each token in the answer's text, in characters.

    def format_range(self, start: int, end: int) -> Logprobs:
        rows = [(self._token_ids[index], self._decode_token(index)) for index in range(start, end)]
        if self._chat:
            return {"content": [self._build_chat_token(*row) for row in rows]}
        offsets = self._text_offsets
        for token_id in self._token_ids[len(offsets) - 1 : end]:
            offsets.append(offsets[-1] + len(self._decoder.push_token(token_id)))
        return {
            "tokens": [self._spell_token(token_id) for token_id, _ in rows],
            "token_logprobs": [logprobs.logprob for _, logprobs in rows],
            "top_logprobs": [self._map_alternatives(*row) for row in rows],
            "text_offset": offsets[start:end],
        }

    def _decode_token(self, index: int) -> TokenLogprobs:
        size = len(self._data) // len(self._token_ids)
        return decode_logprobs(bytes(self._data[index * size : (index + 1) * size]))

    def _spell_token(self, token_id: int) -> str:
        # Unlike U+FFFD, escapes keep the tokens that are parts of characters distinct.
        return self._tokenizer.get_spelling(token_id).decode(errors="backslashreplace")

    def _build_chat_entry(self, token_id: int, logprob: float) -> dict[str, Any]:
        token_bytes = list(self._tokenizer.get_text_bytes(token_id)) or None
        return {"token": self._spell_token(token_id), "logprob": logprob, "bytes": token_bytes}

    def _build_chat_token(self, token_id: int, logprobs: TokenLogprobs) -> dict[str, Any]:
        alternatives = [self._build_chat_entry(*pair) for pair in logprobs.alternatives]
        return self._build_chat_entry(token_id, logprobs.logprob) | {"top_logprobs": alternatives}

    def _map_alternatives(self, token_id: int, logprobs: TokenLogprobs) -> dict[str, float]:
        """The sampled token is always included. Of equal spellings, the more probable one stays."""
        alternatives: dict[str, float] = {}
        for alternative_id, logprob in (*logprobs.alternatives, (token_id, logprobs.logprob)):
            alternatives.setdefault(self._spell_token(alternative_id), logprob)
        return alternatives
