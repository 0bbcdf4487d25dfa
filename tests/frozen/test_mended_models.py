"""Runs that release 0.3.0 traced wrongly keep their bits."""

import shutil

import pytest

import samebits
from samebits.spec import Spec
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.frozen.mended_models import JOBS, STORED, steps_of


@pytest.fixture(params=JOBS)
def name(request):
    if request.param in ("target", "imported"):
        needs.module("torch")
    return request.param


@pytest.mark.slow
def test_it_resumes_and_replays_from_its_stored_graph(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    script = JOBS[name]()
    job = samebits.stored_job(run, script.data, weights=script.weights)
    samebits.train(job, run, ranks=2)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    replayed = samebits.replay(run, job=job, ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 4)


def test_its_script_is_refused_since_it_traces_to_another_graph(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    with pytest.raises(samebits.Refused, match="stored_job"):
        samebits.train_reference(JOBS[name](), run)
    assert len(samebits.committed_steps(run)) == 2


@pytest.mark.parametrize("name", ["metric", "padded"], indirect=True)
def test_its_stored_job_forks_it_and_then_trains_the_fork(tmp_path, name):
    parent, script = shutil.copytree(STORED / name, tmp_path / "run"), JOBS[name]()
    job = samebits.stored_job(parent, script.data, weights=script.weights)
    samebits.fork(parent, job, tmp_path / "fork")
    samebits.train_reference(job, tmp_path / "fork")
    last = steps_of(tmp_path / "fork").splitlines()[-1]
    assert last == (STORED / f"{name}.txt").read_text().splitlines()[-1]


@pytest.mark.parametrize("name", ["target", "padded"], indirect=True)
def test_a_fork_with_its_script_gets_the_graph_that_the_script_has_now(tmp_path, name):
    parent = shutil.copytree(STORED / name, tmp_path / "run")
    assert samebits.fork(parent, JOBS[name](), tmp_path / "fork")[1]
    assert Spec.decode(RunLog.open(tmp_path / "fork").spec()).graph == JOBS[name]().graph
