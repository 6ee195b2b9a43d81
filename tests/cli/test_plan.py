from pathlib import Path

import pytest
from typer.testing import CliRunner

from splitserve.cli.main import app
from splitserve.errors import UserError

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
LLAMA_70B = (f"--model={DEPLOY_DIRECTORY}/llama-3-70b.json", "--workers=12", "--memory=16GiB")


def run_plan(*arguments):
    result = CliRunner().invoke(app, ["plan", *arguments], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return " ".join(result.output.split())


@pytest.mark.parametrize(
    ("weights", "session_count"), [("--weight-size=40GB", 21), ("--quantization=q4_k", 21)]
)
def test_llama_70b_has_a_kv_shortfall(weights, session_count):
    output = run_plan(*LLAMA_70B, weights, "--sessions=200")
    for expected in (
        "4,096 B of KV",
        f"{session_count} fit",
        "KV shortfall",
        "--groups 10 (120 workers)",
    ):
        assert expected in output


@pytest.mark.parametrize("remedy", [["--memory=102GB"], ["--groups=10", "--workers=120"]])
def test_suggested_remedy_removes_the_shortfall(remedy):
    assert "shortfall" not in run_plan(*LLAMA_70B, "--weight-size=40GB", "--sessions=200", *remedy)


def test_example_cluster_holds_200_sessions():
    config = f"--config={DEPLOY_DIRECTORY}/cluster.toml"
    output = run_plan(config, "--sessions=200", "--link-speed=40 Mbps")
    assert "218 fit" in output
    assert "13.8 Mbit/s" in output  # 2,000 tokens/s of 640 B of activations and 224 B of KV.


@pytest.mark.parametrize(
    ("argument", "message"),
    [
        ("--quantization=F16", "too little for layers"),
        ("--quantization=Q4_K_M", "--weight-size"),
        ("--shards=7", "--workers gives 12 workers"),
        ("--memory=1GB, 2GB", "--memory has 2 sizes"),
        ("--link-speed=1GB", "must be a bit rate"),
    ],
)
def test_invalid_plan_is_refused(argument, message):
    with pytest.raises(UserError, match=message):
        run_plan(*LLAMA_70B, argument)
