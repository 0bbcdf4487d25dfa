"""Frozen shards and fed rows that a failed generation wrote are deleted, and no others."""

import shutil

import pytest

import samebits
from samebits.store import fed_rows, open_store
from samebits.store.checkpoints.leftovers import find_leftovers
from samebits.store.checkpoints.shards import Draft
from samebits.store.log.run_log import RunLog
from tests import feeds
from tests.store.checkpoints.test_frozen_weights import assert_sound, frozen_files, reference
from tests.store.writer import Writer, wait_for_the_clock


def unused_shard(store):
    name = Draft([(0, [b"weights"])]).write_frozen(store).name
    wait_for_the_clock(store)
    return name


def test_the_frozen_weights_of_a_failed_first_save_are_deleted(store):
    Writer(store)
    name = unused_shard(store)
    assert Writer(store).store.size(name)  # Its own first save may have the same bytes.
    assert Writer(store).save(1).store.size(name) is None


def test_but_not_while_a_restore_or_a_later_generation_may_need_them(local):
    writer = Writer(local).save(1)
    name = unused_shard(local)
    assert not find_leftovers(local, writer.log.state)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("samebits.store.checkpoints.deletion.find_leftovers", lambda *_: [])
        state = writer.save(2).log.state
        assert find_leftovers(local, state) == [name]
        Writer(local)
    assert not find_leftovers(local, state)


def test_those_of_a_rewound_history_stay_while_its_checkpoints_do(tmp_path, monkeypatch):
    first = frozen_files(run := reference(tmp_path / "run", 6)).keys()
    samebits.rewind(run, 0)
    monkeypatch.setattr(
        "samebits.store.checkpoints.shards.SHARD_BYTES", 40_000
    )  # as in another layout
    both = frozen_files(reference(reference(run, 1), 3)).keys()
    assert both > first
    undone = shutil.copytree(run, tmp_path / "undone")
    assert samebits.recover(undone, 6).step == 6
    assert_sound(undone)
    for each in RunLog.open(run).state.voided:
        shutil.rmtree(run / each.folder)
    assert frozen_files(reference(run, 4)).keys() == both - first
    assert_sound(run)


def train(run, until):
    job = feeds.job(feeds.unrepeatable, steps=9)
    samebits.train_reference(job, run, until=until)


def rows_in(run):
    return sorted(map(fed_rows.step_of, fed_rows.list_files(open_store(run))))


def test_rows_that_no_step_was_committed_with_are_deleted(tmp_path):
    train(run := tmp_path / "run", 2)
    (store := open_store(run)).create(fed_rows.file_name(3, "0" * 64), [b"rows"])
    wait_for_the_clock(store)
    samebits.backup(run, copy := tmp_path / "copy")
    train(run, 3)
    train(run, 4)
    assert samebits.backup(run, copy).ok
    assert rows_in(run) == rows_in(copy) == [1, 2, 3, 4]
    assert_sound(run)


def test_so_are_those_from_the_start_of_a_long_generation(tmp_path, monkeypatch):
    monkeypatch.setattr(fed_rows, "_STEPS_A_FOLDER", 1)
    train(run := tmp_path / "run", 1)
    (store := open_store(run)).create(fed_rows.file_name(2, "0" * 64), [b"rows"])
    wait_for_the_clock(store)
    train(run, 4)
    train(run, 5)
    assert rows_in(run) == [1, 2, 3, 4, 5]


@pytest.mark.slow
def test_rewound_rows_stay_for_an_undo(tmp_path):
    train(run := tmp_path / "run", 1)
    train(run, 3)
    samebits.rewind(run, 1)
    train(run, 4)
    train(run, 5)
    assert rows_in(run) == [1, 2, 2, 3, 3, 4, 5]
    assert samebits.recover(run, 3).step == 3
    train(run, 6)
    train(run, 7)
    assert_sound(run)
    assert samebits.recover(run, 5).step == 5
    assert_sound(run)
