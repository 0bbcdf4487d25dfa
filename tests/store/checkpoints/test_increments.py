"""Every command that takes a saved step takes an increment, and gets the reference's bits."""

import shutil
from collections import Counter
from functools import cache
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import job as jobs
from samebits.graph.blocks import blocks_of
from samebits.reference.trainer import Reference
from samebits.results import digest
from samebits.store import open_store
from samebits.store.checkpoints import contents
from samebits.store.checkpoints.chains import chain_of
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.masters import open_masters
from samebits.store.log.run_log import RunLog
from tests.cluster.real import CONFIG, Run, kill, session
from tests.cluster.test_increments import DELAYED, INTEGER, SUMS, verified, with_increments
from tests.reference.short_memory import needs_a_disk, shorten_memory
from tests.store.writer import spied

EXPERTS = "model.experts={count=4, choices=2, ffn=16, bias_rate=0.01}"
RECIPES = {
    "adamw": (*INTEGER, "train.skip=[3]", "model.tied=true", "model.vocab=2048"),
    "sgd": (*INTEGER, "optimizer.kind=sgd", "train.precision=bf16"),
    "muon": (*INTEGER, "optimizer.kind=muon", EXPERTS),
    "delayed": (*DELAYED, "train.skip=[4]"),
}


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    @cache
    def train(recipe):
        run = Run(tmp_path_factory.mktemp(recipe))
        run.overrides = RECIPES[recipe]
        launcher = run.train(2, 3, **SUMS)
        try:
            with_increments(run, 3)
            launcher.terminate()
            launcher.ends_with(75)
        finally:
            kill(*session(launcher.pid))
        return run.url

    return train


@pytest.fixture
def log(trained, tmp_path):
    return RunLog.open(shutil.copytree(trained("adamw"), tmp_path / "run"))


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_one_process_goes_forward_to_the_references_state(trained, recipe):
    log = RunLog.open(trained(recipe))
    job, checkpoint = jobs.load(CONFIG, RECIPES[recipe])[0], log.state.checkpoints[2]
    assert [part.is_increment for part in chain_of(log.state, checkpoint)] == [False, True, True]
    reference, loaded = Reference(job), Reference(job)
    while reference.steps < checkpoint.step:
        reference.step()
    loaded.load(log.store, read_manifest(log.store, checkpoint))
    assert loaded.digest() == reference.digest()
    blocks, arrays = zip(*reference.state()[1::2], strict=True)
    found = CheckpointReader(log.store, job.spec, checkpoint).read(blocks)
    assert [[x.tobytes() for x in each] for each in found] == [
        [x.tobytes() for x in each] for each in arrays
    ]
    progress = []
    masters = open_masters(log, job.spec, checkpoint, lambda *read: progress.append(read))
    assert progress[0][0] < progress[-1][0] == progress[-1][1]
    for name, (master, *_) in reference.arrays.items():
        assert np.array_equal(masters.read(name, 0, len(master)), master)


@pytest.mark.parametrize("window", [1, 50_000, 4 << 20])
def test_reading_an_increment_takes_a_few_requests_for_each_file(log, window, monkeypatch):
    def read_each_tensor(checkpoint):
        requests = []
        store = spied(log.store, lambda method, name, call: requests.append(name) or call())
        reader = CheckpointReader(store, spec, checkpoint)
        arrays = [x for run in blocks_of(spec.graph).values() for x in reader.read(run)]
        parts = map(digest.of_block, reader.blocks, arrays)
        assert digest.finish(digest.add(parts)) == checkpoint.digest
        return Counter(name for name in requests if "-sums/" in name)

    monkeypatch.setattr(contents, "_WINDOW_BYTES", window, raising=False)
    spec = log.spec_after(())
    most = max(read_each_tensor(log.state.checkpoints[2]).values())
    assert most <= (6 if window > 1 << 20 else 6 + len(spec.graph.parameters))


def test_a_fork_of_an_increment_starts_from_a_full_copy(log, tmp_path):
    checkpoint = log.state.checkpoints[1]
    fork = tmp_path / "fork"
    samebits.fork(log.store.url, CONFIG, fork, step=checkpoint.step, overrides=RECIPES["adamw"])
    origin = RunLog.open(fork).state.origin
    assert (origin.is_increment, origin.digest) == (False, checkpoint.digest)
    assert verified(fork) == (checkpoint.step,)


@pytest.mark.slow
@pytest.mark.parametrize("where", [{}, {"ranks": 2}, {"ranks": 2, "hosts": 2}])
def test_a_replay_starts_from_an_increment_and_computes_the_steps_after_it(log, where):
    step = log.state.checkpoints[2].step
    replayed = []
    samebits.replay(log.store.url, step + 1, step + 1, on_step=replayed.append, **where)
    assert [record.step for record in replayed] == [step + 1]


@pytest.mark.slow
@needs_a_disk
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_replay_on_disk_starts_from_an_increment(trained, recipe, monkeypatch):
    log, events = RunLog.open(trained(recipe)), []
    step = log.state.checkpoints[2].step + 1
    shorten_memory(monkeypatch, log.spec_after(()))
    assert samebits.replay(log.store.url, step, step, on_event=events.append).equal == 1
    assert ["in temporary files" in event.text for event in events] == [True]


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_export_eval_and_inspect_get_from_an_increment_what_a_full_save_gives(
    trained, recipe, tmp_path
):
    run, full = trained(recipe), tmp_path / "full"
    step = RunLog.open(run).state.checkpoints[2].step
    assert RunLog.open(run).checkpoint(step).is_increment
    samebits.train_reference(CONFIG, full, until=step, overrides=RECIPES[recipe])

    def results(source, out):
        samebits.export(source, out, step=step)
        seen = samebits.inspect(source, step + 1, ranks=1, on_step=pytest.fail)
        assert seen.logged == (source == run)
        score = samebits.evaluate(source, step=step, rows=4, ranks=1)
        return (out / "model.safetensors").read_bytes(), seen.parameters, score.loss

    assert results(run, tmp_path / "a") == results(full, tmp_path / "b")


@pytest.mark.slow
def test_diff_compares_the_tensors_of_an_increment(log, tmp_path):
    step, recipe = log.state.checkpoints[2].step, RECIPES["adamw"]
    samebits.train_reference(CONFIG, tmp_path / "same", until=step, overrides=recipe)
    changed = *recipe, "optimizer.lr=0.5", "checkpoint.every=1000000"
    samebits.train_reference(CONFIG, tmp_path / "other", until=step, overrides=changed)
    found = samebits.diff(log.store.url, tmp_path / "other")
    assert found.checkpoint == step
    assert found.tensors == samebits.diff(tmp_path / "same", tmp_path / "other").tensors != ()


def test_the_reference_goes_on_from_an_increment_that_a_rewind_left(log):
    checkpoint = log.state.checkpoints[1]
    assert samebits.rewind(log.store.url, checkpoint.step) == checkpoint.step
    job, _ = jobs.load(CONFIG, RECIPES["adamw"])
    samebits.train_reference(job, log.store.url, until=checkpoint.step + 2)
    state = RunLog(log.store).state
    assert state.current.checkpoint == checkpoint
    assert state.latest.digest == log.steps_after(checkpoint.step)[checkpoint.step + 2].digest


def test_a_pruned_increment_keeps_its_files_while_later_ones_are_built_on_it(log):
    base, pruned, *later = log.state.checkpoints
    with pytest.raises(samebits.Refused, match="built on"):
        samebits.prune(log.store.url, [base.step])
    assert samebits.prune(log.store.url, [pruned.step]) == 1
    assert RunLog(log.store).state.needed == (pruned,)
    assert verified(log.store.url) == (base.step, *(c.step for c in later))
    job, _ = jobs.load(CONFIG, RECIPES["adamw"])
    samebits.train_reference(job, log.store.url, until=log.state.step + 1)
    assert not any(Path(log.store.url).glob("checkpoints/*-sums"))


def test_a_backup_has_whole_chains_and_recovers_without_its_log(log, tmp_path):
    samebits.prune(log.store.url, [log.state.checkpoints[1].step])
    copy = tmp_path / "copy"
    assert samebits.backup(log.store.url, copy).lacking == ()
    assert verified(copy)[-1] == log.state.step
    shutil.rmtree(copy / "log")
    assert samebits.recover(copy).step == log.state.step
    state = RunLog(open_store(copy)).state
    assert chain_of(state, state.latest) == chain_of(log.state, log.state.latest) != ()


@pytest.mark.parametrize("part", [0, 1])
def test_a_missing_file_of_a_part_is_named(log, part):
    shard = min(Path(log.store.url, log.state.checkpoints[part].folder).glob("*.shard"))
    shard.unlink()
    with pytest.raises(samebits.Damaged, match=f"{shard} is missing"):
        CheckpointReader(log.store, log.spec_after(()), log.state.latest).check()
