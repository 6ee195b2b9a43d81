"""How each model family writes tool calls. The parser and the grammar both derive from this table.

In every format, a call is the JSON object `{"name": NAME, ARGUMENTS_KEY: {...}}`.
"""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import regex

FUNCTION_NAME = "[A-Za-z0-9_.-]{1,128}"

_SPACE = r"\s{0,16}"  # Bounded, because the parser holds back text that may start a call.


@dataclass(frozen=True)
class ToolFormat:
    """Calls are `start`, then the objects joined by `separator`, then `end`.

    Each of the three is a sequence of strings, in which a whitespace string is optional.
    """

    name: str
    start: tuple[str, ...]
    separator: tuple[str, ...]
    end: tuple[str, ...]
    arguments_key: str = "arguments"
    id_length: int = 0  # If set, an object may end with an `id` of this many letters and digits.
    has_single_call_turns: bool = False  # The template refuses a message with several calls.

    @cached_property
    def first_header(self) -> regex.Pattern[str]:
        """Matches from `start` to the first call's arguments. Group 1 is the function's name."""
        markers = [regex.escape(text) for text in self.start if not text.isspace()]
        return regex.compile(_SPACE.join(["", *markers, self.next_header.pattern]))

    @cached_property
    def next_header(self) -> regex.Pattern[str]:
        name, key = f'"({FUNCTION_NAME})"', f'"{self.arguments_key}"'
        return regex.compile(_SPACE.join([r"\{", '"name"', ":", name, ",", key, ":", r"\{"]))

    def format_calls(self, calls: Iterable[tuple[str, object]]) -> str:
        """Return the text of calls, which are pairs of name and arguments."""
        objects = (
            json.dumps({"name": name, self.arguments_key: arguments}, ensure_ascii=False)
            for name, arguments in calls
        )
        return "".join((*self.start, "".join(self.separator).join(objects), *self.end))


QWEN = ToolFormat(
    "qwen2.5",
    start=("<tool_call>", "\n"),
    separator=("\n", "</tool_call>", "\n", "<tool_call>", "\n"),
    end=("\n", "</tool_call>"),
)
SMOLLM = ToolFormat("smollm2", ("<tool_call>", "["), (",", " "), ("]", "</tool_call>"))
MISTRAL = ToolFormat("mistral", ("[TOOL_CALLS]", " ", "["), (",", " "), ("]",), id_length=9)
LLAMA = ToolFormat("llama3", (), (";", " "), (), "parameters", has_single_call_turns=True)

# Sessions store these names.
TOOL_FORMATS = {tool_format.name: tool_format for tool_format in (QWEN, SMOLLM, MISTRAL, LLAMA)}
FALLBACK_FORMAT = SMOLLM  # For a template without tools.
