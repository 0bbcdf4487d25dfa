"""Runs of 0.3.0 that began from weights keep their bits, and their exports stay verified."""

import shutil

import pytest

import samebits
from tests import needs
from tests.frozen.later_runs import steps_of
from tests.frozen.starting_weights import NAMES, STORED, data_of, job_of

MISPLACED = ("shared", "teacher")
pytestmark = pytest.mark.filterwarnings("ignore:.*not used")


@pytest.mark.slow
@pytest.mark.parametrize("name", NAMES)
def test_it_resumes_and_replays_from_its_stored_graph(name, tmp_path):
    run = shutil.copytree(STORED / name, tmp_path / name)
    weights = samebits.pretrained(STORED / "base")[1] if name == "teacher" else None
    job = samebits.stored_job(run, data_of(name), weights=weights)
    samebits.train(job, run, ranks=1)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    replayed = samebits.replay(run, job=job, ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 4)


@pytest.mark.parametrize("name", MISPLACED)
def test_a_script_whose_weights_go_elsewhere_now_is_refused(name, tmp_path):
    with pytest.raises(samebits.Refused, match=r"starting weights.*stored_job"):
        samebits.train(job_of(name), shutil.copytree(STORED / name, tmp_path / name), ranks=1)


@pytest.mark.parametrize("name", [name for name in NAMES if name not in MISPLACED])
def test_its_script_resumes_it(name, tmp_path):
    if name == "buffers":
        needs.module("torch")
    run = shutil.copytree(STORED / name, tmp_path / name)
    samebits.train(job_of(name), run, ranks=1)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()


@pytest.mark.parametrize("name", NAMES)
def test_its_export_is_verified(name):
    assert samebits.verify_export(STORED / f"{name}.export", STORED / name).ok
