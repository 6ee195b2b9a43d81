"""Conversion between text and token ids. It needs no weights on the machine."""

import codecs
import json
import logging
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from splitserve.errors import UserError
from splitserve.model import synthetic, vocabulary
from splitserve.model.chat_template import ChatTemplate, ChatTemplateError
from splitserve.model.config import ModelConfig, parse_config
from splitserve.model.digest_cache import hash_value
from splitserve.model.files import ModelFiles
from splitserve.model.gguf import config as gguf_config
from splitserve.model.gguf.header import GgufFile
from splitserve.model.gguf.vocabulary import Vocabulary
from splitserve.model.text_encoder import TextEncoder
from splitserve.model.tokenizer_files import TokenizerFiles
from splitserve.tensor.grammar import encode_vocabulary

logger = logging.getLogger(__name__)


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
        eos_tokens: Collection[int | str],
    ) -> None:
        """`definition` is the contents of `tokenizer.json`; `eos_tokens` has ids or spellings."""
        self.name = name
        self.vocab_size = config.vocab_size
        self.context_length = config.context_length
        self._chat_template = chat_template
        try:
            self._encoder = TextEncoder(definition, eos_tokens)
        except ValueError as error:
            raise UserError(f"the tokenizer of model {name!r} is invalid: {error}") from None
        piece_ids = self._encoder.get_vocabulary()
        eos_token_ids = {self._get_eos_token_id(token, piece_ids) for token in eos_tokens}
        self.eos_token_ids = tuple(sorted(eos_token_ids))
        self.special_ids = self._encoder.special_ids
        # Lets a gateway, which has no weights, check that it matches the coordinator's model.
        source = json.dumps(definition | {"padding": None, "truncation": None})
        self.fingerprint = hash_value((config.get_identity(), source, self.eos_token_ids))[:32]

        # Special tokens have no text, and neither have the ids that only pad the embedding matrix.
        decode_piece = vocabulary.select_piece_decoder(definition.get("decoder"))
        skipped_ids = {*self.special_ids.values(), *self.eos_token_ids}
        self._token_bytes = [b""] * self.vocab_size
        for piece, token_id in piece_ids.items():
            if token_id < self.vocab_size and token_id not in skipped_ids:
                self._token_bytes[token_id] = decode_piece(piece)
        self._spellings = self._token_bytes.copy()
        for spelling, token_id in self.special_ids.items():
            if token_id < self.vocab_size:
                self._spellings[token_id] = spelling.encode()
        # A grammar ends with an EOS token.
        self.encoded_vocabulary = (
            encode_vocabulary(self._token_bytes, self.eos_token_ids) if self.eos_token_ids else b""
        )

    def encode_text(self, text: str, *, add_special_tokens: bool = True) -> list[int]:
        """Encode a raw prompt, which may spell special tokens. `add_special_tokens` adds BOS."""
        return self._encoder.encode_text(text, add_special_tokens=add_special_tokens)

    def encode_chat(self, messages: list[dict[str, str]]) -> list[int]:
        """Return the prompt for the assistant's next turn, or raise `ChatTemplateError`.

        Only the template can produce special tokens: their spellings in `messages` stay text.
        """
        if self._chat_template is None:
            raise ChatTemplateError(f"model {self.name!r} has no chat template")
        text = self._chat_template.render_messages(self._escape_strings(messages))
        return self._encoder.encode_rendered_chat(text)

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

    def _escape_strings(self, value: object) -> Any:
        match value:
            case str():
                return self._encoder.escape_special_tokens(value)
            case list():
                return list(map(self._escape_strings, value))
            case dict():
                return {key: self._escape_strings(element) for key, element in value.items()}
        return value

    def _get_eos_token_id(self, token: int | str, piece_ids: dict[str, int]) -> int:
        token_id = piece_ids.get(token) if isinstance(token, str) else token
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
    source: Vocabulary | TokenizerFiles
    if files.gguf_filenames:
        file = GgufFile(files.require_file(files.gguf_filenames[0]))
        config, source = gguf_config.parse_config(file), Vocabulary(file)
    else:
        config, source = parse_config(files.read_config()), TokenizerFiles(files)
    template = _load_template(files.name, source.template_source, source.named_tokens)
    return Tokenizer(files.name, config, source.build_definition(), template, source.stop_tokens)


def _load_template(
    model_name: str, source: str, named_tokens: dict[str, str]
) -> ChatTemplate | None:
    if not source:
        return None
    template = ChatTemplate(source, named_tokens)
    try:
        template.check_rendering()
    except ChatTemplateError as error:  # Completions and stored sessions need no template.
        logger.error("Model %r cannot serve chats: %s", model_name, error)
    return template
