"""A shard's copy may wait long for the store, and a bit of it may flip meanwhile."""

import pytest

from samebits.errors import Diverged
from samebits.store import open_store
from samebits.store.checkpoints.shards import Draft


def test_it_is_not_reported_as_written(tmp_path):
    draft = Draft([(0, [bytes(100)]), (1, [bytes(100)])])
    draft.data[-17] ^= 1  # the last byte before the last tag
    with pytest.raises(Diverged, match="changed in memory"):
        draft.write(open_store(tmp_path), 1, 1, 0, 0)
