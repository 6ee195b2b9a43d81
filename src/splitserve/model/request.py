"""Completion and chat requests, shared by the gateway and the reference."""

from dataclasses import dataclass
from typing import Annotated, Any, ClassVar

import msgspec
from msgspec import Meta

from splitserve.model.chat_template import ChatTemplateError
from splitserve.model.messages import ChatMessage, Message
from splitserve.model.request_fields import check_text, create_error, parse_object
from splitserve.model.sampling_fields import SamplingFields
from splitserve.model.tokenizer import Tokenizer
from splitserve.tensor.sampling import MAX_TOP_LOGPROBS, SamplingParams

DEFAULT_COMPLETION_TOKENS = 16  # OpenAI's default. A chat may fill the context.
MAX_STOP_COUNT = 16
MAX_STOP_LENGTH = 256
MAX_LOGPROB_BYTES = 2**20  # Per session: a takeover loads them, and a resume sends them at once.

TokenLimit = Annotated[int, Meta(ge=1, le=2**31 - 1)]
ChatMessages = Annotated[list[ChatMessage], Meta(min_length=1)]
_LogprobCount = Annotated[int, Meta(ge=0, le=MAX_TOP_LOGPROBS)]
_LOGPROBS_DESCRIPTION = f"an integer from 0 to {MAX_TOP_LOGPROBS}"
_StopString = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_LENGTH)]
_StopStrings = Annotated[
    tuple[_StopString, ...],
    Meta(max_length=MAX_STOP_COUNT, description=f"a list of up to {MAX_STOP_COUNT} such strings"),
]


@dataclass(frozen=True)
class Generation:
    """Everything in a request that determines the answer."""

    prompt: list[int]
    sampling: SamplingParams
    max_tokens: int
    stop_token_ids: tuple[int, ...]
    stop: tuple[str, ...]


class GenerationRequest(SamplingFields, kw_only=True):
    """The fields of every route that generates tokens."""

    PROMPT_FIELD: ClassVar[str]
    DEFAULT_MAX_TOKENS: ClassVar[int | None] = None

    ignore_eos: bool = False

    def get_stop_strings(self) -> tuple[str, ...]:
        return ()

    def get_token_limit(self) -> tuple[str, int | None]:
        """Return the name and the value of the field that limits the answer's length."""
        raise NotImplementedError

    def build_generation(
        self, prompt: list[Any], tokenizer: Tokenizer, context_length: int
    ) -> Generation:
        """Check the tokenized `prompt`, and the parameters whose limits depend on the model."""
        sampling, stop = self.build_sampling(tokenizer.vocab_size), self.get_stop_strings()
        stop_token_ids = [] if self.ignore_eos else list(tokenizer.eos_token_ids)
        # A special token has no text, so a stop string that spells one must match its id.
        special_ids = tokenizer.special_ids
        stop_token_ids += [special_ids[string] for string in stop if string in special_ids]
        _check_prompt_length(self.PROMPT_FIELD, len(prompt), context_length)
        check_token_ids(self.PROMPT_FIELD, prompt, tokenizer.vocab_size)
        max_tokens = self._select_max_tokens(sampling, len(prompt), context_length)
        return Generation(prompt, sampling, max_tokens, tuple(stop_token_ids), stop)

    def _select_max_tokens(
        self, sampling: SamplingParams, prompt_length: int, context_length: int
    ) -> int:
        field, max_tokens = self.get_token_limit()
        available = context_length - prompt_length
        logprob_limit = (
            MAX_LOGPROB_BYTES // sampling.logprob_bytes if sampling.logprob_bytes else available
        )
        if max_tokens is None:
            return min(self.DEFAULT_MAX_TOKENS or available, available, logprob_limit)
        if max_tokens > available:
            raise create_error(
                field,
                f"is {max_tokens}, but a prompt of {prompt_length} tokens leaves {available} "
                f"within the context length of {context_length}",
                "context_length_exceeded",
            )
        if max_tokens > logprob_limit:
            raise create_error(
                field,
                f"is {max_tokens}, but an answer with the log probabilities of "
                f"{sampling.top_logprobs} alternatives is limited to {logprob_limit} tokens",
            )
        return max_tokens


class _CompletionFields(GenerationRequest, kw_only=True):
    max_tokens: TokenLimit | None = None
    max_completion_tokens: TokenLimit | None = None
    stop: _StopString | _StopStrings = ()

    def get_stop_strings(self) -> tuple[str, ...]:
        strings = (self.stop,) if isinstance(self.stop, str) else self.stop
        for string in strings:
            check_text("stop", string)
        return strings

    def get_token_limit(self) -> tuple[str, int | None]:
        if self.max_completion_tokens is None:
            return "max_tokens", self.max_tokens
        if self.max_tokens not in (None, self.max_completion_tokens):
            raise create_error("max_tokens", "differs from max_completion_tokens; set only one")
        return "max_completion_tokens", self.max_completion_tokens


class CompletionRequest(_CompletionFields, kw_only=True):
    PROMPT_FIELD = "prompt"
    DEFAULT_MAX_TOKENS = DEFAULT_COMPLETION_TOKENS

    prompt: str | Annotated[list[Any], Meta(description="a list of token ids")]
    logprobs: Annotated[_LogprobCount | bool, Meta(description=_LOGPROBS_DESCRIPTION)] = False

    def get_top_logprobs(self) -> int | None:
        if self.logprobs is True:
            raise create_error("logprobs", f"must be {_LOGPROBS_DESCRIPTION}, got True")
        return None if self.logprobs is False else self.logprobs

    def encode_prompt(self, tokenizer: Tokenizer) -> list[Any]:
        match self.prompt:  # Some clients send every prompt as a batch of one.
            case str(text) | [str(text)]:
                check_text("prompt", text)
                return tokenizer.encode_text(text)
            case [list(token_ids)]:
                return token_ids
        return self.prompt


class ChatRequest(_CompletionFields, kw_only=True):
    PROMPT_FIELD = "messages"

    messages: ChatMessages
    logprobs: bool = False
    top_logprobs: _LogprobCount = 0

    def get_top_logprobs(self) -> int | None:
        if self.top_logprobs and not self.logprobs:
            raise create_error("top_logprobs", "requires logprobs to be true")
        return self.top_logprobs if self.logprobs else None

    def encode_prompt(self, tokenizer: Tokenizer) -> list[int]:
        messages = [message.format_for_template() for message in self.messages]
        return encode_messages("messages", messages, tokenizer)


def parse_generation(
    body: dict[str, Any], tokenizer: Tokenizer, *, chat: bool, context_length: int
) -> Generation:
    """Validate and tokenize a request body, or raise `RequestError`."""
    request = parse_object(body, ChatRequest) if chat else parse_object(body, CompletionRequest)
    return request.build_generation(request.encode_prompt(tokenizer), tokenizer, context_length)


def _check_prompt_length(field: str, prompt_length: int, context_length: int) -> None:
    if prompt_length == 0:
        raise create_error(field, "must have at least one token")
    if prompt_length >= context_length:
        raise create_error(
            field,
            f"has {prompt_length} tokens, but the context length of {context_length} "
            "must also hold the answer",
            "context_length_exceeded",
        )


def check_token_ids(field: str, token_ids: object, vocab_size: int) -> None:
    try:
        # One pass in C over thousands of ids.
        msgspec.convert(token_ids, list[Annotated[int, msgspec.Meta(ge=0, lt=vocab_size)]])
    except msgspec.ValidationError as error:
        problem = f"must be one list of token ids from 0 to {vocab_size - 1}: {error}"
        raise create_error(field, problem) from None


def encode_messages(field: str, messages: list[Message], tokenizer: Tokenizer) -> list[int]:
    try:
        return tokenizer.encode_chat(messages)
    except ChatTemplateError as error:
        raise create_error(field, f"cannot be formatted: {error}") from None
