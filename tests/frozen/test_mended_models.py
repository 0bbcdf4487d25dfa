"""Runs that release 0.3.0 traced wrongly keep their bits, and their unedited scripts."""

import shutil

import pytest

import samebits
from samebits.spec import Spec
from samebits.store import RunLog
from tests import needs
from tests.frozen.mended_models import JOBS, STORED, steps_of


@pytest.fixture(params=JOBS)
def name(request):
    if request.param in ("target", "imported"):
        needs.module("torch")
    return request.param


def test_its_script_resumes_and_replays_it_though_a_new_run_differs(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    assert JOBS[name]().graph != Spec.decode(RunLog.open(run).spec()).graph
    samebits.train(JOBS[name](), run, ranks=2)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    replayed = samebits.replay(run, job=JOBS[name](), ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 4)


def test_its_script_forks_it_and_then_trains_the_fork(tmp_path, name):
    parent = shutil.copytree(STORED / name, tmp_path / "run")
    with pytest.warns(UserWarning, match="as its parent's release did"):
        samebits.fork(parent, JOBS[name](), tmp_path / "fork")
    samebits.train_reference(JOBS[name](), tmp_path / "fork")
    last = steps_of(tmp_path / "fork").splitlines()[-1]
    assert last == (STORED / f"{name}.txt").read_text().splitlines()[-1]
