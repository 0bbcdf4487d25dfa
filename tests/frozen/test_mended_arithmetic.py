"""Runs from before and after arithmetic was mended keep their bits. If one fails, fix the code."""

import shutil

import pytest
from msgspec.structs import replace

import samebits
from samebits.spec import Spec
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.later_runs import steps_of
from tests.frozen.mended_arithmetic import JOBS, SAVED, STORED
from tests.frozen.test_later_runs import assert_opens_whole


def stored_steps(release, name):
    return (STORED / release / f"{name}.txt").read_text()


@pytest.mark.parametrize("name", JOBS)
def test_an_earlier_run_opens_whole_replays_and_resumes_on_ranks(name, tmp_path):
    assert_opens_whole(run := STORED / "before" / name)
    data = JOBS[name]().data
    replayed = samebits.replay(run, data=data, plain=True)
    assert (replayed.ok, replayed.equal) == (True, SAVED)
    run = shutil.copytree(run, tmp_path / name)
    samebits.train(samebits.stored_job(run, data), run, ranks=3)
    assert steps_of(run) == stored_steps("before", name)


@pytest.mark.parametrize("name", JOBS)
def test_the_unedited_script_resumes_them_unless_it_balances_routers(name, tmp_path):
    job, run = JOBS[name](), shutil.copytree(STORED / "before" / name, tmp_path / name)
    if name == "balanced":
        with pytest.raises(samebits.Refused, match="stored_job"):
            samebits.train_reference(job, run)
        job = samebits.stored_job(run, job.data)
    samebits.train_reference(job, run)
    assert steps_of(run) == stored_steps("before", name)


@pytest.mark.parametrize("name", JOBS)
def test_a_mended_spec_gives_its_stored_steps_on_each_instruction_set(name, tmp_path):
    spec = Spec.decode((STORED / "after" / f"{name}.json").read_bytes())
    job = samebits.Job.stored(spec, JOBS[name]().data)
    for isa in (*INSTRUCTION_SETS, "numpy"):
        samebits.train_reference(job, tmp_path / isa, plain=True, overrides={"layout.isa": isa})
        assert steps_of(tmp_path / isa) == stored_steps("after", name)


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_the_same_code_gives_them_on_ranks_through_a_resume(name, tmp_path):
    job = JOBS[name]()
    job = job.with_spec(replace(job.spec, uncapped_sums=False))  # which came later
    samebits.train(job, tmp_path, ranks=2, hosts=2, until=SAVED)
    samebits.train(JOBS[name](), tmp_path, ranks=3)
    assert steps_of(tmp_path) == stored_steps("after", name)


@pytest.mark.parametrize("name", JOBS)
def test_each_job_met_what_was_mended(name):
    assert stored_steps("before", name) != stored_steps("after", name)


@pytest.mark.parametrize(("name", "flaw"), [("sums", "integer sums"), ("padded", "softmax")])
def test_an_earlier_run_names_what_it_keeps_and_its_fork_has_that_mended(name, flaw, tmp_path):
    def told(run):
        events = []
        samebits.train_reference(JOBS[name](), run, until=SAVED + 1, on_event=events.append)
        return any(flaw in getattr(event, "text", "") for event in events)

    run = shutil.copytree(STORED / "before" / name, tmp_path / name)
    samebits.fork(run, JOBS[name](), tmp_path / "fork")
    assert (told(run), told(tmp_path / "fork")) == (True, False)


def test_a_fork_keeps_the_roles_that_decided_its_moments(tmp_path):
    run = shutil.copytree(STORED / "before" / "roles", tmp_path / "run")
    samebits.fork(run, JOBS["roles"](), tmp_path / "fork")
    assert samebits.train_reference(JOBS["roles"](), tmp_path / "fork").reason == "finished"
