"""Clients that continue a session on another gateway when theirs fails."""

from splitserve.client.asynchronous import AsyncClient
from splitserve.client.blocking import Client
from splitserve.client.responses import GatewayError, Output

__all__ = ["AsyncClient", "Client", "GatewayError", "Output"]
