"""A multi-part GGUF model, downloaded from a mock Hub on the loopback interface."""

import hashlib
import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from splitserve.model.loader import load_model
from tests.model.checkpoints import write_checkpoint
from tests.model.gguf_files import convert_checkpoint, write_gguf

COMMIT = "c" * 40
LOAD_SCRIPT = (
    "import sys; from splitserve.model.loader import load_model;"
    "print(load_model(sys.argv[1]).fingerprint)"
)


class HubHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.request_paths.append(self.path)
        files = self.server.files
        if "/revision/" in self.path:
            body = json.dumps({"id": "owner/name", "sha": COMMIT}).encode()
        elif "/tree/" in self.path:
            entries = [
                {"type": "file", "path": name, "size": len(data), "oid": hash_data(data)}
                for name, data in files.items()
            ]
            body = json.dumps(entries).encode()
        elif (body := files.get(self.path.partition(f"/resolve/{COMMIT}/")[2])) is None:
            self.send_error(404)
            return
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", hash_data(body))
        self.send_header("X-Repo-Commit", COMMIT)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    def do_HEAD(self):
        self.do_GET()


def hash_data(data):
    return hashlib.sha1(b"blob %d\0%b" % (len(data), data)).hexdigest()


@pytest.fixture
def hub():
    with ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.files, server.request_paths = {}, []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def run_loader(hub, tmp_path):
    environment = os.environ | {
        "HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}",
        "HF_HUB_CACHE": str(tmp_path / "hub"),
        "HF_HUB_DISABLE_IMPLICIT_TOKEN": "1",
        "HF_HUB_DISABLE_TELEMETRY": "1",
        "no_proxy": "127.0.0.1",
    }

    def run_script(spec, **variables):
        command = [sys.executable, "-c", LOAD_SCRIPT, spec]
        return subprocess.run(command, env=environment | variables, capture_output=True, text=True)

    return run_script


def test_only_the_named_model_is_downloaded_and_only_once(hub, tmp_path, run_loader):
    contents = convert_checkpoint(write_checkpoint(tmp_path))
    local_spec = write_gguf(tmp_path / "model.gguf", *contents, split_max_tensors=20)
    hub.files = {f"F32/{path.name}": path.read_bytes() for path in tmp_path.glob("*.gguf")}
    hub.files["other.gguf"] = b"GGUF"
    assert "F32/model-00002-of-00002.gguf, other.gguf" in run_loader("owner/name").stderr
    assert "has no file typo.gguf" in run_loader("owner/name/typo.gguf").stderr

    spec = "owner/name/F32/model-00001-of-00002.gguf@main"
    cold_start = run_loader(spec)
    assert cold_start.stdout.strip() == load_model(local_spec).fingerprint, cold_start.stderr
    assert not any("other.gguf" in path for path in hub.request_paths)
    hub.request_paths.clear()
    assert run_loader(spec).stdout == cold_start.stdout
    assert hub.request_paths == []


@pytest.fixture
def foreign_snapshot(tmp_path):
    """A cached commit without the list of its files, as tools other than the Hub's client write."""
    repository = tmp_path / "hub" / "models--owner--name"
    for name in ("refs", "snapshots"):
        (repository / name).mkdir(parents=True)
    (repository / "refs" / "main").write_text(COMMIT)
    return Path(write_checkpoint(repository / "snapshots" / COMMIT))


@pytest.mark.parametrize("spec", ["owner/name", f"owner/name@{COMMIT}"])
def test_cache_of_another_tool_loads_offline(hub, run_loader, foreign_snapshot, spec):
    result = run_loader(spec, HF_HUB_OFFLINE="1")
    assert result.stdout.strip() == load_model(str(foreign_snapshot)).fingerprint, result.stderr
    assert hub.request_paths == []


def test_incomplete_cache_of_another_tool_is_completed_online(hub, run_loader, foreign_snapshot):
    expected = load_model(str(foreign_snapshot)).fingerprint
    hub.files = {path.name: path.read_bytes() for path in foreign_snapshot.iterdir()}
    (foreign_snapshot / "model.safetensors").unlink()
    assert "has no model.safetensors" in run_loader("owner/name", HF_HUB_OFFLINE="1").stderr
    assert run_loader("owner/name").stdout.strip() == expected
