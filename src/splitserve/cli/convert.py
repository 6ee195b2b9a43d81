"""`splitserve convert`."""

from pathlib import Path
from typing import Annotated, Literal

import typer


def run_convert(
    checkpoint: Annotated[
        str, typer.Argument(help="A safetensors checkpoint: a directory or a Hugging Face id.")
    ],
    output_path: Annotated[Path, typer.Argument(help="The GGUF file to create.")],
    matrix_type: Annotated[
        Literal["F32", "F16", "BF16", "Q8_0", "Q5_1", "Q5_0", "Q4_1", "Q4_0"],
        typer.Option("--type", help="The type of the matrices."),
    ] = "Q8_0",
) -> None:
    """Write a safetensors checkpoint as a GGUF file."""
    from splitserve.model.gguf.converter import convert_model

    convert_model(checkpoint, output_path, matrix_type)
    print(f"Wrote {output_path} ({output_path.stat().st_size / 1e6:.0f} MB)")
