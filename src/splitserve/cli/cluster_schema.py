"""The msgspec type of each key in the cluster file.

The types come from the signatures of the role commands, so that each flag is declared once.
"""

import importlib
import inspect
from types import NoneType, UnionType
from typing import Annotated, Any, get_args

import msgspec


class Setting(msgspec.Struct, frozen=True):
    value_type: Any
    bounds: msgspec.Meta
    default: object
    is_size: bool

    def convert_value(self, value: object) -> Any:
        """Raises `msgspec.ValidationError`. As in a flag, text may spell a number or a list."""
        if self.value_type is bool:
            return msgspec.convert(value, bool)
        items = msgspec.convert(
            value if isinstance(value, list) else [value], list[str | int | float]
        )
        if not (text := ",".join(map(str, items)).strip()):
            raise msgspec.ValidationError("the value is empty")
        return msgspec.convert(
            [text] if self.value_type == list[str] else text,
            Annotated[self.value_type, self.bounds],
            strict=False,
            dec_hook=lambda custom_type, value: custom_type(value),
        )


def load_schema(role: str) -> dict[str, Setting]:
    """Return the settings of `role` by flag name, without the leading dashes."""
    command = getattr(importlib.import_module(f"splitserve.cli.{role}"), f"run_{role}")
    schema = {}
    for name, parameter in inspect.signature(command).parameters.items():
        value_type, option = get_args(parameter.annotation)
        if isinstance(value_type, UnionType):  # TOML has no null.
            (value_type,) = set(get_args(value_type)) - {NoneType}
        # Inside `Annotated`, the first argument of `typer.Option` is the flag's name.
        flag = option.default if isinstance(option.default, str) else name.replace("_", "-")
        bounds = msgspec.Meta(ge=option.min, le=option.max)
        setting = Setting(value_type, bounds, parameter.default, option.metavar == "SIZE")
        schema[flag.removeprefix("--")] = setting
    return schema
