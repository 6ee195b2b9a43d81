"""Writes the grammar of an answer that is JSON or tool calls, in llguidance's Lark syntax."""

import json
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from splitserve.model.tools.fields import Function, ToolSelection
from splitserve.model.tools.formats import MarkerFormat, ObjectFormat, ToolFormat

Schema = dict[str, Any]

# With free whitespace, a model can emit it until `max_tokens`. These replace a client's options.
_JSON_OPTIONS = {"whitespace_flexible": False, "item_separator": ", ?", "key_separator": ": ?"}
_COMBINING_KEYWORDS = {"$ref", "allOf", "anyOf", "oneOf"}


def build_grammar(
    schema: Schema | None,
    tools: ToolSelection,
    tool_format: ToolFormat,
    special_ids: Mapping[str, int],
) -> str:
    """Allow calls of `tools.allowed` and, unless one is required, text that matches `schema`."""
    answers: list[str] = []  # Each may start with a space, as a SentencePiece model's does.
    rules: list[str] = []
    if tools.allowed:
        answers.append('" "? calls')
        rules += _list_call_rules(tools, tool_format, special_ids)
    if schema is not None and not tools.is_required:
        answers.append('" "? document')
        rules.append(f"document: {_format_schema(schema)}")
    elif not tools.is_required:
        answers.append("text")
        rules += _list_text_rules(tool_format, special_ids)
    return "\n".join([f"start: {' | '.join(answers)}", *rules])


def _list_call_rules(
    tools: ToolSelection, tool_format: ToolFormat, special_ids: Mapping[str, int]
) -> Iterator[str]:
    marker, start, separator, end = (
        _format_sequence(strings, special_ids)
        for strings in (
            tool_format.start[:1],
            tool_format.start[1:],
            tool_format.separator,
            tool_format.end,
        )
    )
    more_calls = f"({separator} call)*" if tools.is_parallel else ""
    rule_names = [f"function_{index}" for index in range(len(tools.allowed))]
    yield f"calls: {marker} after_marker"
    yield f"after_marker: {start} call {more_calls} {end}"
    yield f"call: {' | '.join(rule_names)}"
    for rule_name, function in zip(rule_names, tools.allowed, strict=True):
        yield f"{rule_name}: {_format_call(function, tool_format, special_ids)}"


def _format_call(
    function: Function, tool_format: ToolFormat, special_ids: Mapping[str, int]
) -> str:
    name, arguments = json.dumps(function.name), _format_schema(_get_arguments_schema(function))
    id_pattern = f"[0-9A-Za-z]{{{tool_format.id_length}}}"
    if isinstance(tool_format, MarkerFormat):
        id_marker = _format_sequence([tool_format.id_marker], special_ids)
        arguments_marker = _format_sequence([tool_format.arguments_marker], special_ids)
        return f"{name} ({id_marker} /{id_pattern}/)? {arguments_marker} {arguments}"
    assert isinstance(tool_format, ObjectFormat)
    # One lexeme per JSON token, because the lexer cannot back out of a longer one into JSON.
    header = ("{", '"name"', ": ", name, ", ", f'"{tool_format.arguments_key}"', ": ")
    call_id = f'/, "id": "{id_pattern}"/?' if tool_format.id_length else ""
    return f'{" ".join(map(json.dumps, header))} {arguments} {call_id} "}}"'


def _list_text_rules(tool_format: ToolFormat, special_ids: Mapping[str, int]) -> list[str]:
    """Allow any text, but only valid calls after the format's marker."""
    if not tool_format.start:
        return [r"text: /\s*[^\s{](?s:.*)/"]
    marker = tool_format.start[0]
    if marker in special_ids:
        return ["text: /(?s:.+)/ calls?"]
    return [
        "text: /(?s:.+)/ | before_calls after_marker",
        f"before_calls[lazy]: /(?s:.*)/ {json.dumps(marker)}",
    ]


def _format_sequence(strings: Iterable[str], special_ids: Mapping[str, int]) -> str:
    def format_string(text: str) -> str:
        if text in special_ids:
            return f"<[{special_ids[text]}]>"
        return json.dumps(text) + ("?" if text.isspace() else "")

    return " ".join(map(format_string, strings))


def _get_arguments_schema(function: Function) -> Schema:
    schema = (function.parameters or {"properties": {}}) | {"type": "object"}
    if "properties" in schema and _COMBINING_KEYWORDS.isdisjoint(schema):
        schema.setdefault("additionalProperties", False)  # An unknown argument breaks the call.
    return schema


def _format_schema(schema: Schema) -> str:
    document = schema | {"x-guidance": _JSON_OPTIONS}
    return f"%json {json.dumps(document, separators=(',', ':'))}"
