import itertools

from splitserve.model.loader import load_model
from splitserve.tensor.cache_types import CacheType, CacheTypes


def test_cache_types_change_the_fingerprint_but_not_the_weight_handles():
    pairs = itertools.product(CacheType, repeat=2)
    models = [load_model("synthetic:tiny", CacheTypes(*pair)) for pair in pairs]
    assert len({model.fingerprint for model in models}) == len(models)
    assert len({model.build_shard(range(1), 1).buffers[0].handle for model in models}) == 1
