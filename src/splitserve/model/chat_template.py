"""Chat templates. A template is code from a downloaded file, so it runs in Jinja's sandbox."""

import json
from collections.abc import Mapping, Sequence
from functools import partial
from typing import NoReturn

import jinja2
from jinja2.sandbox import ImmutableSandboxedEnvironment

from splitserve.errors import UserError


class ChatTemplateError(Exception):
    """The model has no chat template, or its template refused the messages."""


class ChatTemplate:
    """Renders as Hugging Face transformers does, except that `strftime_now` is undefined.

    Llama 3's templates then use a fixed date, so a prompt does not depend on a machine's clock.
    """

    def __init__(self, source: str, named_tokens: Mapping[str, str]) -> None:
        """`named_tokens` has the template variables such as `bos_token`."""
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
        )
        environment.filters["tojson"] = partial(json.dumps, ensure_ascii=False)
        variables = {
            **named_tokens,
            "add_generation_prompt": True,
            "documents": None,
            "tools": None,
            "raise_exception": _raise_template_error,
        }
        try:
            self._template = environment.from_string(source, variables)
        except jinja2.TemplateSyntaxError as error:
            raise UserError(f"chat_template is invalid at line {error.lineno}: {error}") from None

    def render_messages(self, messages: Sequence[Mapping[str, str]]) -> str:
        try:
            return self._template.render(messages=messages)
        except (jinja2.TemplateError, ArithmeticError, LookupError, TypeError) as error:
            raise ChatTemplateError(f"the model's chat template failed: {error}") from None


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
