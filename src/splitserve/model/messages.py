"""The messages of a chat request, and the form in which a chat template receives them."""

from typing import ClassVar, Generic, Literal, TypeVar

from splitserve.model.request_fields import PartialObject, RequestObject, create_error

Message = dict[str, str]  # An element of a template's `messages`.


class TextPart(PartialObject):
    TYPE_VALUES: ClassVar[tuple[str, ...]] = ("text",)
    DESCRIPTION = 'an object with type "text"'

    text: str


Part = TypeVar("Part", bound=TextPart)


class BaseMessage(RequestObject, Generic[Part]):
    TYPE_VALUES = (None, "message")
    DESCRIPTION = "a message: an object with role and content"

    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part]

    @classmethod
    def check_unknown_field(cls, path: str, value: object) -> None:
        if value:  # Clients send back a previous response's message with its empty optional fields.
            raise create_error(path, "is not supported", "unsupported_parameter")

    def format_for_template(self) -> Message:
        content = self.content
        if isinstance(content, list):
            content = "\n".join(part.text for part in content)
        return {"role": "system" if self.role == "developer" else self.role, "content": content}


class ChatMessage(BaseMessage[TextPart]):
    name: str | None = None

    def format_for_template(self) -> Message:
        message = super().format_for_template()
        return message if self.name is None else message | {"name": self.name}
