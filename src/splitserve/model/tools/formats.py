"""How each model family writes tool calls. The parser and the grammar both derive from this."""

import json
from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import regex

FUNCTION_NAME = "[A-Za-z0-9_.-]{1,128}"

_SPACE = r"\s{0,16}"  # Bounded, because the parser holds back text that may start a call.


@dataclass(frozen=True)
class ToolFormat(ABC):
    """An answer's calls are `start`, then each call, joined by `separator`, then `end`.

    Each of the three is a sequence of strings, in which a whitespace string is optional.
    """

    name: str
    start: tuple[str, ...]
    separator: tuple[str, ...]
    end: tuple[str, ...]
    id_length: int = 0  # If set, a call may have an id of this many letters and digits.
    has_single_call_turns: bool = False  # The template refuses a message with several calls.

    @property
    def markers(self) -> tuple[str, ...]:
        """The strings that the parser must see even if they are special tokens."""
        return self.start[:1]

    @cached_property
    def first_header(self) -> regex.Pattern[str]:
        """Matches from `start` to the first call's arguments. Group 1 is the function's name."""
        return self._compile_header(text for text in self.start if not text.isspace())

    @cached_property
    def next_header(self) -> regex.Pattern[str]:
        """Like `first_header`, for later calls. Of `separator`, it requires only a marker."""
        return self._compile_header(text for text in self.separator[-1:] if text in self.markers)

    def format_calls(self, calls: Iterable[tuple[str, object]]) -> str:
        """Return the text of calls, which are pairs of name and arguments."""
        texts = (self._format_call(name, arguments) for name, arguments in calls)
        return "".join((*self.start, "".join(self.separator).join(texts), *self.end))

    def _compile_header(self, prefix: Iterable[str]) -> regex.Pattern[str]:
        patterns = ["", *map(regex.escape, prefix), *self._list_header_patterns(), r"\{"]
        return regex.compile(_SPACE.join(patterns))

    @abstractmethod
    def _list_header_patterns(self) -> list[str]:
        """Return the regular expressions of what precedes the arguments in a call."""

    @abstractmethod
    def _format_call(self, name: str, arguments: object) -> str: ...


@dataclass(frozen=True)
class ObjectFormat(ToolFormat):
    """A call is the JSON object `{"name": NAME, ARGUMENTS_KEY: {...}}`, with any `id` last."""

    arguments_key: str = "arguments"

    def _list_header_patterns(self) -> list[str]:
        # Llama 3 models may copy this member from the tools in their prompt.
        type_member = _SPACE.join(['"type"', ":", '"function"', ",", ""])
        name, key = f'"({FUNCTION_NAME})"', f'"{self.arguments_key}"'
        return [r"\{", f'(?:{type_member})?"name"', ":", name, ",", key, ":"]

    def _format_call(self, name: str, arguments: object) -> str:
        return json.dumps({"name": name, self.arguments_key: arguments}, ensure_ascii=False)


@dataclass(frozen=True)
class MarkerFormat(ToolFormat):
    """A call is `NAME`, optionally `id_marker` and an id, then `arguments_marker` and `{...}`."""

    id_marker: str = "[CALL_ID]"
    arguments_marker: str = "[ARGS]"

    @property
    def markers(self) -> tuple[str, ...]:
        return (*super().markers, self.id_marker, self.arguments_marker)

    def _list_header_patterns(self) -> list[str]:
        call_id = f"{regex.escape(self.id_marker)}{FUNCTION_NAME}"
        return [f"({FUNCTION_NAME})", f"(?:{call_id})?{regex.escape(self.arguments_marker)}"]

    def _format_call(self, name: str, arguments: object) -> str:
        return name + self.arguments_marker + json.dumps(arguments, ensure_ascii=False)


QWEN = ObjectFormat(
    "qwen2.5",
    start=("<tool_call>", "\n"),
    separator=("\n", "</tool_call>", "\n", "<tool_call>", "\n"),
    end=("\n", "</tool_call>"),
)
SMOLLM = ObjectFormat("smollm2", ("<tool_call>", "["), (",", " "), ("]", "</tool_call>"))
MISTRAL = ObjectFormat("mistral", ("[TOOL_CALLS]", " ", "["), (",", " "), ("]",), id_length=9)
MISTRAL_ARGS = MarkerFormat("mistral-args", ("[TOOL_CALLS]",), ("[TOOL_CALLS]",), (), id_length=9)
LLAMA = ObjectFormat(
    "llama3", (), (";", " "), (), has_single_call_turns=True, arguments_key="parameters"
)

# Sessions store these names.
TOOL_FORMATS = {
    tool_format.name: tool_format for tool_format in (QWEN, SMOLLM, MISTRAL, MISTRAL_ARGS, LLAMA)
}
FALLBACK_FORMAT = SMOLLM  # For a template without tools.
