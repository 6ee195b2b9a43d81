"""In-process gateways in front of two fake coordinators, and helpers that read their streams."""

import asyncio
import json

from prometheus_client.parser import text_string_to_metric_families

from splitserve.gateway.server import Gateway, GatewaySettings
from tests.gateway.fake_coordinator import FakeCoordinator, FakeLog
from tests.helpers import TIMEOUT_S

MAX_BODY_SIZE = 100_000
SEED = 5
TOKEN_COUNT = 20
BODY = {"prompt": [1, 2, 3], "max_tokens": TOKEN_COUNT, "seed": SEED, "return_token_ids": True}


def build_headers(key):
    return {"Authorization": f"Bearer {key}"}


async def read_error(response):
    error = (await response.json())["error"]
    assert error["message"] and error["type"]
    assert ("Retry-After" in response.headers) == (response.status in (429, 503))
    return response.status, error["code"]


async def fetch_metrics(harness):
    text = await (await harness.send_request("GET", "/metrics")).text()
    return {
        sample.name.removeprefix("splitserve:"): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


class Stream:
    """Checks the framing and the position of every chunk that it reads."""

    def __init__(self, response, after=0):
        assert response.status == 200
        self.response = response
        self.position = after
        self.chunks = []
        self.token_ids = []
        self.text = ""
        self.finish_reason = None
        self.error = None

    @property
    def session_id(self):
        return self.chunks[0]["id"]

    async def read_chunk(self):
        """Return None after `[DONE]` or an error."""
        event = (await self.response.content.readuntil(b"\n\n")).decode()
        fields = dict(line.split(": ", 1) for line in event.strip().split("\n"))
        if fields["data"] == "[DONE]":
            return None
        chunk = json.loads(fields["data"])
        if "error" in chunk:
            self.error = chunk["error"]
            return None
        self.chunks.append(chunk)
        for choice in chunk["choices"]:
            self.position += len(choice["token_ids"])
            self.token_ids += choice["token_ids"]
            self.text += choice["text"]
            self.finish_reason = choice["finish_reason"]
        assert chunk["position"] == int(fields["id"]) == self.position
        return chunk

    async def read_until(self, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while not predicate(chunk := await self.read_chunk()):
                pass
        return chunk

    async def read_to_position(self, position):
        await self.read_until(lambda chunk: chunk["position"] >= position)

    async def read_to_pause(self):
        return await self.read_until(lambda chunk: chunk.get("status") == "paused")

    async def read_to_end(self):
        await self.read_until(lambda chunk: chunk is None)
        return self


class Harness:
    def __init__(self, tokenizer, http):
        self.tokenizer = tokenizer
        self.http = http
        self.log = FakeLog()
        self.active = FakeCoordinator("coordinator-0", self.log, tokenizer.fingerprint)
        self.standby = FakeCoordinator("coordinator-1", self.log, tokenizer.fingerprint)
        self.active.term = 1
        self.gateways = {}
        self.gateway_tasks = {}

    async def __aenter__(self):
        await self.active.start()
        await self.standby.start()
        self.url = self.start_gateway()
        await self.wait_for_coordinator("coordinator-0")
        return self

    async def __aexit__(self, *exception_info):
        for url in list(self.gateway_tasks):
            await self.stop_gateway(url)
        self.active.close()
        self.standby.close()

    def start_gateway(self, **settings):
        defaults = {
            "host": "127.0.0.1",
            "port": 0,
            "coordinators": [self.active.address, self.standby.address],
            "max_body_size": MAX_BODY_SIZE,
        }
        gateway = Gateway(GatewaySettings(**defaults | settings), self.tokenizer)
        self.gateway_tasks[gateway.url] = asyncio.create_task(gateway.run())
        self.gateways[gateway.url] = gateway
        return gateway.url

    async def stop_gateway(self, url):
        task = self.gateway_tasks.pop(url)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled(), task.exception()

    async def send_request(self, method, path, url=None, **options):
        return await self.http.request(method, (url or self.url) + path, **options)

    async def fetch_json(self, path, method="GET", **options):
        response = await self.send_request(method, path, **options)
        assert response.status == 200, await response.text()
        return await response.json()

    async def post_completion(self, url=None, headers=None, **fields):
        body = BODY | fields
        return await self.send_request("POST", "/v1/completions", url, json=body, headers=headers)

    async def open_stream(self, **options):
        return Stream(await self.post_completion(stream=True, **options))

    async def open_stream_at(self, position, **options):
        """Return a stream that has been read to `position`, where generation waits."""
        self.log.position_limit = position
        stream = await self.open_stream(**options)
        await stream.read_to_position(position)
        return stream

    async def resume_stream(self, session_id, after, url=None):
        path = f"/v1/sessions/{session_id}/stream?after={after}"
        return Stream(await self.send_request("GET", path, url), after)

    def continue_generation(self):
        self.log.position_limit = float("inf")

    def fail_over(self):
        self.active.crash()
        self.standby.term = 2

    async def wait_for_status(self, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while not predicate(status := await self.fetch_json("/status")):
                await asyncio.sleep(0.01)
        return status

    async def wait_for_coordinator(self, name):
        return await self.wait_for_status(lambda status: status["coordinator"] == name)
