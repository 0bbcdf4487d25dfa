import numpy as np
import pytest

from samebits.errors import Unavailable
from samebits.store import open_store, write_manifest
from samebits.store.shards import write_shards


def test_a_shard_that_a_bucket_has_forgotten_is_never_committed(s3_url):
    store = open_store(s3_url)
    (shard,) = write_shards(store, 1, 1, 0, [(0, [np.ones(4, np.float32)])])
    store.delete(shard.name)  # MinIO lost power just after it acknowledged this, and came back.
    with pytest.raises(Unavailable, match="has lost"):
        write_manifest(store, "0" * 64, 1, 1, "0" * 64, [shard], 1)
