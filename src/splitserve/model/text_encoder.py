"""Encoding of raw prompts and of rendered chats, which differ next to special tokens."""

import json
import re
from collections.abc import Collection
from typing import Any

import tokenizers

from splitserve.model.vocabulary import SENTENCEPIECE_SPACE

# Valid text has no lone surrogate, so a message cannot contain this delimiter.
_ESCAPE = "\ud800"
_ESCAPED_TEXT = re.compile(f"{_ESCAPE}([0-9a-fA-F]+){_ESCAPE}")
_METASPACE = {"type": "Metaspace", "replacement": SENTENCEPIECE_SPACE, "split": False}


class TextEncoder:
    def __init__(self, definition: dict[str, Any], stop_tokens: Collection[int | str]) -> None:
        """`definition` is the contents of `tokenizer.json`. An invalid one raises `ValueError`.

        Added tokens among `stop_tokens`, which has ids or spellings, count as special.
        """
        self._raw_encoder = self._chat_encoder = _compile_encoder(definition)
        self._continuation_encoder = self._raw_encoder  # For a chat's text after a special token.
        match definition:
            case {"normalizer": {"normalizers": [{"type": "Prepend"}, {"type": "Replace"}]}} if (
                not definition.get("pre_tokenizer")
            ):
                # `Prepend` adds SentencePiece's space after each special token, even where the
                # template has written it. `Metaspace` adds only a missing one.
                metaspace = _METASPACE | {"prepend_scheme": "always"}
                stages = {"normalizer": None, "pre_tokenizer": metaspace}
                self._chat_encoder = _compile_encoder(definition | stages)
                self._continuation_encoder = self._chat_encoder
            case {"pre_tokenizer": {"type": "Metaspace", "prepend_scheme": "first"} as metaspace}:
                stages = {"pre_tokenizer": metaspace | {"prepend_scheme": "never"}}
                self._continuation_encoder = _compile_encoder(definition | stages)

        self._added_tokens = self._raw_encoder.added_tokens
        self.special_ids = {
            token.content: token_id
            for token_id, token in self._added_tokens.items()
            if token.special or token_id in stop_tokens or token.content in stop_tokens
        }
        alternatives = "|".join(map(re.escape, sorted(self.special_ids, key=len, reverse=True)))
        self._special_pattern = re.compile(f"({alternatives or '(?!)'})")

    def get_vocabulary(self) -> dict[str, int]:
        return self._raw_encoder.get_vocab()

    def encode_text(self, text: str, *, add_special_tokens: bool) -> list[int]:
        return self._raw_encoder.encode(text, add_special_tokens=add_special_tokens).ids

    def escape_special_tokens(self, text: str) -> str:
        """Mark the spellings of special tokens, so that `encode_rendered_chat` keeps them text."""
        return self._special_pattern.sub(
            lambda match: f"{_ESCAPE}{match[0].encode().hex()}{_ESCAPE}", text
        )

    def encode_rendered_chat(self, text: str) -> list[int]:
        if _ESCAPE not in text:
            return self._chat_encoder.encode(text, add_special_tokens=False).ids

        parts = self._split_at_special_tokens(text)
        token_ids = []
        for index, part in enumerate(parts):
            if index % 2:
                token_ids.append(self.special_ids[part])
            elif part:
                encoder = self._continuation_encoder if index else self._chat_encoder
                literal = _ESCAPED_TEXT.sub(lambda match: bytes.fromhex(match[1]).decode(), part)
                token_ids += encoder.encode(
                    literal, add_special_tokens=False, encode_special_tokens=True
                ).ids
        return token_ids

    def _split_at_special_tokens(self, text: str) -> list[str]:
        """Return text at even indices and special tokens, which can absorb spaces, at odd ones."""
        parts = self._special_pattern.split(text)
        for index in range(1, len(parts), 2):
            token = self._added_tokens[self.special_ids[parts[index]]]
            if token.lstrip:
                parts[index - 1] = parts[index - 1].rstrip()
            if token.rstrip:
                parts[index + 1] = parts[index + 1].lstrip()
        return parts


def _compile_encoder(definition: dict[str, Any]) -> tokenizers.CompiledTokenizer:
    source = json.dumps(definition | {"padding": None, "truncation": None})
    return tokenizers.Tokenizer.from_str(source).compile()
