"""The messages of a chat request, and the form in which a chat template receives them."""

from typing import Any, ClassVar, Generic, Literal, TypeVar

import msgspec

from splitserve.model.request_fields import PartialObject, RequestObject, create_error, parse_object

Message = dict[str, Any]  # In the form of OpenAI's chat API, with a string as `content`.


class TextPart(PartialObject):
    TYPE_VALUES: ClassVar[tuple[str, ...]] = ("text",)
    DESCRIPTION = 'an object with type "text"'

    text: str


Role = TypeVar("Role", bound=str)
Part = TypeVar("Part", bound=TextPart)


def join_parts(content: str | list[Part]) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)


class BaseMessage(RequestObject, Generic[Role, Part]):
    TYPE_VALUES = (None, "message")
    DESCRIPTION = "a message: an object with role and content"

    role: Role
    content: str | list[Part]

    @classmethod
    def check_unknown_field(cls, path: str, value: object) -> None:
        if value:  # Clients send back a previous response's message with its empty optional fields.
            raise create_error(path, "is not supported", "unsupported_parameter")

    def format_for_template(self) -> Message:
        role = "system" if self.role == "developer" else self.role
        return {"role": role, "content": join_parts(self.content)}


class FunctionCall(PartialObject):
    name: str
    arguments: str = ""

    def format_for_template(self, call_id: str) -> Message:
        function = {"name": self.name, "arguments": self.arguments}
        return {"id": call_id, "type": "function", "function": function}


class _ToolCall(PartialObject):
    TYPE_VALUES = (None, "function")
    DESCRIPTION = 'an object with type "function"'

    id: str
    function: FunctionCall


class ChatMessage(
    BaseMessage[Literal["system", "developer", "user", "assistant", "tool"], TextPart]
):
    name: str | None = None

    def format_for_template(self) -> Message:
        message = super().format_for_template()
        return message if self.name is None else message | {"name": self.name}


class _AssistantMessage(ChatMessage):
    # The openai SDK and LiteLLM add these to a response's message.
    IGNORED_FIELDS = frozenset({"parsed", "provider_specific_fields"})

    content: str | list[TextPart] = ""
    reasoning_content: str = ""
    tool_calls: list[_ToolCall] = msgspec.field(default_factory=list)

    def format_for_template(self) -> Message:
        calls = [call.function.format_for_template(call.id) for call in self.tool_calls]
        fields = {"reasoning_content": self.reasoning_content, "tool_calls": calls}
        present_fields = {name: value for name, value in fields.items() if value}
        return super().format_for_template() | present_fields


class _ToolMessage(ChatMessage, kw_only=True):
    tool_call_id: str

    def format_for_template(self) -> Message:
        return super().format_for_template() | {"tool_call_id": self.tool_call_id}


def parse_message(document: object, path: str) -> Message:
    """Validate an element of `messages`, or raise `RequestError`."""
    message_type: type[ChatMessage] = ChatMessage
    match document:
        case {"role": "assistant"}:
            message_type = _AssistantMessage
        case {"role": "tool"}:
            message_type = _ToolMessage
    return parse_object(document, message_type, path).format_for_template()
