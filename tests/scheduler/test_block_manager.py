import itertools
from array import array

import numpy as np

from splitserve.protocol.session import SessionRequest
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.sequence import Sequence
from splitserve.tensor.sampling import SamplingParams

BLOCK_SIZE = 4
TAGS = itertools.count(1)


def create_sequence(tokens, tenant="a", max_tokens=1):
    prompt = array("i", tokens).tobytes()
    request = SessionRequest("id", tenant, prompt, SamplingParams(), max_tokens, (), b"")
    return Sequence(next(TAGS), request)


class Pool:
    def __init__(self, block_count=8, term=1):
        self.inventory = KvInventory(block_count, BLOCK_SIZE)
        self.inventory.reset_worker(0)
        self.blocks = BlockManager(self.inventory, term)

    def match_tokens(self, tokens, tenant="a"):
        return self.blocks.index.match_prefix(create_sequence(tokens, tenant))

    def start_sequence(self, sequence):
        copy = self.blocks.allocate_sequence(sequence, self.blocks.index.match_prefix(sequence))
        for block in sequence.blocks:
            self.inventory.get_lengths(0)[block.header.block] = len(block.tokens)
        return copy

    def cache_tokens(self, tokens):
        sequence = create_sequence(tokens)
        self.start_sequence(sequence)
        self.blocks.release_sequence(sequence)
        return sequence


def test_partly_matching_block_is_copied_into_a_new_block():
    pool = Pool()
    pool.cache_tokens(range(8))
    sequence = create_sequence([0, 1, 2, 3, 4, 5, 99, 98])
    copy = pool.start_sequence(sequence)
    assert copy.token_count == 2
    assert copy.target == sequence.blocks[1].header
    assert copy.source != copy.target.block
    assert pool.match_tokens(range(9)).length == 8


def test_tenants_share_no_prefix():
    pool = Pool()
    pool.cache_tokens(range(8))
    assert pool.match_tokens(range(9), tenant="b").length == 0


def test_eviction_takes_the_least_recently_used_leaf():
    pool = Pool(block_count=4)
    pool.cache_tokens(range(8))
    pool.cache_tokens(range(10, 18))
    pool.cache_tokens(range(20, 24))
    assert pool.match_tokens(range(9)).length == 4
    assert pool.match_tokens(range(10, 19)).length == 8


def test_blocks_for_max_tokens_are_reserved_until_release():
    pool = Pool(block_count=4)
    first, second = create_sequence([1], max_tokens=12), create_sequence([2], max_tokens=5)
    pool.start_sequence(first)
    assert not pool.blocks.can_allocate(second, pool.match_tokens([2]))
    pool.blocks.release_sequence(first)
    assert pool.blocks.can_allocate(second, pool.match_tokens([2]))


def test_erased_prefix_is_dropped_with_the_last_session_that_shares_it():
    pool = Pool()
    first, second = pool.cache_tokens(range(4)), pool.cache_tokens(range(8))
    pool.blocks.erase_tag(first.tag)
    assert np.count_nonzero(pool.inventory.generations) == 2
    pool.blocks.erase_tag(second.tag)
    assert np.count_nonzero(pool.inventory.generations) == 0
    assert pool.match_tokens(range(9)).length == 0


def test_adopted_blocks_match_once_labelled_and_orphans_are_dropped():
    sequence = create_sequence(range(16))
    Pool().start_sequence(sequence)
    headers = [block.header for block in sequence.blocks]
    pool = Pool(term=2)
    for header in headers:
        pool.inventory.reset_block(header.block, header.generation)
    assert pool.blocks.adopt_blocks([headers[3], headers[1], headers[0]]) == {sequence.tag: 2}
    assert pool.inventory.generations[headers[3].block] == 0
    assert pool.match_tokens(range(17)).length == 0
    pool.blocks.label_blocks(sequence)
    assert pool.match_tokens(range(17)).length == 8
