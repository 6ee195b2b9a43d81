"""Refuses a grammar that a worker could not compile quickly and safely.

The trial runs in a child process: a schema of 60 kB can overflow the stack of the native compiler,
and one of 50 bytes can occupy it for a second. See journal/constrained-decoding.md.
"""

import functools
import re
import signal
import subprocess
import sys
from dataclasses import dataclass, field

from blake3 import blake3

from splitserve.model.grammars import trial
from splitserve.tensor.grammar import MAX_GRAMMAR_BYTES, GrammarError

_LOCATION = re.compile(r"^at \d+\(\d+\): ")  # In the grammar, which the client has never seen.
_SIGNAL_PROBLEMS: dict[int, str] = {
    signal.SIGVTALRM: f"compiling it takes more than {trial.CPU_LIMIT_S} s",
    signal.SIGSEGV: "its objects or references are nested too deeply",
}


@dataclass(unsafe_hash=True)
class _CacheKey:
    digest: bytes
    grammar: bytes = field(compare=False)


def check_grammar(grammar: str) -> None:
    """Raise `GrammarError`. It blocks, unless the same grammar has passed recently."""
    data = grammar.encode()
    if len(data) > MAX_GRAMMAR_BYTES:
        raise GrammarError(f"its grammar has {len(data)} bytes, above {MAX_GRAMMAR_BYTES}")
    key = _CacheKey(blake3(data).digest(), data)
    _run_trial(key)
    key.grammar = b""  # The cache must not keep a client's schema after its session is deleted.


@functools.lru_cache(maxsize=4096)
def _run_trial(key: _CacheKey) -> None:
    command = [sys.executable, "-P", "-m", trial.__name__]
    result = subprocess.run(command, input=key.grammar, capture_output=True)
    if problem := _SIGNAL_PROBLEMS.get(-result.returncode):
        raise GrammarError(problem)
    result.check_returncode()
    if result.stdout:
        raise GrammarError(_LOCATION.sub("", result.stdout.decode()))
