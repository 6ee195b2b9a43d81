"""Regenerate `fixtures/` with Hugging Face transformers, in float32.

In a separate environment with `torch` and `transformers`, from the repository's root:

    python -m tests.model.generate_fixtures
"""

import json
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

from tests.model import checkpoints

CONVERSATIONS = [
    [{"role": "user", "content": "What is the capital of France?"}],
    [
        {"role": "system", "content": "Answer in one sentence."},
        {"role": "user", "content": "  Résumé of §1983:\n\n\t判例 ⚖️ 😀 isn't 12,345.67?  "},
        {"role": "assistant", "content": "\nNo."},
        {"role": "user", "content": ""},
    ],
    [
        {
            "role": "user",
            "content": "Summarize this lease. "
            + " ".join(f"Clause {n}: the tenant pays {n * 37} dollars." for n in range(1, 25)),
        }
    ],
]
GREEDY_TOKEN_COUNT = 16
VOCABULARY_STRIDE = 48  # Keeps the real model's logits small enough to commit.


def load_model(spec):
    model, report = transformers.AutoModelForCausalLM.from_pretrained(
        spec, dtype=torch.float32, attn_implementation="eager", output_loading_info=True
    )
    assert not any(report.values()), report
    return model


def compute_logits(model, token_ids):
    return model(torch.tensor([token_ids])).logits[0, checkpoints.LOGIT_POSITIONS].numpy()


@torch.no_grad()
def main():
    logits = {}
    for name, arguments in checkpoints.VARIANTS.items():
        with tempfile.TemporaryDirectory() as directory:
            model = load_model(checkpoints.write_checkpoint(Path(directory), **arguments))
            logits[name] = compute_logits(model, checkpoints.PROMPT)

    model = load_model(checkpoints.REAL_MODEL)
    tokenizer = transformers.AutoTokenizer.from_pretrained(checkpoints.REAL_MODEL)
    lines = []
    for messages in CONVERSATIONS:
        prompt = tokenizer.apply_chat_template(messages, add_generation_prompt=True)["input_ids"]
        inputs = torch.tensor([prompt])
        token_ids = model.generate(
            inputs,
            attention_mask=torch.ones_like(inputs),
            do_sample=False,
            max_new_tokens=GREEDY_TOKEN_COUNT,
        )[0, len(prompt) :].tolist()
        text = tokenizer.decode(token_ids, skip_special_tokens=True)
        completion = {"token_ids": token_ids, "text": text}
        request = {"messages": messages, "temperature": 0, "max_tokens": GREEDY_TOKEN_COUNT}
        lines.append(json.dumps({"request": request, "prompt": prompt, "completion": completion}))
    logits["real"] = compute_logits(model, prompt)[:, ::VOCABULARY_STRIDE]

    np.savez(checkpoints.FIXTURE_DIRECTORY / "logits.npz", **logits)
    (checkpoints.FIXTURE_DIRECTORY / "chats.jsonl").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
