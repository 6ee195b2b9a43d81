"""`splitserve gateway`."""

from pathlib import Path
from typing import Annotated

import typer

from splitserve.cli import options
from splitserve.errors import UserError


def run_gateway(
    model: options.ModelOption,
    coordinator: Annotated[
        str, typer.Option(metavar="HOST:PORT,...", help="Every coordinator, standbys included.")
    ],
    name: Annotated[str | None, typer.Option(help="Default: HOSTNAME:PORT.")] = None,
    host: Annotated[
        str, typer.Option(help="Address to listen on. Non-loopback needs an API key.")
    ] = "127.0.0.1",
    port: options.PortOption = 8080,
    credentials: options.CredentialsOption = None,
    api_key: Annotated[
        list[str] | None,
        typer.Option(
            envvar="SPLITSERVE_API_KEYS",
            help="Accepted key; repeat it or separate keys with commas. Each key is a tenant.",
        ),
    ] = None,
    api_key_file: Annotated[
        Path | None, typer.Option(help="File with one accepted key per line.")
    ] = None,
    admin_key: Annotated[
        str | None, typer.Option(envvar="SPLITSERVE_ADMIN_KEY", help="Key for the /admin routes.")
    ] = None,
    ssl_cert_file: Annotated[Path | None, typer.Option(help="PEM certificate for HTTPS.")] = None,
    ssl_key_file: Annotated[Path | None, typer.Option(help="PEM private key for HTTPS.")] = None,
    max_body_size: Annotated[
        str, typer.Option(metavar="SIZE", help="Largest accepted request body.")
    ] = "2MiB",
    alias: options.AliasOption = None,
    chat_template_file: options.ChatTemplateFileOption = None,
) -> None:
    """Serve the OpenAI-compatible HTTP API."""
    # Imported here so that the other commands start without FastAPI.
    from splitserve.gateway.server import Gateway, GatewaySettings
    from splitserve.model.tokenizer import load_tokenizer

    # Empty items are kept and refused: an unset shell variable must not disable authentication.
    api_keys = [key.strip() for value in api_key or [] for key in value.split(",")]
    settings = GatewaySettings(
        name=name,
        host=host,
        port=port,
        coordinators=options.parse_list(coordinator),
        max_body_size=options.parse_size(max_body_size),
        credentials=options.load_credentials(credentials),
        api_keys=api_keys + (_read_keys(api_key_file) if api_key_file else []),
        admin_key=admin_key,
        ssl_cert_file=ssl_cert_file,
        ssl_key_file=ssl_key_file,
    )
    tokenizer = load_tokenizer(model, alias=alias, chat_template_file=chat_template_file)
    options.run_node(Gateway(settings, tokenizer).run())


def _read_keys(path: Path) -> list[str]:
    try:
        lines = [line.strip() for line in path.read_text("utf-8-sig", "replace").splitlines()]
    except OSError as error:
        raise UserError(f"cannot read --api-key-file {path}: {error.strerror}") from None
    keys = [line for line in lines if line and not line.startswith("#")]
    if not keys:
        raise UserError(f"--api-key-file {path} has no keys")
    return keys
