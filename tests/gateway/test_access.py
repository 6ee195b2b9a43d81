"""Keys, tenants, TLS, limits and invalid requests."""

import asyncio
import itertools
import json
import random
import ssl

import pytest

from splitserve.client import AsyncClient
from splitserve.errors import UserError
from splitserve.gateway.server import GatewaySettings
from splitserve.rpc.tls import create_credentials
from tests.gateway.fake_coordinator import FakeCoordinator
from tests.gateway.harness import BODY, MAX_BODY_SIZE, build_headers, read_error


async def test_every_route_except_health_needs_a_key(harness):
    url = harness.start_gateway(api_keys=["alpha"])
    assert (await harness.post_completion(url, build_headers("alpha"))).status == 200
    for headers in ({}, build_headers("beta"), build_headers("é"), {"Authorization": "alpha"}):
        for path in ("/v1/models", "/v1/completions", "/status", "/metrics", "/admin/workers"):
            response = await harness.send_request("GET", path, url, headers=headers)
            assert await read_error(response) == (401, "invalid_api_key")
    assert await harness.fetch_json("/health", url=url) == {"state": "healthy"}


async def test_tenants_share_no_session(harness):
    url = harness.start_gateway(api_keys=["alpha", "beta"])
    for key in ("alpha", "beta"):
        await harness.post_completion(url, build_headers(key) | {"Idempotency-Key": "same"})
    first, second = (session.request for session in harness.log.sessions.values())
    assert first.tenant != second.tenant and "alpha" not in first.tenant
    path = f"/v1/sessions/{first.session_id}"
    for method, suffix in [("GET", ""), ("GET", "/stream"), ("POST", "/cancel"), ("DELETE", "")]:
        for key, expected_status in (("beta", 404), ("alpha", 200)):
            headers = build_headers(key)
            response = await harness.send_request(method, path + suffix, url, headers=headers)
            assert response.status == expected_status


@pytest.mark.parametrize(
    ("settings", "key", "expected_status"),
    [
        ({}, "any", 200),
        ({"api_keys": ["alpha"]}, "alpha", 403),
        ({"admin_key": "admin"}, "any", 403),
        ({"api_keys": ["alpha"], "admin_key": "admin"}, "alpha", 403),
        ({"api_keys": ["alpha"], "admin_key": "admin"}, "admin", 200),
    ],
)
async def test_admin_routes_need_the_admin_key(harness, settings, key, expected_status):
    url, path = harness.start_gateway(**settings), "/admin/workers/worker-0/drain"
    response = await harness.send_request("POST", path, url, headers=build_headers(key))
    assert response.status == expected_status


async def test_gateway_without_keys_refuses_other_web_origins(harness):
    response = await harness.post_completion(headers={"Origin": "https://site.invalid"})
    assert await read_error(response) == (403, "origin_not_allowed")
    assert (await harness.post_completion(headers={"Origin": harness.url})).status == 200


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"host": "0.0.0.0"}, "--api-key is required"),
        ({"coordinators": ["coordinator.invalid:1"]}, "--credentials is required"),
        ({"coordinators": []}, "--coordinator"),
        ({"api_keys": [""]}, "non-empty"),
        ({"admin_key": ""}, "non-empty"),
        ({"ssl_key_file": "key.pem"}, "together"),
    ],
)
def test_unsafe_settings_are_refused_before_any_socket_is_opened(settings, message):
    defaults = {"host": "127.0.0.1", "port": 0, "coordinators": ["127.0.0.1:1"], "max_body_size": 1}
    with pytest.raises(UserError, match=message):
        GatewaySettings(**defaults | settings)


async def test_busy_port_and_missing_certificate_are_reported(harness, tmp_path):
    with pytest.raises(UserError, match="cannot listen"):
        harness.start_gateway(port=int(harness.url.rpartition(":")[2]))
    with pytest.raises(UserError, match="--ssl-cert-file"):
        harness.start_gateway(ssl_cert_file=tmp_path / "a", ssl_key_file=tmp_path / "b")


async def test_https_in_front_of_mutual_tls(harness, tmp_path):
    credentials = create_credentials(tmp_path / "credentials")
    coordinator = FakeCoordinator("secure", harness.log, harness.tokenizer.fingerprint)
    coordinator.term = 1
    await coordinator.start(credentials)
    url = harness.start_gateway(
        coordinators=[coordinator.address],
        credentials=credentials,
        ssl_cert_file=credentials.certificate_file,
        ssl_key_file=credentials.key_file,
    )
    assert url.startswith("https://")
    context = ssl.create_default_context(cafile=credentials.ca_file)
    async with AsyncClient(url, ssl_context=context) as client:
        assert (await client.complete_prompt("hello", max_tokens=3)).position == 3
        outputs = [output async for output in client.stream_completion("hello", max_tokens=3)]
        assert outputs[-1].position == 3
    await harness.stop_gateway(url)
    coordinator.close()


@pytest.mark.parametrize(
    "partial_request",
    [
        b"Content-Length: 1000000000\r\n\r\n",
        b"Transfer-Encoding: chunked\r\n\r\n" + b"3e8\r\n%b\r\n" % bytes(1000) * 101,
    ],
    ids=["declared", "chunked"],
)
async def test_oversized_body_is_refused_before_it_ends(harness, partial_request):
    reader, writer = await asyncio.open_connection("127.0.0.1", harness.url.rpartition(":")[2])
    writer.write(b"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\n" + partial_request)
    assert b" 413 " in await reader.readline()
    writer.close()
    response = await harness.post_completion(prompt="x" * MAX_BODY_SIZE)
    assert await read_error(response) == (413, "body_too_large")


async def test_invalid_fields_are_named(harness):
    for fields, expected_status, field in [
        ({"model": "other"}, 404, "model"),
        ({"model": 1}, 400, "model"),
        ({"stream": "yes"}, 400, "stream"),
        ({"stream_options": []}, 400, "stream_options"),
        ({"stream_options": {"include_usage": 1}}, 400, "stream_options.include_usage"),
        ({"return_token_ids": 1}, 400, "return_token_ids"),
        ({"prompt": None}, 400, "prompt"),
        ({"prompt": [2**70]}, 400, "prompt"),
        ({"prompt": [1] * 9000}, 400, "prompt"),
        ({"max_tokens": 0}, 400, "max_tokens"),
        ({"headers": {"Idempotency-Key": "k" * 256}}, 400, "Idempotency-Key"),
    ]:
        response = await harness.post_completion(**fields)
        error = (await response.json())["error"]
        assert (response.status, error["param"]) == (expected_status, field)
        assert field in error["message"]
    assert not harness.active.received


async def test_malformed_requests_get_openai_errors(harness):
    deep_nesting = b'{"prompt":' + b"[" * 40_000 + b"]" * 40_000 + b"}"
    for content in (
        b"",
        b"{",
        b"[]",
        b'{"a":"\xff"}',
        b'{"a":"\\ud800"}',
        b'{"a":NaN}',
        deep_nesting,
    ):
        response = await harness.send_request("POST", "/v1/completions", data=content)
        assert await read_error(response) == (400, "invalid_json")
    for method, path, body, expected in [
        ("GET", "/unknown", None, (404, "route_not_found")),
        ("GET", "/v1/completions", None, (405, "method_not_allowed")),
        ("POST", "/admin/workers/a/restart", None, (400, "invalid_value")),
        ("POST", "/admin/workers/a/add", {"address": "no-port"}, (400, "invalid_value")),
    ]:
        assert await read_error(await harness.send_request(method, path, json=body)) == expected


async def test_no_field_value_causes_a_server_error(harness):
    rng = random.Random(0)
    fields = [*BODY, "messages", "model", "stop", "stream", "stream_options", "top_p", "metadata"]
    values = [None, True, -1, 2, 2**64 - 1, 10**40, 1e308, "", "é", [], [[]], [1, "a"], {}, [{}]]
    # The depths span the recursion limit, at which a value decodes but does not encode.
    encoded_values = [*map(json.dumps, values)]
    nested_values = [("metadata", "[" * depth + "]" * depth) for depth in range(900, 1000)]
    random_values = [(rng.choice(fields), rng.choice(encoded_values)) for _ in range(300)]
    for index, (field, value) in enumerate(nested_values + random_values):
        path, prompt = rng.choice(
            [
                ("/v1/completions", '"prompt":"a"'),
                ("/v1/chat/completions", '"messages":[{"role":"user","content":"a"}]'),
            ]
        )
        content = f'{{{prompt},"max_completion_tokens":2,"{field}":{value}}}'
        headers = {"Idempotency-Key": str(index)}
        response = await harness.send_request("POST", path, data=content, headers=headers)
        assert response.status < 500, content
        await response.read()


async def test_no_field_value_causes_a_server_error_in_other_routes(harness):
    values = [None, True, -1, 10**40, 1e308, "", "é", [], [[]], [1, "a"], {}, [{}], [{"type": []}]]
    response_fields = ["instructions", "previous_response_id", "metadata", "background", "text"]
    for path, body, optional_fields in [
        ("/v1/responses", {"input": "a", "max_output_tokens": 2}, response_fields),
        ("/tokenize", {"prompt": "a"}, ["messages", "add_special_tokens", "return_token_strs"]),
        ("/detokenize", {"tokens": [1]}, ["model"]),
    ]:
        harness.log.scripted_ids = list(harness.tokenizer.eos_token_ids)
        for field, value in itertools.product([*body, *optional_fields], values):
            response = await harness.send_request("POST", path, json=body | {field: value})
            assert response.status < 500, (path, field, value)
            await response.read()


async def test_body_with_too_many_arrays_is_refused(harness):
    url = harness.start_gateway(max_body_size=2**21)
    response = await harness.post_completion(url, prompt=[[]] * 100_000)
    assert await read_error(response) == (413, "body_too_large")
