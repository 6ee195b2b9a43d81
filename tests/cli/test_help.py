"""`--help` stays fast as long as no command imports a large library before it runs."""

import subprocess
import sys

LARGE_LIBRARIES = {"aiohttp", "cryptography", "numba", "numpy", "starlette", "tokenizers"}


def test_listing_the_commands_imports_no_large_library():
    command = [sys.executable, "-X", "importtime", "-m", "splitserve", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "credentials" in result.stdout and "typer" in modules
    assert modules & LARGE_LIBRARIES == set()
