"""No file goes while an increment is built on it, and none is confirmed without its chain."""

import itertools
import os
import shutil
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import samebits
from samebits.store.checkpoints import scrub
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.scrub import ShardLost
from samebits.store.log.entries import Rewound, Saved
from samebits.store.log.run_log import RunLog
from tests.frozen import format4
from tests.store.checkpoints.test_sweep import cut_log
from tests.store.restores.test_restores import kept, spoil, state_of
from tests.store.writer import flip, wait_for_the_clock


@pytest.fixture
def run(tmp_path):
    """It has full checkpoints of steps 1 and 2, and then increments of steps 15, 34 and 52."""
    return format4.taken_over("increments", tmp_path / "run")


def train(run, until):
    samebits.train_reference(format4.job("increments"), run, until=until)


def require_readable(run, checkpoint):
    log = RunLog.open(run)
    CheckpointReader(log.store, log.spec_after(()), checkpoint).check()


@pytest.mark.parametrize("file", ["*.shard", "manifest.json"])
@pytest.mark.parametrize("step", [2, 34])
@pytest.mark.parametrize("harm", [Path.unlink, partial(flip, offset=100)])
def test_no_increment_is_committed_on_a_chain_that_lacks_a_file(run, step, file, harm):
    log = RunLog.open(run)
    manifest = read_manifest(log.store, log.state.latest)
    harm(max((run / log.checkpoint(step).folder).glob(file)))
    with pytest.raises(ShardLost, match=log.checkpoint(step).folder):
        write_manifest(log.store, manifest)


@pytest.fixture
def large_chain(store, monkeypatch):
    """The last increment's manifest in `store`, of whose chain a commit has no time to read any."""
    monkeypatch.setattr(scrub, "READ_SECONDS", 0)
    run = format4.STORED / "increments"
    for path in sorted(run.rglob("*"), key=lambda path: (path.name == "manifest.json", path)):
        if path.is_file():
            store.create(str(path.relative_to(run)), [path.read_bytes()])
    return read_manifest(store, state_of(run).latest)


def rewrite(store, step, change):
    wait_for_the_clock(store)
    name = read_manifest(store, RunLog(store).checkpoint(step)).shards[-1].name
    data = bytearray(store.read(name))
    data[100] ^= change
    store.replace(name, bytes(data))
    return name


@pytest.mark.parametrize("step", [2, 15, 34])
@pytest.mark.parametrize("is_a_new_leader", [False, True])
def test_nor_on_a_large_chain_whose_file_has_changed(store, large_chain, step, is_a_new_leader):
    (scrubber := scrub.Scrubber(store)).require_files(large_chain)
    name = rewrite(store, step, change=1)
    if not store.backend.remote:
        os.utime(store.path(name), (0, 0))
    for _ in range(2):
        with pytest.raises(ShardLost, match=name):
            write_manifest(store, large_chain, scrubber=None if is_a_new_leader else scrubber)


def test_rot_that_no_listing_shows_is_found_within_one_pass(store, large_chain, monkeypatch):
    """The link is so slow that each commit has time for one short read."""
    clock = itertools.count()
    monkeypatch.setattr(scrub, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    monkeypatch.setattr(scrub, "READ_SECONDS", 2)
    monkeypatch.setattr(scrub, "_FIRST_BYTES", 1)
    monkeypatch.setattr(store, "details", cache(store.details))
    scrub.Scrubber(store).require_files(large_chain)
    name, scrubber = rewrite(store, 15, change=1), scrub.Scrubber(store)
    shards = [x for part in large_chain.chain for x in read_manifest(store, part).shards]
    passes = 0
    with pytest.raises(ShardLost, match=name):
        for _ in range(sum(len(shard.blocks) for shard in shards)):
            scrubber.require_files(large_chain)
            passes += 1
    assert passes


def test_a_file_that_was_only_copied_is_read_once(store, large_chain, monkeypatch):
    (scrubber := scrub.Scrubber(store)).require_files(large_chain)
    rewrite(store, 2, change=0)
    scrubber.require_files(large_chain)
    monkeypatch.setattr(scrub, "MOST_CHANGED_BYTES", 0)
    scrubber.require_files(large_chain)
    rewrite(store, 2, change=0)
    with pytest.raises(ShardLost, match="copied or changed"):
        scrubber.require_files(large_chain)


def test_a_shard_that_is_cut_short_before_its_own_commit_is_not_committed(store, large_chain):
    name = large_chain.shards[0].name
    store.replace(name, store.read(name)[:-1])
    with pytest.raises(ShardLost, match=name):
        write_manifest(store, large_chain)


@pytest.mark.parametrize("file", ["*.shard", "manifest.json"])
def test_an_increment_that_was_set_aside_keeps_its_chain(run, tmp_path, file):
    last = state_of(run).latest
    samebits.backup(run, copy := tmp_path / "copy")
    (lost := max((run / last.folder).glob(file))).unlink()
    assert samebits.recover(run).step == 34
    train(run, 35)
    samebits.backup(run, copy)
    require_readable(copy, last)
    shutil.copy(copy / lost.relative_to(run), lost)
    assert samebits.recover(run).step == 52 and samebits.verify(run).ok


def test_so_does_one_that_a_recovery_passed_over(run):
    log = RunLog.open(run)
    last = log.state.latest
    cut_log(log.store, next(each.index for each in log.history() if each.entry == Saved(last)))
    samebits.recover(run, 34)
    train(run, 35)
    samebits.prune(run, [2])
    require_readable(run, last)


def test_an_undone_rewind_leaves_no_mark_on_the_chain(run):
    before = kept(run)
    samebits.rewind(run, 0)
    samebits.recover(run, 52)
    assert kept(run) == before and not list(run.glob("checkpoints/*/voided"))


def test_verify_names_each_damaged_increment(run):
    for step in 15, 52:
        spoil(run, step)
    problems = " ".join(samebits.verify(run).problems)
    assert "step-000000015" in problems and "step-000000052" in problems


def test_verify_reads_an_increment_from_its_own_base(run, tmp_path):
    """The full save of step 15 came late, so only the increment of step 52 is built on it."""
    log = RunLog.open(run)
    *_, first, second, last = log.state.checkpoints
    manifest = read_manifest(log.store, last)
    other = shutil.copytree(run, tmp_path / "other")
    samebits.rewind(other, 2)
    train(other, 15)
    twin = state_of(other).latest
    shutil.copytree(other / twin.folder, run / twin.folder)
    (run / last.folder / "manifest.json").unlink()
    moved = write_manifest(log.store, replace(manifest, chain=(twin, second)))
    state = replace(log.state, live=False, generation=twin.generation, outdated=twin.generation)
    state = replace(state, checkpoints=(*state.checkpoints[:3], twin, second, moved))
    assert log.append(Rewound(state.step, adopted=state)) and samebits.verify(run).ok
    flip(max((run / first.folder).glob("*.shard")), 100)
    assert samebits.verify(run).checkpoints == (1, 2, 15, 52)


@pytest.mark.parametrize("hosts", [0, 2])
def test_an_increment_that_would_be_kept_for_good_is_saved_in_full(run, hosts):
    samebits.amend(run, {"optimizer.lr": 0.01})
    if hosts:
        samebits.train(format4.job("increments"), run, ranks=hosts, hosts=hosts, until=54)
    else:
        train(run, 54)
    assert 52 in [each.step for each in state_of(run).full_checkpoints]
    assert not list(run.glob("checkpoints/*-sums")) and samebits.verify(run).ok


def test_a_backup_keeps_a_chain_until_it_has_the_full_save_that_replaced_it(run, tmp_path):
    increment = state_of(run).latest
    samebits.backup(run, copy := tmp_path / "copy")
    samebits.amend(run, {"optimizer.lr": 0.01})
    train(run, 54)
    spoil(run, 52)
    with pytest.warns(UserWarning, match="the backup lacks it"):
        assert samebits.backup(run, copy).lacking == (52,)
    samebits.recover(run)
    assert samebits.backup(run, copy).ok
    require_readable(copy, increment)
