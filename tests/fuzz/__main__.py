"""`python -m tests.fuzz frames|graphs|records [LIBFUZZER_OPTION ...]`. Requires atheris."""

import sys
import tempfile
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["splitserve"]):
    from tests.fuzz.targets import TARGETS

if len(sys.argv) < 2 or sys.argv[1] not in TARGETS:
    sys.exit(__doc__)
run_target, list_seeds = TARGETS[sys.argv[1]]
corpus_directory = tempfile.mkdtemp(prefix="splitserve-fuzz-")
for index, seed in enumerate(list_seeds()):
    Path(corpus_directory, f"seed-{index}").write_bytes(seed)
atheris.Setup([sys.argv[0], corpus_directory, "-timeout=10", *sys.argv[2:]], run_target)
atheris.Fuzz()
