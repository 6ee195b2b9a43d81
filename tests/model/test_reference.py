import json
import random
import subprocess
import sys

import pytest

from splitserve.model.loader import load_model
from splitserve.model.reference import Reference
from splitserve.tensor.sampling import SamplingParams
from tests.model.pipeline import Pipeline

MODEL = "synthetic:tiny"


@pytest.fixture(scope="module")
def reference():
    return Reference(MODEL)


def run_command(*lines):
    command = [sys.executable, "-m", "splitserve", "reference", "--model", MODEL]
    return subprocess.run(command, input="\n".join(lines), capture_output=True, text=True)


def test_prefix_reuse_changes_no_token(reference):
    rng = random.Random(3)
    pipeline = Pipeline(load_model(MODEL), block_count=4)
    history = []
    # Extensions, an exact prefix, a divergence at a block boundary, and no shared prefix.
    for shared_count, new_count in [(0, 513), (521, 0), (529, 9), (400, 0), (256, 257), (0, 1)]:
        prompt = history[:shared_count] + rng.choices(range(4096), k=new_count)
        body = {"prompt": prompt, "max_tokens": 8, "seed": 4, "ignore_eos": True}
        token_ids = reference.complete_request(body)["token_ids"]
        assert token_ids == pipeline.generate_tokens(prompt, 8, SamplingParams(seed=4))
        history = prompt + token_ids


def test_generation_can_fill_the_context(reference):
    body = {"prompt": [5] * 8190, "seed": 1, "ignore_eos": True}
    assert len(reference.complete_request(body)["token_ids"]) == 2


def test_stop_string_ends_the_generation(reference):
    body = {"prompt": "Hello", "max_tokens": 40, "seed": 1}
    full = reference.complete_request(body)
    stopped = reference.complete_request(body | {"stop": full["text"][22:31]})
    assert stopped["text"] == full["text"][:22]
    assert stopped["token_ids"] == full["token_ids"][: len(stopped["token_ids"])]
    assert len(stopped["token_ids"]) < 40


def test_eos_token_is_the_last_token_unless_ignored(reference, tokenizer):
    (eos_token_id,) = tokenizer.eos_token_ids
    for seed in range(200):
        body = {"prompt": "Hello", "max_tokens": 200, "seed": seed, "temperature": 2}
        token_ids = reference.complete_request(body | {"ignore_eos": True})["token_ids"]
        if eos_token_id in token_ids[:-1]:
            break
    expected = token_ids[: token_ids.index(eos_token_id) + 1]
    assert reference.complete_request(body)["token_ids"] == expected


def test_command_answers_each_line_until_a_bad_one(reference):
    bodies = [
        {"prompt": "Hello", "seed": 1},
        {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 5, "temperature": 0},
    ]
    result = run_command(*map(json.dumps, bodies), "", '{"prompt": "a", "top_p": 7}')
    expected = [reference.complete_request(body) for body in bodies]
    assert [json.loads(line) for line in result.stdout.splitlines()] == expected
    assert result.returncode == 1
    assert result.stderr.startswith("error: line 4 of standard input: top_p must be")


@pytest.mark.parametrize("line", ["{", "[1]"])
def test_command_rejects_a_line_that_is_not_a_json_object(line):
    assert run_command(line).stderr.startswith("error: line 1 of standard input")
