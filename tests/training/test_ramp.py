"""A batch that ramps: its rows, and its bits in every layout and across restarts."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

import samebits
from samebits.errors import Refused
from tests import jobs
from tests.jobs import small_job
from tests.training.harness import job_of, layout_of, llama, reference, sharded

RAMP = ((2, 1), (3, 6), (5, 3), (6, 10))


def ramping(**changes):
    return small_job(**{"train__batch": 8, "train__ramp": [[3, 1], [7, 5]], **changes})


def results(run):
    return [(step.loss, step.tokens, step.digest) for step in samebits.committed_steps(run)]


def test_each_step_takes_the_rows_after_the_last_ones():
    spec = job_of(*llama(), ramp=RAMP).spec
    edges = [0, 1, 2, 8, 11, 14, 24, 35, 46]
    assert [spec.rows(step) for step in range(1, 9)] == list(pairwise(edges))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"train__ramp": [[3, 2], [3, 4]]}, "must rise"),
        ({"train__ramp": [[3, 9]]}, "9 rows through step 3"),
        ({"train__leaf_rows": 2}, "multiple of train.leaf_rows"),
        ({"train__ramp": [[3, 0]]}, "train.ramp"),
    ],
)
def test_a_ramp_that_does_not_fit_is_refused(changes, message):
    with pytest.raises(Refused, match=message):
        ramping(**changes)


@pytest.mark.slow
@pytest.mark.parametrize(
    "layout",
    [
        layout_of([2], 2, micro_batch=2),
        layout_of([3], micro_batch=1),
        layout_of([2, 1, 2]),
        layout_of([3, 1, 2], 2, micro_batch=2),
        layout_of([2, 2, 2], 2, micro_batch=1, stack_levels=3),
    ],
    ids=lambda layout: layout.describe(),
)
def test_every_layout_equals_the_reference_with_hosts_that_begin_without_rows(layout):
    job = job_of(*llama(layers=2), ramp=RAMP, gradients="bf16")
    assert sharded(job, layout, range(1, 9)) == reference(job, 8)


@pytest.mark.slow
def test_a_ramp_equals_a_chain_of_forks_and_resumes_and_replays_at_any_step(tmp_path):
    samebits.train_reference(small_job(train__batch=1), tmp_path / "a", until=3)
    samebits.fork(tmp_path / "a", small_job(train__batch=5), tmp_path / "b")
    samebits.train_reference(small_job(train__batch=5), tmp_path / "b", until=7)
    samebits.fork(tmp_path / "b", small_job(train__batch=8), tmp_path / "c")
    samebits.train_reference(small_job(train__batch=8), tmp_path / "c")
    expected = [step for name in "abc" for step in results(tmp_path / name)]

    job, run = ramping(), tmp_path / "run"
    samebits.train(job, run, ranks=3, hosts=3, until=5)
    samebits.train(job, run, ranks=2, until=7)
    samebits.train(job, run, ranks=4, tp=2, hosts=2)
    assert results(run) == expected
    replayed = samebits.replay(run, data=job.data, ranks=2)
    assert (replayed.ok, replayed.equal) == (True, 12)


def test_a_fork_with_another_ramp_goes_on_from_its_parents_rows():
    parent = ramping().spec
    child = replace(parent, train=replace(parent.train, ramp=((6, 2),))).after(parent, 4)
    assert [child.rows(step) for step in (5, 6, 7)] == [(8, 10), (10, 12), (12, 20)]


def test_plan_shows_each_batchs_step_and_counts_the_rows_that_are_taken():
    job = ramping()
    found = samebits.plan(job, ranks=2, tp=1, memory=1)
    one, five = found.now.ramp
    assert [(one.last, one.rows), (five.last, five.rows)] == [(3, 1), (7, 5)]
    assert one.step_seconds < five.step_seconds < found.now.step_seconds
    assert found.epochs == {"data": (3 * 1 + 4 * 5 + 5 * 8) / len(job.data)}
    shown = jobs.samebits("plan", jobs.TINY, "--ranks", 2, "--set", "train.ramp=[[30, 2]]").stdout
    assert "2 rows through step 30: " in shown
