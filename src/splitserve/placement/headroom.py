"""How many KV blocks a session counts for. Admission and the schedulers must agree on it."""

import math


def count_required_blocks(
    token_count: int, max_length: int, headroom_tokens: int, block_size: int
) -> int:
    """Return the blocks for `token_count` tokens, and for up to `headroom_tokens` more."""
    # The final token is never an input, so it needs no KV.
    return math.ceil(min(token_count + headroom_tokens, max_length - 1) / block_size)
