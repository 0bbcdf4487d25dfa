import random
import shutil
from pathlib import Path

import numpy as np
import pytest

from samebits.errors import Damaged, Refused
from samebits.store import open_store
from samebits.store.checkpoints import shards
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.manifests import Manifest, problem_with, read_blocks, read_manifest
from samebits.store.checkpoints.self_description import read_description
from samebits.store.checkpoints.shards import BlockRange, Shard
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.hashed import encode_hashed
from samebits.store.log.entries import Saved
from samebits.store.log.run_log import RunLog
from tests.store.writer import BLOCKS, Fenced, Writer, arrays_of, flip, load, spied


def test_any_blocks_load_from_any_number_of_ranks(store):
    choose = random.Random(0)
    for ranks in 1, 3, BLOCKS + 2:
        latest = Writer(store, ranks).save(ranks).log.state.latest
        for count in range(BLOCKS + 1):
            load(store, latest, choose.sample(range(BLOCKS), count))


def test_a_reader_fetches_only_its_own_blocks(local):
    latest, read = Writer(local, 1).save(1).log.state.latest, []

    def around(method, _, call):
        result = call()
        read.extend([result] * (method == "read_into"))
        return result

    load(spied(local, around), latest, [1, 2, 5])
    sizes = [np.array(arrays_of(1, block)).nbytes + 16 for block in range(BLOCKS)]
    assert read == [64, sizes[1] + sizes[2], sizes[5]]


def test_a_large_share_is_cut_into_files(store):
    state = np.random.default_rng(0).integers(0, 2**32, (40, 1 << 17), np.uint32)
    written = write_shards(store, 1, 1, 0, [(id, [row]) for id, row in enumerate(state)])
    assert [len(shard.blocks) for shard in written] == [32, 8]
    manifest = read_manifest(store, write_manifest(store, Manifest("", 1, 1, "", written)))
    back = np.zeros_like(state)
    read_blocks(store, manifest, {id: [row] for id, row in enumerate(back)})
    assert np.array_equal(back, state)


def test_a_manifest_of_35_billion_parameters_on_2048_ranks_is_small():
    """Each rank has a piece of 40 buckets, in blocks of 16,384 values and 12 bytes a value."""
    ranks, buckets, count, size = 2048, 40, 27, 12 << 14
    written = []
    for rank in range(ranks):
        firsts = [(bucket * ranks + rank) * count for bucket in range(buckets)]
        for part in range(0, buckets, 3):
            ranges = [
                each
                for first in firsts[part : part + 3]  # A piece ends in a shorter block.
                for each in (
                    BlockRange(first, count - 1, size),
                    BlockRange(first + count - 1, 1, 9),
                )
            ]
            written.append(Shard(10**6, 999, rank, part, "0" * 32, tuple(ranges)))
    manifest = Manifest("", 10**6, 999, "", tuple(written))
    assert manifest.size > 12 * 34e9 and not problem_with(manifest, ranks * buckets * count)
    assert len(encode_hashed(manifest)[0]) < 8 << 20
    assert manifest.shards_with([count, 2 * count - 1]) == [written[14]]


def test_a_block_of_another_shard_is_not_believed_though_it_has_its_tag(local, tmp_path):
    """Two copies of a run that were both trained use the same names."""
    ours, theirs = (
        write_shards(store, 1, 1, 0, [(0, [b"same"]), (1, [data])])[0]
        for store, data in ((local, b"ours"), (open_store(tmp_path / "copy"), b"else"))
    )
    local.replace(ours.name, ours.header + (tmp_path / "copy" / theirs.name).read_bytes()[64:])
    with pytest.raises(Damaged, match="block 1 fails"):
        read_blocks(local, Manifest("", 1, 1, "", (ours,)), {1: [bytearray(4)]})


def test_batches_never_split_or_drop_an_item():
    assert list(shards.batches([9, 2, 2, 1, 0, 9], 4)) == [
        slice(0, 1),
        slice(1, 3),
        slice(3, 5),
        slice(5, 6),
    ]


@pytest.mark.slow
def test_a_save_whose_replies_are_all_lost_once_still_commits(store):
    lost = set()

    def around(method, name, call):
        result = call()
        if (method, name) not in lost:
            lost.add((method, name))
            raise OSError("connection reset")
        return result

    Writer(spied(store, around)).save(1, 2, 3)
    state = RunLog(store).state
    assert [checkpoint.step for checkpoint in state.checkpoints] == [2, 3]
    load(store, state.latest)


HARMS = {
    "missing": (lambda mine, sibling, older: None, "is missing"),
    "empty": (lambda mine, sibling, older: b"", "has 0 bytes"),
    "short": (lambda mine, sibling, older: mine[:-1], "bytes, not"),
    "long": (lambda mine, sibling, older: mine + b"\0", "bytes, not"),
    "swapped": (lambda mine, sibling, older: sibling, "bytes, not"),
    "swapped and padded": (lambda mine, sibling, older: sibling.ljust(len(mine)), "another shard"),
    "other step": (lambda mine, sibling, older: older, "is of step 10"),
    "other step's blocks": (lambda mine, sibling, older: mine[:64] + older[64:], "block 0 fails"),
    "zeroed": (lambda mine, sibling, older: mine[:-9] + bytes(9), "block 6 fails"),
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_wrong_shard_is_named_and_never_loaded(store, harm):
    older, latest = Writer(store).save(10, 20).log.state.checkpoints
    names = [s.name for c in (latest, older) for s in read_manifest(store, c).shards][:3]
    change, message = HARMS[harm]
    data = change(*map(store.read, names))
    store.delete(names[0]) if data is None else store.replace(names[0], data)
    with pytest.raises(Damaged, match=f"{names[0]} .*{message}"):
        load(store, latest)
    load(store, older)


@pytest.mark.slow
def test_a_flip_in_any_byte_of_a_checkpoint_is_caught(local):
    latest = Writer(local, 1).save(1).log.state.latest
    paths = list(Path(local.path(latest.folder)).iterdir())
    assert len(paths) == 3
    manifest = read_manifest(local, latest)
    wanted = {block: arrays_of(0, block) for block in range(BLOCKS)}
    for path in paths:
        for offset in range(path.stat().st_size):
            flip(path, offset, offset % 8)
            with pytest.raises(Damaged, match=path.name):
                read_blocks(local, read_manifest(local, latest), wanted)
                read_description(local, manifest)
            flip(path, offset, offset % 8)
    assert read_manifest(local, latest) == manifest


def test_another_checkpoints_folder_is_not_believed(local):
    older, latest = Writer(local).save(10, 20).log.state.checkpoints
    shutil.copytree(local.path(older.folder), local.path(latest.folder), dirs_exist_ok=True)
    with pytest.raises(Damaged, match="not the one that the log committed"):
        load(local, latest)


def test_blocks_that_the_checkpoint_lacks_or_of_another_size_are_named(local):
    manifest = read_manifest(local, Writer(local).save(1).log.state.latest)
    with pytest.raises(Damaged, match="no block 7"):
        read_blocks(local, manifest, {7: arrays_of(0, 7)})
    with pytest.raises(Damaged, match="bytes of block 1, not"):
        read_blocks(local, manifest, {1: arrays_of(0, 2)})


def test_no_manifest_is_incomplete_or_mixed(local):
    old = Writer(local).shards(20)
    writer = Writer(local)
    earlier, (a, b) = writer.shards(10), writer.shards(20)
    for wrong, message in [
        ([a], "block 1 is in no shard"),
        ([a, b, b], "both hold block 1"),
        ([a, old[1]], "generation 1"),
        ([a, earlier[1]], "step 10"),
    ]:
        with pytest.raises(Refused, match=message):
            writer.manifest(20, wrong)


def test_the_remains_of_a_failed_save_do_not_block_the_retry(store):
    dying = Writer(store, 3).save(10).train(20)
    dying.manifest(20, dying.shards(20))
    state = Writer(store, 2).save(20).log.state
    assert store.list("checkpoints") == [c.folder.split("/")[1] for c in state.checkpoints]
    assert (state.latest.step, state.latest.generation) == (20, 2)
    load(store, state.latest)


def test_a_writer_that_wakes_commits_nothing_and_deletes_nothing(store):
    old = Writer(store).save(5, 10).train(20)
    new = Writer(store, 3).save(20).train(30)
    unfinished = new.shards(30)
    with pytest.raises(Fenced):
        old.append(Saved(old.manifest(20, old.shards(20))))
    for _ in "before", "after it learns that it was replaced":
        collect_garbage(store, old.log.state)
        old.log.refresh()
    new.append(Saved(new.manifest(30, unfinished)))
    state = RunLog(store).state
    assert [(c.step, c.generation) for c in state.checkpoints] == [(10, 1), (20, 2), (30, 2)]
    for checkpoint in state.checkpoints:
        load(store, checkpoint)


def test_a_late_collection_deletes_nothing_from_a_folder_that_was_restored(tmp_path):
    run = tmp_path / "run"
    writer = Writer(open_store(run)).save(1)
    shutil.copytree(run, tmp_path / "backup")
    writer.save(2, 3)
    assert len(writer.store.list("checkpoints")) == 2  # The first has gone.
    shutil.rmtree(run)
    (tmp_path / "backup").rename(run)
    files = sorted(run.rglob("*"))
    collect_garbage(writer.store, writer.log.state)
    assert sorted(run.rglob("*")) == files


def test_a_collection_leaves_what_it_does_not_know(local):
    local.create("checkpoints/mine/notes", [b"1"])
    Writer(local, keep_every=50).save(9, 10, 50, 99, 100, 101, 102)
    steps = [name.partition("-gen")[0].lstrip("step-0") for name in local.list("checkpoints")]
    assert steps == ["mine", "50", "100", "101", "102"]
