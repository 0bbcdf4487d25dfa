"""What an upload takes of a host's memory."""

import tracemalloc

from samebits.store import open_store
from samebits.store.checkpoints.shards import SHARD_BYTES
from tests.store.servers import minio, s3_url  # noqa: F401


def test_a_shard_is_uploaded_without_a_copy(s3_url):  # noqa: F811
    store, shard = open_store(s3_url), bytearray(SHARD_BYTES)
    store.create("first", [shard])
    tracemalloc.start()
    try:
        store.create("second", [shard])
        assert tracemalloc.get_traced_memory()[1] < SHARD_BYTES / 2
    finally:
        tracemalloc.stop()
