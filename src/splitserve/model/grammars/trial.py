"""A program that compiles the grammar on its standard input, and prints the error, if any.

A signal ends it if the compilation needs too much CPU time or stack.
"""

import resource
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from splitserve.tensor.grammar import GrammarError, Matcher, encode_vocabulary, load_vocabulary

CPU_LIMIT_S = 0.25
STACK_BYTES = 2**20  # A worker's threads have at least twice as much.


def compile_grammar(grammar: str) -> str:
    token_bytes = [*(bytes([byte]) for byte in range(256)), b""]
    vocabulary = load_vocabulary(encode_vocabulary(token_bytes, eos_token_ids=[256]))
    try:
        Matcher(vocabulary, grammar).compute_mask()
    except GrammarError as error:
        return str(error)
    return ""


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.setitimer(signal.ITIMER_VIRTUAL, CPU_LIMIT_S)
    threading.stack_size(STACK_BYTES)
    with ThreadPoolExecutor(1) as thread:
        sys.stdout.buffer.write(thread.submit(compile_grammar, sys.stdin.read()).result().encode())
