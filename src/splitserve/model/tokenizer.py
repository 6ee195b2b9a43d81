"""Conversion between text and token ids. It needs no weights on the machine."""

import codecs
import json
import re
from collections.abc import Iterable, Sequence
from typing import Any

import tokenizers

from splitserve.errors import UserError
from splitserve.model import synthetic, vocabulary
from splitserve.model.chat_template import ChatTemplate, ChatTemplateError
from splitserve.model.config import ModelConfig, parse_config
from splitserve.model.digest_cache import hash_value
from splitserve.model.files import ModelFiles
from splitserve.model.gguf import config as gguf_config
from splitserve.model.gguf.header import GgufFile
from splitserve.model.gguf.vocabulary import Vocabulary

# Valid text has no lone surrogate, so a message cannot contain this delimiter.
_ESCAPE = "\ud800"
_ESCAPED_TEXT = re.compile(f"{_ESCAPE}([0-9a-fA-F]+){_ESCAPE}")


class TextDecoder:
    """Decodes one stream of tokens. The text ends before the first stop string."""

    def __init__(self, token_bytes: Sequence[bytes], stop: Sequence[str]) -> None:
        self._token_bytes = token_bytes
        self._stop = stop
        self._utf8_decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
        self._pending_text = ""
        self.stopped = False

    def push_token(self, token_id: int) -> str:
        """Return new text, except an incomplete character or a possible start of a stop string."""
        text = self._utf8_decoder.decode(self._token_bytes[token_id])
        return self._filter_text(text) if self._stop else text

    def flush_text(self) -> str:
        """Return the remaining text after the last token. An incomplete character is U+FFFD."""
        text = self._filter_text(self._utf8_decoder.decode(b"", final=True)) + self._pending_text
        self._pending_text = ""
        return text

    def _filter_text(self, new_text: str) -> str:
        if self.stopped:
            return ""
        text, self._pending_text = self._pending_text + new_text, ""
        if indices := [index for stop in self._stop if (index := text.find(stop)) >= 0]:
            self.stopped = True
            return text[: min(indices)]
        for index in range(len(text)):
            suffix = text[index:]
            if any(stop.startswith(suffix) for stop in self._stop):
                self._pending_text = suffix
                return text[:index]
        return text


class Tokenizer:
    """Immutable and thread-safe."""

    def __init__(
        self,
        name: str,
        config: ModelConfig,
        definition: dict[str, Any],
        chat_template: ChatTemplate | None,
        eos_tokens: Iterable[int | str],
    ) -> None:
        """`definition` is the contents of `tokenizer.json`; `eos_tokens` has ids or spellings."""
        self.name = name
        self.vocab_size = config.vocab_size
        self.context_length = config.context_length
        self._chat_template = chat_template
        try:
            source = json.dumps(definition | {"padding": None, "truncation": None})
            self._encoder = tokenizers.Tokenizer.from_str(source).compile()
        except ValueError as error:
            raise UserError(f"the tokenizer of model {name!r} is invalid: {error}") from None
        self.eos_token_ids = tuple(sorted({self._get_eos_token_id(token) for token in eos_tokens}))
        # Lets a gateway, which has no weights, check that it matches the coordinator's model.
        self.fingerprint = hash_value((config.get_identity(), source, self.eos_token_ids))[:32]
        self._special_ids = {
            token.content: token_id
            for token_id, token in self._encoder.added_tokens.items()
            if token.special or token_id in self.eos_token_ids
        }
        alternatives = "|".join(map(re.escape, sorted(self._special_ids, key=len, reverse=True)))
        self._special_pattern = re.compile(f"({alternatives or '(?!)'})")

        # Special tokens have no text, and neither have the ids that only pad the embedding matrix.
        decode_piece = vocabulary.select_piece_decoder(definition.get("decoder"))
        skipped_ids = {*self._special_ids.values(), *self.eos_token_ids}
        self._token_bytes = [b""] * self.vocab_size
        for piece, token_id in self._encoder.get_vocab().items():
            if token_id < self.vocab_size and token_id not in skipped_ids:
                self._token_bytes[token_id] = decode_piece(piece)
        self._spellings = self._token_bytes.copy()
        for spelling, token_id in self._special_ids.items():
            if token_id < self.vocab_size:
                self._spellings[token_id] = spelling.encode()

    def encode_text(self, text: str, *, add_special_tokens: bool = True) -> list[int]:
        """Encode a raw prompt, which may spell special tokens. `add_special_tokens` adds BOS."""
        return self._encoder.encode(text, add_special_tokens=add_special_tokens).ids

    def encode_chat(self, messages: list[dict[str, str]]) -> list[int]:
        """Return the prompt for the assistant's next turn, or raise `ChatTemplateError`.

        Only the template can produce special tokens: their spellings in `messages` stay text.
        """
        if self._chat_template is None:
            raise ChatTemplateError(f"model {self.name!r} has no chat template")
        text = self._chat_template.render_messages(
            [
                {key: self._escape_special_tokens(value) for key, value in message.items()}
                for message in messages
            ]
        )
        if _ESCAPE not in text:
            # One call preserves the tokenizer's rules for spaces next to special tokens.
            return self._encoder.encode(text, add_special_tokens=False).ids

        token_ids = []
        for part in self._special_pattern.split(text):
            if part in self._special_ids:
                token_ids.append(self._special_ids[part])
            elif part:
                literal = _ESCAPED_TEXT.sub(lambda match: bytes.fromhex(match[1]).decode(), part)
                token_ids += self._encoder.encode(
                    literal, add_special_tokens=False, encode_special_tokens=True
                ).ids
        return token_ids

    def decode_tokens(self, token_ids: Iterable[int]) -> str:
        """Decode a whole prompt. Unlike in an answer, special tokens are spelled out."""
        data = bytearray()
        for token_id in token_ids:  # `bytes.join` would hold the GIL, and so stall every stream.
            data += self._spellings[token_id]
        return data.decode(errors="replace")

    def get_spelling(self, token_id: int) -> bytes:
        return self._spellings[token_id]

    def get_text_bytes(self, token_id: int) -> bytes:
        """Return what the token adds to an answer: nothing if it is a special token."""
        return self._token_bytes[token_id]

    def create_decoder(self, stop: Sequence[str] = ()) -> TextDecoder:
        return TextDecoder(self._token_bytes, stop)

    def _escape_special_tokens(self, text: str) -> str:
        return self._special_pattern.sub(
            lambda match: f"{_ESCAPE}{match[0].encode().hex()}{_ESCAPE}", text
        )

    def _get_eos_token_id(self, token: int | str) -> int:
        token_id = self._encoder.token_to_id(token) if isinstance(token, str) else token
        if not isinstance(token_id, int) or not 0 <= token_id < self.vocab_size:
            raise UserError(f"eos_token {token!r} is not in the vocabulary of model {self.name!r}")
        return token_id


def load_tokenizer(spec: str) -> Tokenizer:
    """Load the tokenizer of `synthetic:NAME`, a directory, a GGUF file or a Hugging Face id."""
    if spec.startswith(synthetic.SPEC_PREFIX):
        config = synthetic.get_profile(spec).config
        return Tokenizer(
            spec,
            config,
            vocabulary.build_synthetic_vocabulary(config.vocab_size),
            ChatTemplate(vocabulary.SYNTHETIC_CHAT_TEMPLATE, {}),
            [vocabulary.SYNTHETIC_EOS_TOKEN],
        )

    files = ModelFiles(spec)
    return _load_from_gguf(files) if files.gguf_filenames else _load_from_checkpoint(files)


def _load_from_gguf(files: ModelFiles) -> Tokenizer:
    file = GgufFile(files.require_file(files.gguf_filenames[0]))
    config = gguf_config.parse_config(file)
    tokens = Vocabulary(file)
    source = file.get_value("tokenizer.chat_template", str, "")
    template = ChatTemplate(source, tokens.named_tokens) if source else None
    return Tokenizer(files.name, config, tokens.build_definition(), template, tokens.stop_tokens)


def _load_from_checkpoint(files: ModelFiles) -> Tokenizer:
    model_settings = files.read_config()
    config = parse_config(model_settings)
    tokenizer_settings = files.read_json("tokenizer_config.json", required=False)
    generation_settings = files.read_json("generation_config.json", required=False)
    named_tokens = _get_named_tokens(tokenizer_settings)

    # Instruction-tuned models often list their end-of-turn token in only one of the three files.
    eos_tokens: list[int | str] = []
    for value in (
        model_settings.get("eos_token_id"),
        generation_settings.get("eos_token_id"),
        named_tokens.get("eos_token"),
    ):
        if value is not None:
            eos_tokens += value if isinstance(value, list) else [value]

    source = _find_template_source(files, tokenizer_settings)
    template = ChatTemplate(source, named_tokens) if source else None
    return Tokenizer(files.name, config, files.read_json("tokenizer.json"), template, eos_tokens)


def _get_named_tokens(tokenizer_settings: dict[str, Any]) -> dict[str, str]:
    named_tokens = {}
    for name in ("bos_token", "eos_token", "pad_token", "unk_token"):
        match tokenizer_settings.get(name):
            case str(token) | {"content": str(token)}:
                named_tokens[name] = token
    return named_tokens


def _find_template_source(files: ModelFiles, tokenizer_settings: dict[str, Any]) -> str | None:
    if files.find_file("chat_template.jinja"):
        return files.read_text("chat_template.jinja")
    templates = tokenizer_settings.get("chat_template")
    if isinstance(templates, list):
        for entry in templates:
            match entry:
                case {"name": "default", "template": str(source)}:
                    return source
    return templates if isinstance(templates, str) else None
