"""Frozen weights are stored once. No command loses them, and a damaged file is rebuilt."""

import shutil
from pathlib import Path

import pytest

import samebits
from samebits.store.checkpoints.frozen import FrozenWeights, frozen_share
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.scrub import ShardLost
from samebits.store.checkpoints.shards import FROZEN_FOLDER
from samebits.store.log.run_log import RunLog
from tests.jobs import SMALLER, TINY, small_job

SAVES = {"checkpoint.every": 2, "checkpoint.keep": 2}
LORA = SMALLER | SAVES | {"lora.rank": 1, "model.vocab": 257, "train.steps": 20}


@pytest.fixture(autouse=True)
def small_shards(monkeypatch):
    monkeypatch.setattr("samebits.store.checkpoints.shards.SHARD_BYTES", 40_000)


def reference(run, until, keys=LORA):
    samebits.train_reference(TINY, run, until=until, overrides=keys)
    return run


def on_ranks(run, until, keys=LORA, ranks=3):
    samebits.train(TINY, run, ranks=ranks, until=until, overrides=keys)


def frozen_files(run):
    return {path: path.read_bytes() for path in Path(run, FROZEN_FOLDER).glob("*.shard")}


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def lengthen(path):
    path.write_bytes(path.read_bytes() + b"\0")


def assert_sound(run):
    assert samebits.verify(run).problems == ()
    assert samebits.replay(run, plain=True).result == "equal"


@pytest.fixture
def run(tmp_path):
    return reference(tmp_path / "run", 6)


@pytest.mark.slow
def test_every_checkpoint_of_every_layout_names_one_copy(store):
    on_ranks(store.url, 4, ranks=2)
    first = store.files(FROZEN_FOLDER)
    reference(store.url, 8)
    on_ranks(store.url, 12)
    assert store.files(FROZEN_FOLDER) == first
    log = RunLog(store)
    infos = log.spec_after(()).graph.parameters
    assert {each.generation for each in log.state.checkpoints} == {1, 2, 3}
    for checkpoint in log.state.checkpoints:
        shards = read_manifest(store, checkpoint).shards
        assert sorted(Path(x.name).name for x in shards if x.frozen) == first
        own = sum(block.size for shard in shards if not shard.frozen for block in shard.blocks)
        assert own == 12 * sum(info.real_size for info in infos if info.trainable)
    assert_sound(store.url)
    assert samebits.replay(store.url, 9, 12, ranks=2, hosts=2).equal == 4


def test_a_few_frozen_weights_stay_in_each_checkpoint(tmp_path):
    plain = small_job()
    model = samebits.models.from_table(plain.spec.model, tmp_path)[0]
    model.norm.weight.requires_grad = False
    job = samebits.Job(model, plain.data, plain.spec.train)
    assert 0 < frozen_share(job.spec) < 0.01
    samebits.train_reference(job, tmp_path, until=2)
    assert not frozen_files(tmp_path)


@pytest.mark.slow
def test_retention_prunes_rewinds_and_amendments_leave_them(run):
    files = frozen_files(run)
    assert len(files) > 2
    reference(run, 14)
    samebits.prune(run, [6])
    assert [each.step for each in RunLog.open(run).state.checkpoints] == [12, 14]
    samebits.rewind(run, 12)
    samebits.amend(run, {"optimizer.lr": 0.01})
    on_ranks(run, 18)
    assert_sound(run)
    samebits.rewind(run, 0)
    reference(run, 2)
    assert frozen_files(run) == files
    assert_sound(run)


@pytest.mark.slow
@pytest.mark.parametrize("damage", [flip, lengthen, Path.unlink])
@pytest.mark.parametrize("train", [reference, on_ranks])
def test_training_rebuilds_a_damaged_file_and_loses_no_step(run, train, damage):
    files = frozen_files(run)
    for path in sorted(files)[:2]:
        damage(path)
    assert "`samebits recover` rebuilds" in samebits.verify(run).problems[0]
    train(run, 8)
    assert RunLog.open(run).state.current.checkpoint.step == 6
    assert frozen_files(run) == files
    assert_sound(run)


def test_they_are_rebuilt_with_the_first_seed(run):
    files = frozen_files(run)
    samebits.amend(run, {"train.seed": 5}, reshuffle=True)
    reference(run, 8)
    shutil.rmtree(run / FROZEN_FOLDER)
    reference(run, 10)
    assert frozen_files(run) == files


def test_no_checkpoint_is_committed_without_them(run, monkeypatch):
    completed = FrozenWeights.completed

    def then_lose_one(self, written):
        shards = completed(self, written)
        min(frozen_files(run)).unlink()
        return shards

    monkeypatch.setattr(FrozenWeights, "completed", then_lose_one)
    with pytest.raises(ShardLost):
        reference(run, 8)
    assert RunLog.open(run).state.saved == 6


def test_recover_rebuilds_them_even_without_a_log(run):
    files = frozen_files(run)
    shutil.rmtree(run / FROZEN_FOLDER)
    shutil.rmtree(run / "log")
    recovery = samebits.recover(run)
    assert recovery.step == 6
    assert sum(line.startswith("Rebuilt") for line in recovery.changes) == len(files)
    assert frozen_files(run) == files


def test_published_weights_rebuild_them_or_the_refusal_says_why(tmp_path):
    samebits.export(reference(tmp_path / "first", 1, SMALLER), base := tmp_path / "base")
    (config := tmp_path / "job.toml").write_text(
        "model.pretrained = 'base'\nlora.rank = 1\ndata = {kind = 'pydoc', seq = 8}\n"
        "train = {steps = 2, batch = 2}"
    )
    samebits.train_reference(config, run := tmp_path / "run")
    files = frozen_files(run)
    flip(min(files))
    base.rename(tmp_path / "moved")
    with pytest.warns(UserWarning, match="can't be rebuilt"), pytest.raises(samebits.Damaged):
        samebits.recover(run)
    (tmp_path / "moved").rename(base)
    assert samebits.recover(run).step == 2
    assert frozen_files(run) == files


def test_other_values_are_never_written_in_their_place(run, monkeypatch):
    min(frozen_files(run)).unlink()
    left, real = frozen_files(run), samebits.nn.initial_rows
    monkeypatch.setattr(samebits.nn, "initial_rows", lambda *given: real(*given) + 1)
    with pytest.raises(samebits.Damaged, match="other values now"):
        reference(run, 8)
    assert frozen_files(run) == left


@pytest.mark.slow
def test_a_backup_has_them_and_never_takes_the_runs_damage(run, tmp_path):
    samebits.backup(run, copy := tmp_path / "copy")
    reference(run, 12)
    flip(min(frozen_files(run)))
    flip(max(frozen_files(copy)))
    assert samebits.backup(run, copy).lacking == ()
    shutil.rmtree(run)
    assert samebits.verify(copy).checkpoints[-1] == 12
    assert_sound(copy)


def test_a_backup_with_no_new_checkpoint_still_mends_its_own(run, tmp_path):
    samebits.backup(run, copy := tmp_path / "copy")
    flip(min(frozen_files(copy)))
    assert samebits.backup(run, copy).lacking == ()
    assert samebits.verify(copy).problems == ()


@pytest.mark.slow
def test_a_fork_is_whole_without_its_parent(run, tmp_path):
    keys = LORA | {"train.seed": 5}
    samebits.fork(run, TINY, fork := tmp_path / "fork", overrides=keys, reshuffle=True)
    shutil.rmtree(run)
    on_ranks(fork, 10, keys)
    assert not frozen_files(fork)  # Its own seed couldn't rebuild them.
    assert_sound(fork)


@pytest.mark.slow
def test_a_replay_on_hosts_rebuilds_nothing_in_the_run(run):
    min(frozen_files(run)).unlink()
    left = frozen_files(run)
    assert samebits.replay(run, 5, 6, ranks=2, hosts=2).result == "equal"
    assert frozen_files(run) == left


def test_a_save_rebuilds_a_file_that_has_rotted_since_the_load(run):
    files = frozen_files(run)

    def rot(record):
        if record.step == 7:
            flip(min(files))

    samebits.train_reference(TINY, run, until=10, overrides=LORA, on_step=rot)
    assert frozen_files(run) == files
