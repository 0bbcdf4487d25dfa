"""Runs with what 0.3.0 added open whole, replay and resume. If one fails, fix the code."""

import shutil

import msgspec
import pytest

import samebits
from samebits.arithmetic import kernels
from samebits.store import RunLog, open_store
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import holds
from tests.frozen.third_release import STORED, replay, resume

STEPS = {"integer": 20, "delayed": 36, "weighted": 7}


@pytest.mark.parametrize("name", STEPS)
def test_it_opens_whole(name):
    run = STORED / name
    files = sorted(run.glob("log/*/*.json"))
    for record, file in zip(RunLog(open_store(run)).history(), files, strict=True):
        stored = msgspec.json.decode(file.read_bytes())
        del stored["format"]
        assert holds(msgspec.json.decode(msgspec.json.encode(record)), stored), file
    assert samebits.verify(run).ok
    assert len(samebits.committed_steps(run)) == STEPS[name]
    assert (STORED / f"{name}.txt").read_text().startswith(steps_of(run))


@pytest.mark.parametrize("name", STEPS)
@pytest.mark.parametrize("isa", kernels.instruction_sets())
def test_it_replays_on_each_instruction_set(name, isa):
    replayed = replay(STORED / name, name, isa, ranks=2, threads=1)
    assert (replayed.ok, replayed.equal) == (True, STEPS[name])


@pytest.mark.parametrize("name", STEPS)
def test_it_replays_in_the_plain_interpreter(name):
    replayed = replay(STORED / name, name, plain=True)
    assert (replayed.ok, replayed.equal) == (True, STEPS[name])


@pytest.mark.parametrize("name", STEPS)
def test_it_resumes_at_another_size(name, tmp_path):
    resume(run := shutil.copytree(STORED / name, tmp_path / name), name, ranks=3, threads=1)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.verify(run).ok
