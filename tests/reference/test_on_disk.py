"""With less memory than the state, the reference and a replay use the disk, for the same bits."""

import gc
import os
import signal
import subprocess
import sys
import tracemalloc
from pathlib import Path

import pytest

import samebits
from samebits.job import load
from samebits.reference.footprint import footprint_for
from samebits.reference.trainer import Reference
from samebits.system import disk_arrays, local_disk, machine
from tests.jobs import ROOT, small_job
from tests.reference.short_memory import needs_a_disk, shorten_memory

pytestmark = needs_a_disk
INTEGER = {"train__gradients": "integer"}
RECIPES = {
    "tree": {"model__tied": True, "model__dropout": 0.1},
    "rounded tree": {"train__precision": "bf16", "train__gradients": "bf16", "train__batch": 7},
    "integer": INTEGER | {"model__tied": True},
    "muon": {"optimizer__kind": "muon", "model__experts": {"count": 4, "choices": 2, "ffn": 16}},
    "delay": INTEGER | {"train__delay": 1, "optimizer__kind": "muon", "train__precision": "int8"},
}


def deep_job(**changes):
    return small_job(**{"model__layers": 6, "train__steps": 5} | changes)


def bytes_of_open_files_in(folder):
    files = [x for x in Path("/proc/self/fd").iterdir() if x.exists()]
    return sum(x.stat().st_size for x in files if os.readlink(x).startswith(str(folder)))


@pytest.mark.slow
@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("recipe", RECIPES)
def test_the_disk_changes_no_bit(recipe, plain, monkeypatch):
    job = deep_job(**RECIPES[recipe])
    roomy = Reference(job)
    shorten_memory(monkeypatch, job.spec, plain)
    short = Reference(job, plain)
    assert short.footprint.disk and not roomy.footprint.disk
    assert short.footprint.recompute
    assert [short.step().digest for _ in range(3)] == [roomy.step().digest for _ in range(3)]
    assert short.evaluate(job.data, 1) == roomy.evaluate(job.data, 1)


@pytest.mark.slow
def test_a_replay_goes_to_the_disk_where_no_layout_fits_and_says_so(tmp_path, monkeypatch):
    job, events = deep_job(), []
    samebits.train(job, tmp_path, ranks=2, overrides={"checkpoint.every": 2})
    shorten_memory(monkeypatch, job.spec)
    assert samebits.replay(tmp_path).equal == 5
    result = samebits.replay(tmp_path, 3, 4, on_event=events.append)
    assert (result.result, result.equal, result.plain) == ("equal", 2, False)
    assert "in temporary files" in events[0].text


@pytest.mark.slow
def test_a_replay_on_disk_finds_a_wrong_step(tmp_path, monkeypatch):
    job, update = deep_job(), Reference._update
    samebits.train_reference(job, tmp_path, until=2)
    with monkeypatch.context() as patch:
        patch.setattr(Reference, "_update", lambda *given: update(*given[:-1], given[-1] * 2))
        samebits.train_reference(job, tmp_path)
    shorten_memory(monkeypatch, job.spec)
    assert samebits.replay(tmp_path).difference.step == 3


@pytest.mark.slow
def test_the_reference_saves_and_resumes_from_the_disk(tmp_path, monkeypatch):
    job = deep_job(**RECIPES["delay"])
    with monkeypatch.context() as patch:
        shorten_memory(patch, job.spec)
        samebits.train_reference(job, tmp_path, until=2)
        samebits.train_reference(job, tmp_path)
    assert samebits.replay(tmp_path, ranks=2).equal == 5


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["rounded tree", "delay"])
def test_nothing_of_the_models_size_is_in_memory_and_the_files_are_as_foreseen(
    recipe, tmp_path, monkeypatch
):
    job = deep_job(model__dim=256, model__ffn=768, model__layers=12, **RECIPES[recipe])
    parameters = sum(info.real_size for info in job.spec.graph.parameters)
    monkeypatch.setattr(local_disk, "_kind", lambda file: "ext4")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    shorten_memory(monkeypatch, job.spec)
    on_disk, sizes = disk_arrays.on_disk, []

    def measured(*arguments):
        arrays = on_disk(*arguments)
        sizes.append(bytes_of_open_files_in(tmp_path))
        return arrays

    monkeypatch.setattr(disk_arrays, "on_disk", measured)
    gc.disable()  # Files must go at once, and not when a cycle is collected.
    tracemalloc.start()
    try:
        reference = Reference(job)
        reference.step()
        reference.step()
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        gc.enable()
    assert peak < 1.5 * parameters  # The smallest copy of the model has two bytes for each.
    assert max(sizes) == pytest.approx(reference.footprint.disk, rel=0.01)


def test_a_short_disk_is_refused_before_a_run_is_begun(tmp_path, monkeypatch):
    job = deep_job()
    shorten_memory(monkeypatch, job.spec)
    monkeypatch.setattr(local_disk, "free_bytes", lambda file: 2**20)
    with pytest.raises(samebits.Refused, match=r"needs 1\.\d MiB of disk.* 1\.0 MiB free.*TMPDIR"):
        samebits.train_reference(job, tmp_path / "run")
    assert not (tmp_path / "run/checkpoints").exists()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    with pytest.raises(samebits.Refused, match=r"no local disk to write to at .*absent"):
        Reference(job)


@pytest.mark.slow
def test_too_little_memory_for_a_leaf_is_refused_with_what_fits(tmp_path, monkeypatch):
    job = deep_job()
    samebits.train_reference(job, tmp_path)
    shorten_memory(monkeypatch, job.spec)
    with pytest.raises(samebits.Refused, match="Leave out --plain"):
        samebits.replay(tmp_path, plain=True)
    with pytest.raises(samebits.Refused, match="`samebits replay --from 3 --to 3` checks"):
        samebits.inspect(tmp_path, 3, on_step=pytest.fail)
    monkeypatch.setattr(machine, "available_memory", lambda: 1000)
    with pytest.raises(samebits.Refused, match="Even with its state on disk"):
        samebits.replay(tmp_path)


KILLED = """
import os, pytest
from tests.reference.test_on_disk import *
job = deep_job()
local_disk._kind = lambda file: "ext4"
shorten_memory(pytest.MonkeyPatch(), job.spec)
def die(*_):
    print(bytes_of_open_files_in(os.environ["TMPDIR"]), flush=True)
    os.kill(os.getpid(), 9)
Reference._update = die
Reference(job).step()
"""


@pytest.mark.slow
def test_a_kill_leaves_no_file(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    command = [sys.executable, "-c", KILLED]
    killed = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, check=False)
    assert killed.returncode == -signal.SIGKILL, killed.stderr
    assert int(killed.stdout) > 0
    assert not any(tmp_path.iterdir())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("config", "gib"), [("nine_billion.toml", 30), ("targets/experts.toml", 30)]
)
def test_the_targets_fit_a_small_host(config, gib, monkeypatch):
    spec = load(ROOT / "benchmarks" / config, {"data.seq": 8192})[0].spec
    monkeypatch.setattr(machine, "available_memory", lambda: gib << 30)
    monkeypatch.setattr(local_disk, "free_bytes", lambda file: 2 << 40)
    assert footprint_for(spec, plain=False).disk > 4 * gib << 30


EVALUATED = """
import sys, samebits
from samebits.system import machine
evaluate, machine.available_memory = samebits.evaluate, lambda: 100_000
print(evaluate(sys.argv[1], rows=8, ranks=2).loss)
"""


@pytest.mark.slow
def test_eval_reads_weights_that_do_not_fit_from_the_disk(tmp_path):
    samebits.train_reference(deep_job(), tmp_path)
    forking = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # so that the ranks inherit the patch
    command = [sys.executable, "-c", EVALUATED, tmp_path]
    done = subprocess.run(command, env=forking, capture_output=True, text=True, check=True)
    assert "kept on disk" in done.stderr
    assert float(done.stdout) == samebits.evaluate(tmp_path, rows=8, ranks=2).loss
