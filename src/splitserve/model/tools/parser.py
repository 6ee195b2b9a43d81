"""Separates the tool calls of an answer from its text, as the answer arrives."""

import re
from dataclasses import dataclass

import msgspec

from splitserve.model.tools.formats import TOOL_FORMATS

# An escape sequence, possibly cut off by the end of the text, a quote or a brace.
_JSON_DELIMITER = re.compile(r'\\.?|["{}]', re.DOTALL)


class ToolSettings(msgspec.Struct, frozen=True):
    """What a session stores, so that every gateway finds the same calls in its answer."""

    format_name: str
    function_names: tuple[str, ...]
    is_parallel: bool  # Otherwise the answer ends with its first call.


@dataclass(slots=True)
class ToolCall:
    name: str
    arguments: str = ""  # JSON text. It grows until `is_complete`.
    is_complete: bool = False


class ToolCallParser:
    """The result depends only on the concatenated input, not on how it is divided."""

    def __init__(self, settings: ToolSettings) -> None:
        self.calls: list[ToolCall] = []
        self._settings = settings
        self._format = TOOL_FORMATS[settings.format_name]
        self._pending_text = ""
        self._has_content = False
        self._brace_depth = 0
        self._is_in_string = False

    @property
    def is_finished(self) -> bool:
        return not self._settings.is_parallel and bool(self.calls) and self.calls[0].is_complete

    def push_text(self, text: str) -> str:
        """Extend `calls`, and return the new text that precedes the first call."""
        self._pending_text += text
        content = "" if self.calls else self._read_content()
        while self.calls and self._read_arguments() and self._read_next_header():
            pass
        return content

    def flush_text(self) -> str:
        """Return the text that was held back as the possible start of a call."""
        text, self._pending_text = self._pending_text, ""
        return "" if self.calls else text

    def _read_content(self) -> str:
        text, header = self._pending_text, self._format.first_header
        start = end = len(text)
        for match in header.finditer(text, partial=True):
            if not self._format.start and (self._has_content or match.start()):
                break  # Without a marker, only the start of the answer can be a call.
            if match.partial:
                start = end = match.start()
                break
            if match[1] in self._settings.function_names:
                self.calls.append(ToolCall(match[1]))
                start, end = match.start(), match.end() - 1
                break
        self._pending_text = text[end:]
        if start > 0:
            self._has_content = True
        return text[:start]

    def _read_arguments(self) -> bool:
        """Return whether the last call is complete."""
        call, text = self.calls[-1], self._pending_text
        if call.is_complete:
            return True
        end = len(text)
        for match in _JSON_DELIMITER.finditer(text):
            if match[0] == "\\":
                end = match.start()
            elif match[0] == '"':
                self._is_in_string = not self._is_in_string
            elif match[0] in "{}" and not self._is_in_string:
                self._brace_depth += 1 if match[0] == "{" else -1
                if self._brace_depth == 0:
                    call.is_complete, end = True, match.end()
                    break
        call.arguments += text[:end]
        self._pending_text = text[end:]
        return call.is_complete

    def _read_next_header(self) -> bool:
        """Skip the text after a call. Return whether another call has started."""
        text, self._pending_text = self._pending_text, ""
        if self.is_finished:
            return False
        for match in self._format.next_header.finditer(text, partial=True):
            if match.partial:
                self._pending_text = match[0]
                break
            if match[1] in self._settings.function_names:
                self.calls.append(ToolCall(match[1]))
                self._pending_text = text[match.end() - 1 :]
                return True
        return False
