"""Survivors keep their sums of the steps under way, and compute only the missing leaves."""

import os
import random
import signal
import time
from functools import cache

import pytest
from msgspec.structs import replace

from samebits import job as jobs
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Generation, Steps
from samebits.training.loop import StepPart, take_steps
from tests.cluster.real import CONFIG, kill, ranks_of, session
from tests.cluster.test_increments import DELAYED, INTEGER, SUMS, with_increments
from tests.processes import alive

pytestmark = pytest.mark.slow

BATCH = 12  # leaves, in job.toml
TIED = (*INTEGER, "model.tied=true", "train.precision=bf16")
STAGED = {"layout__stages": 2, "layout__tp": 1, "cluster__min_hosts": 2}


@cache
def _reference(overrides):
    job = jobs.load(CONFIG, overrides)[0]
    trainer = Reference(job)
    return take_steps(job, range(1, 10**6), lambda _: StepPart(trainer.step()), None), []


def logged(run):
    return [record for entry in run.entries(Steps) for record in entry.records]


def check_rows(run):
    """Each stage's hosts answer for the whole batch between them, kept rows included."""
    batch = jobs.load(CONFIG, run.overrides)[0].spec.train.batch
    stages = {each.number: each.layout["stages"] for each in run.entries(Generation)}
    for entry in run.entries(Steps):
        for rows in (record.rows for record in entry.records):
            totals = {sum(rows[host] for host in x["hosts"]) for x in stages[entry.generation]}
            assert (totals or {sum(rows)}) == {batch}


def stop_and_compare(run):
    """Every logged record is the reference's, in all that doesn't depend on the layout."""
    run.stop()
    check_rows(run)
    steps, expected = _reference(run.overrides)
    alike = {"seconds": 0.0, "compute": (), "rows": (), "kept_rows": 0, "times": None}
    seen = set()
    for record in logged(run):
        assert not (record.step in seen and record.kept_rows), "kept sums served a redo"
        seen.add(record.step)
        while len(expected) < record.step:
            expected.append(next(steps).record)
        assert replace(record, **alike) == replace(expected[record.step - 1], **alike)


def start(run, overrides, *ranks, traps=("even claims", "use outboxes"), **settings):
    """With the usual `traps`, every replica has leaves in each step, and is able to keep them."""
    run.overrides = overrides
    for trap in "notes", "save every step", *traps:
        run.trap(trap).touch()
    for count in ranks:
        run.join(count, **SUMS, **settings)
    run.goes_on(len(ranks))
    with_increments(run, 1)


def notes(run, kind, step):
    """The process that wrote each such note."""
    lines = (line.split() for line in run.trap("notes").read_text().splitlines())
    return [int(line[2]) for line in lines if line[:2] == [kind, str(step)]]


def hold_a_rank(run, place, kind="Closed"):
    """Returns it and its step, once the step before is saved, and another host has such a note."""
    run.arm(place)
    held = run.caught(place)
    step = run.state.saved + 1
    while held in notes(run, "Closed", step):
        step += 1
    beside = set(session(os.getsid(held)))
    run.wait(lambda: run.state.saved == step - 1, "the step before to be saved")
    run.wait(lambda: set(notes(run, kind, step)) - beside, "other hosts' leaves")
    return held, step


def kill_host_of(run, rank):
    (launcher,) = (each for each in run.launchers if each.pid == os.getsid(rank))
    kill(*session(launcher.pid))
    launcher.wait()


def computed(run, step, batch=BATCH):
    """The rows of a step that were not kept."""
    run.wait(lambda: run.state.step >= step, f"step {step}")
    return batch - next(record.kept_rows or 0 for record in logged(run) if record.step == step)


@pytest.mark.parametrize("overrides", [TIED, DELAYED], ids=["tied", "delayed"])
def test_only_a_lost_host_s_leaves_are_computed_again(run, overrides):
    """With the delay, the survivors have sent those sums, and the next step is in their place."""
    start(run, overrides, 1, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "batch")
    last = step + (overrides == DELAYED)
    run.wait(lambda: len(notes(run, "Closed", last)) == 2, "the survivors to run out of leaves")
    lost = 1 + notes(run, "Passed", step).count(held)
    assert len(notes(run, "Passed", step)) < BATCH
    kept = len(notes(run, "Passed", step)) + 1 - lost
    kept_ahead = len(notes(run, "Passed", step + 1))
    kill_host_of(run, held)
    assert computed(run, step) == BATCH - kept < BATCH
    assert computed(run, step + 1) == BATCH - kept_ahead
    assert bool(kept_ahead) == (overrides == DELAYED)
    stop_and_compare(run)


@pytest.mark.parametrize(("place", "is_kept"), [("between terms", True), ("within a term", False)])
def test_a_rank_that_dies_in_a_backward_pass_leaves_its_sums_unless_they_are_torn(
    run, place, is_kept
):
    start(run, TIED, 1)
    leaves = 0
    while not leaves:  # until it is caught after a step's first leaf
        run.arm(place)
        held, step = run.caught(place), run.state.saved + 1
        while notes(run, "Closed", step):
            step += 1
        if not (leaves := len(notes(run, "Passed", step))):
            run.release(place)
    run.wait(lambda: run.state.saved == step - 1, "the step before to be saved")
    kill(held)
    assert computed(run, step) == BATCH - leaves * is_kept
    stop_and_compare(run)


def test_a_hung_rank_holds_up_no_recovery_and_its_host_keeps_the_other_replica_s_sums(run):
    start(run, TIED, 2, 2, layout__tp=1)
    held, step = hold_a_rank(run, "within a term")
    (beside,) = set(ranks_of(os.getsid(held))) - {held}
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the others to run out of leaves")
    kill_host_of(run, next(rank for rank in notes(run, "Closed", step) if rank != beside))
    assert computed(run, step) == BATCH - notes(run, "Passed", step).count(beside)
    stop_and_compare(run)


def test_a_host_that_returns_after_a_silence_brings_no_sums_into_the_same_step(run):
    """The others have meanwhile computed some of its leaves again."""
    start(run, TIED, 1, 1, 1, layout__tp=1, cluster__timeout=4)
    held, step = hold_a_rank(run, "between terms")
    run.wait(lambda: len(notes(run, "Closed", step)) == 2, "the others to run out of leaves")
    run.arm("batch")
    silent = session(os.getsid(held))
    kill(*silent, number=signal.SIGSTOP)
    second = run.caught("batch")
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the other to run out of leaves again")
    kept = [rank for rank in notes(run, "Passed", step) if rank != held]
    kill(*silent, number=signal.SIGCONT)
    run.wait(lambda: not alive(held), "the silent host to halt")
    time.sleep(2)  # for it to be admitted
    generation = run.state.generation
    kill(second)
    assert computed(run, step) == BATCH - len(kept)
    run.goes_on(3, after=generation)
    stop_and_compare(run)


def test_no_leaf_counts_twice_after_a_second_fault_in_the_same_step(run):
    start(run, TIED, 1, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "between terms")
    run.wait(lambda: len(notes(run, "Closed", step)) == 2, "the survivors to run out of leaves")
    run.arm("batch")
    kill_host_of(run, held)
    second = run.caught("batch")
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the other to run out of leaves again")
    kept = [rank for rank in notes(run, "Passed", step) if rank != held]
    kill(second)
    assert computed(run, step) == BATCH - len(kept)
    stop_and_compare(run)


@pytest.mark.parametrize("flip", ["flip sealed", "flip offer", "flip read"])
def test_sums_are_dropped_if_they_or_the_weights_that_they_read_changed_in_memory(run, flip):
    start(run, TIED, 1, 1, layout__tp=1)
    run.arm(flip)
    held, step = hold_a_rank(run, "batch")
    kill_host_of(run, held)
    assert computed(run, step) == BATCH
    stop_and_compare(run)


def test_no_host_keeps_sums_after_a_rank_has_crashed(run):
    start(run, TIED, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "batch")
    kill(held, number=signal.SIGSEGV)
    assert computed(run, step) == BATCH
    stop_and_compare(run)


@pytest.mark.parametrize("overrides", [TIED, DELAYED], ids=["tied", "delayed"])
@pytest.mark.parametrize(
    ("ranks", "layout"), [((2, 2), {"layout__tp": 2}), ((1, 1, 1, 1), STAGED)], ids=["tp", "stages"]
)
def test_ranks_that_are_killed_at_random_moments_cost_no_bit(run, overrides, ranks, layout):
    overrides = *overrides, "model.layers=2", "train.batch=40"
    start(run, overrides, *ranks, traps=["interim saves"], **layout)
    choose, steps = random.Random(0), []
    for _ in range(4):
        state = with_increments(run, 2)
        time.sleep(choose.uniform(0.05, 0.3))
        kill(choose.choice(ranks_of(choose.choice(run.launchers).pid)))
        steps.append(with_increments(run, 1, state.generation).current.checkpoint.step + 1)
    assert min(computed(run, step, 40) for step in steps) < 40
    stop_and_compare(run)
