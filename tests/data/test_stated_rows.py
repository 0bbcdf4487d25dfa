"""A class that states its fingerprint has the rows that its run began with, or is refused."""

import threading
from functools import cached_property, partial
from unittest.mock import Mock

import pytest
from threadpoolctl import ThreadpoolController, threadpool_limits

import samebits
from samebits.api.training import job_for
from samebits.cluster.host.facts import terms_of
from samebits.compat import callers_rows
from samebits.config import Settings
from samebits.store import open_store
from samebits.store.log.entries import Ended, Generation
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.frozen.callers_rows import Line, digests


class Cached:
    """As a mean that is computed once, whose last bits show the script's threads."""

    def __init__(self, fingerprint="cached"):
        self.fingerprint = fingerprint

    @cached_property
    def threads(self):
        pools = ThreadpoolController().select(user_api="blas").lib_controllers
        return float(max(pool.num_threads for pool in pools))

    def __len__(self):
        return 8

    def __getitem__(self, index):
        return {"x": [index / 8, self.threads], "y": [0.5]}


def job(threads, form=lambda items: items, fingerprint="cached"):
    with threadpool_limits(threads, "blas"):
        return samebits.Job(Line(), form(Cached(fingerprint)), samebits.Train(4, 2))


@pytest.mark.parametrize(
    "form",
    [
        lambda items: items,
        lambda items: samebits.hold_out(items, 2)[0],
        lambda items: samebits.Mixture(one=(items, 1)),
    ],
)
def test_other_rows_are_refused_by_a_restart_a_fork_and_a_replay(tmp_path, form):
    run, other = tmp_path / "run", job(2, form)
    samebits.train_reference(job(1, form), run, until=2)
    for call in (
        lambda: samebits.train_reference(other, run),
        lambda: samebits.stored_job(run, other.data),
        lambda: samebits.fork(run, other, tmp_path / "fork"),
        lambda: samebits.replay(run, job=other, plain=True),
        lambda: samebits.replay(run, data=other.data, plain=True),
    ):
        with pytest.raises(samebits.Refused, match=r"other rows.*OMP_NUM_THREADS"):
            call()
    samebits.train_reference(job(1, form), run)
    samebits.train_reference(job(1, form), tmp_path / "whole")
    assert digests(run) == digests(tmp_path / "whole")


@pytest.mark.slow
@pytest.mark.parametrize("stops", [[2], [1, 2]])
@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=1)])
def test_so_they_are_in_a_run_of_an_earlier_release(tmp_path, monkeypatch, train, stops):
    run = tmp_path / "run"
    with monkeypatch.context() as patch:
        patch.setattr(callers_rows, "checked_row_samples", lambda *_: {})
        for until in stops:
            samebits.train_reference(job(1), run, until=until)
    head = RunLog.open(run).head
    for other in job(2), samebits.stored_job(run, job(2).data):
        with pytest.raises(samebits.Refused, match=rf"step {len(stops)} .*other rows.*OMP_NUM"):
            train(other, run)
    assert RunLog.open(run).head == head
    events = []
    for until in 3, 4:
        train(job(1), run, until=until, on_event=events.append)
    assert sum("Redoing step" in str(each) for each in events) == 1
    samebits.train_reference(job(1), tmp_path / "whole")
    assert digests(run) == digests(tmp_path / "whole")


def test_a_fork_with_another_fingerprint_keeps_its_own_rows(tmp_path):
    samebits.train_reference(job(1), tmp_path / "run", until=2)
    samebits.fork(tmp_path / "run", job(2, fingerprint="new"), fork := tmp_path / "fork")
    with pytest.raises(samebits.Refused, match="other rows"):
        samebits.train_reference(job(1, fingerprint="new"), fork)
    assert samebits.train_reference(job(2, fingerprint="new"), fork).step == 4


def test_hosts_that_begin_a_run_together_compare_their_rows(tmp_path):
    def facts(threads):
        made = job_for(open_store(tmp_path), job(threads), Settings(), None)
        return terms_of(made, Settings(), ()).facts

    one, two = facts(1), facts(2)
    assert one != two
    samebits.train_reference(job(1), tmp_path, until=1)
    assert facts(1) == one


def test_a_fingerprint_that_changed_after_the_spec_was_read_is_the_one_recorded(tmp_path):
    items = Cached("old")
    made = samebits.Job(Line(), items, samebits.Train(4, 2))
    samebits.train_reference(made, tmp_path / "old", until=1)
    assert made.spec.data
    items.fingerprint = "new"
    with pytest.raises(samebits.Refused, match="fingerprint"):
        samebits.train_reference(made, tmp_path / "old")
    samebits.train_reference(made, tmp_path / "new", until=1)
    samebits.train_reference(samebits.Job(Line(), items, samebits.Train(4, 2)), tmp_path / "new")


def test_an_earlier_releases_mixture_is_redone_up_to_a_step_that_has_the_source(
    tmp_path, monkeypatch
):
    def phased_in(items):
        return samebits.Mixture(a=({"x": [[0.5, 1.0]], "y": [[0.5]]}, 1), b=(items, [(3, 1)]))

    with monkeypatch.context() as patch:
        patch.setattr(callers_rows, "checked_row_samples", lambda *_: {})
        samebits.train_reference(job(1, phased_in), tmp_path, until=3)
    with pytest.raises(samebits.Refused, match=r"step 3 .*other rows"):
        samebits.train_reference(job(2, phased_in), tmp_path)
    assert samebits.train_reference(job(1, phased_in), tmp_path).step == 4


@pytest.mark.slow
def test_a_fork_of_an_earlier_releases_run_needs_its_rows_or_another_fingerprint(
    tmp_path, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(callers_rows, "checked_row_samples", lambda *_: {})
        samebits.train_reference(job(1), run := tmp_path / "run", until=2)
    with pytest.raises(samebits.Refused, match=r"step 1 .*other rows"):
        samebits.fork(run, job(2), tmp_path / "same")
    samebits.fork(run, job(1), tmp_path / "same")
    samebits.fork(run, job(2, fingerprint="new"), tmp_path / "new")


def test_so_it_does_if_no_rank_can_get_the_dataset(tmp_path, monkeypatch):
    def locked(items):
        items.lock = threading.Lock()
        return items

    with monkeypatch.context() as patch:
        patch.setattr(callers_rows, "checked_row_samples", lambda *_: {})
        samebits.train_reference(job(1, locked), run := tmp_path / "run", until=2)
    monkeypatch.setattr("samebits.transport.pipes._may_fork", lambda: False)
    with pytest.raises(samebits.Refused, match=r"step 1 .*other rows"):
        samebits.fork(run, job(2, locked), tmp_path / "fork")
    samebits.fork(run, job(1, locked), tmp_path / "fork")


@pytest.fixture
def earlier_run(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(callers_rows, "checked_row_samples", lambda *_: {})
        samebits.train_reference(job(1), tmp_path / "run", until=2)
    return tmp_path / "run"


@pytest.mark.parametrize(
    ("fault", "outcome"),
    [
        (samebits.SamebitsError("Rank 0 was killed by SIGKILL."), "other rows"),
        (samebits.Unavailable("The store is down."), "is down"),
    ],
)
def test_a_passing_fault_does_not_turn_the_check_off(earlier_run, monkeypatch, fault, outcome):
    monkeypatch.setattr("samebits.audit.computers.run_steps", Mock(side_effect=fault))
    with pytest.raises(samebits.SamebitsError, match=outcome):
        samebits.train(job(2), earlier_run, ranks=1)


def test_a_step_that_does_not_fit_this_machine_is_not_computed(earlier_run, monkeypatch, tmp_path):
    refusal = samebits.Refused("The job needs more memory.")
    monkeypatch.setattr("samebits.audit.computers.choose_layout", Mock(side_effect=refusal))
    with pytest.warns(UserWarning, match="stay unchecked"):
        samebits.fork(earlier_run, job(1), tmp_path / "fork")


@pytest.fixture
def disputed_run(earlier_run, monkeypatch):
    log = RunLog.open(earlier_run)
    log.append(Generation(2, "a-0", (Host("a-0", 1),), log.state.latest))
    log.append(Ended(2, "failed", "Step 1 was redone with digest 1, but not 2.", 4))
    monkeypatch.setenv("NODE_NAME", "sound")
    return earlier_run


def test_a_disputed_run_is_refused_with_nothing_voided_and_goes_on_after_a_rewind(disputed_run):
    head = RunLog.open(disputed_run).head
    with pytest.raises(samebits.Refused, match="needs a rewind"):
        samebits.train_reference(job(2), disputed_run)
    assert RunLog.open(disputed_run).head == head
    samebits.rewind(disputed_run, 0)
    assert samebits.train_reference(job(2), disputed_run).step == 4
