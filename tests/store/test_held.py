"""Copies of shards in memory: they stand in for the store's, under the same checks."""

import os

import numpy as np
import pytest

from samebits.errors import Damaged
from samebits.store import open_store, write_shards
from samebits.store.held import HeldFiles, HoldingStore
from samebits.store.shards import read_shard


def save(store, held, step, rank=0):
    blocks = [(id, [np.full(50, step + id, np.float32) for _ in range(2)]) for id in range(3)]
    (shard,) = write_shards(HoldingStore(store, held, reading=False), step, 1, rank, blocks)
    return shard


def read(store, held, shard):
    arrays = [np.empty(50, np.float32) for _ in range(2)]
    read_shard(HoldingStore(store, held), shard, {1: arrays})
    return set(np.concatenate(arrays).tolist())


def test_a_held_shard_is_read_without_the_store_until_the_next_save_replaces_it(tmp_path):
    store, held = open_store(tmp_path), HeldFiles()
    shards = [save(store, held, 5, rank) for rank in range(2)]
    store.delete("checkpoints")
    assert [read(store, held, shard) for shard in shards] == [{6}, {6}]
    later = save(store, held, 9)
    assert [name for name, _ in held.places()] == [later.name]
    with pytest.raises(Damaged, match="missing"):
        read(store, held, shards[0])


def test_a_flipped_byte_fails_its_checksum(tmp_path):
    store, held = open_store(tmp_path), HeldFiles()
    shard = save(store, held, 5)
    os.pwrite(held.fd, b"\xff", held.nbytes - 500)
    with pytest.raises(Damaged, match="block 1 fails its checksum"):
        read(store, held, shard)


@pytest.mark.parametrize("missing", [1, 1300])
def test_a_copy_whose_writer_was_killed_is_read_from_the_store(tmp_path, missing):
    store, held = open_store(tmp_path), HeldFiles()
    whole, torn = (save(store, held, 5, rank) for rank in range(2))
    os.ftruncate(held.fd, held.nbytes - missing)
    assert [name for name, _ in held.places()] == [whole.name]
    assert read(store, held, torn) == {6}
