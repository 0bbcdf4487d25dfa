"""Faults in the midst of lockstep's passes, with integer sums. No leaf is lost or counts twice."""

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
    """Each stage's hosts answer for the whole batch between them."""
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
    alike = {"seconds": 0.0, "compute": (), "rows": (), "times": None}
    for record in logged(run):
        while len(expected) < record.step:
            expected.append(next(steps).record)
        assert replace(record, **alike) == replace(expected[record.step - 1], **alike)


def start(run, overrides, *ranks, traps=("even claims",), **settings):
    """With the usual `traps`, every replica has leaves in each step."""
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


def hold_a_rank(run, place):
    """Returns it and its step, once the step before is saved, and another host is out of leaves."""
    run.arm(place)
    held = run.caught(place)
    step = run.state.saved + 1
    while held in notes(run, "Closed", step):
        step += 1
    beside = set(session(os.getsid(held)))
    run.wait(lambda: run.state.saved == step - 1, "the step before to be saved")
    run.wait(lambda: set(notes(run, "Closed", step)) - beside, "other hosts' leaves")
    return held, step


def kill_host_of(run, rank):
    (launcher,) = (each for each in run.launchers if each.pid == os.getsid(rank))
    kill(*session(launcher.pid))
    launcher.wait()


def finishes(run, step):
    run.wait(lambda: run.state.step >= step, f"step {step}")


@pytest.mark.parametrize("overrides", [TIED, DELAYED], ids=["tied", "delayed"])
def test_a_host_is_lost_once_the_others_have_run_out_of_leaves(run, overrides):
    """With the delay, the survivors have sent those sums, and the next step is in their place."""
    start(run, overrides, 1, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "batch")
    last = step + (overrides == DELAYED)
    run.wait(lambda: len(notes(run, "Closed", last)) == 2, "the survivors to run out of leaves")
    kill_host_of(run, held)
    finishes(run, step + 1)
    stop_and_compare(run)


def test_a_hung_rank_holds_up_no_recovery(run):
    start(run, TIED, 2, 2, layout__tp=1)
    held, step = hold_a_rank(run, "backward")
    (beside,) = set(ranks_of(os.getsid(held))) - {held}
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the others to run out of leaves")
    kill_host_of(run, next(rank for rank in notes(run, "Closed", step) if rank != beside))
    finishes(run, step)
    stop_and_compare(run)


def test_a_host_that_returns_after_a_silence_brings_no_sums_into_the_same_step(run):
    start(run, TIED, 1, 1, 1, layout__tp=1, cluster__timeout=4)
    held, step = hold_a_rank(run, "backward")
    run.wait(lambda: len(notes(run, "Closed", step)) == 2, "the others to run out of leaves")
    run.arm("batch")
    silent = session(os.getsid(held))
    kill(*silent, number=signal.SIGSTOP)
    second = run.caught("batch")
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the other to run out of leaves again")
    kill(*silent, number=signal.SIGCONT)
    run.wait(lambda: not alive(held), "the silent host to halt")
    time.sleep(2)  # for it to be admitted
    generation = run.state.generation
    kill(second)
    finishes(run, step)
    run.goes_on(3, after=generation)
    stop_and_compare(run)


def test_no_leaf_counts_twice_after_a_second_fault_in_the_same_step(run):
    start(run, TIED, 1, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "backward")
    run.wait(lambda: len(notes(run, "Closed", step)) == 2, "the survivors to run out of leaves")
    run.arm("batch")
    kill_host_of(run, held)
    second = run.caught("batch")
    run.wait(lambda: len(notes(run, "Closed", step)) == 3, "the other to run out of leaves again")
    kill(second)
    finishes(run, step)
    stop_and_compare(run)


@pytest.mark.parametrize("overrides", [TIED, DELAYED], ids=["tied", "delayed"])
@pytest.mark.parametrize(
    ("ranks", "layout"), [((2, 2), {"layout__tp": 2}), ((1, 1, 1, 1), STAGED)], ids=["tp", "stages"]
)
def test_ranks_that_are_killed_at_random_moments_cost_no_bit(run, overrides, ranks, layout):
    overrides = *overrides, "model.layers=2", "train.batch=40"
    start(run, overrides, *ranks, traps=["interim saves"], **layout)
    choose = random.Random(0)
    for _ in range(4):
        state = with_increments(run, 2)
        time.sleep(choose.uniform(0.05, 0.3))
        kill(choose.choice(ranks_of(choose.choice(run.launchers).pid)))
        with_increments(run, 1, state.generation)
    stop_and_compare(run)
