"""Spot checks on real processes: they find planted faults, and raise no other alarm."""

import pytest

from samebits.arithmetic.tree import Span
from samebits.config import Optimizer
from samebits.layout.assignment import BatchAssignment
from samebits.results.spot_checks import Kind
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from tests.training import test_balancing
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)
from tests.training.spot_checks import bad_core

ALWAYS = 1e9  # a budget that pays for a full round in every step, on any machine
STEPS = 20
MUON = Optimizer(kind="muon", lr=3e-3)
LATE = {"optimizer": MUON, "gradients": "integer", "delay": 1}


def rounds_with(layout, faults, optimizer=None, errs=lambda step: True, machines=()):
    """The rounds up to the first difference. `faults` has some ranks' phase and kernels."""
    job = job_of(*llama(), optimizer)

    def work(host, rank, memory, process):
        for phase, *how in faults.get(rank, ()):
            bad_core.plant(phase, errs, *how)
        worker, rounds = Worker(job, layout, memory, process, ALWAYS, None, machines), []
        worker.state.initialize()
        for step in range(1, 2 * STEPS):
            if checked := worker.step(step).spot_checks:
                rounds.append(checked)
                if checked.difference:
                    break
        worker.close()
        return tuple(rounds)

    def prepare(host):
        return HostMemory(job.spec, layout, host)

    rounds, *others = spawn.run_ranks(layout.ranks, prepare, work)
    assert all(each == rounds for each in others)
    return rounds


@pytest.mark.parametrize(
    ("phase", "kernel", "optimizer"),
    [
        ("forward", "matmul", None),
        ("backward", "attention_backward", None),
        ("reduction", "add", None),
        ("update", "adamw", None),
        ("update", "sgd", MUON),
    ],
)
def test_a_third_host_confirms_who_computed_wrongly(phase, kernel, optimizer):
    last = rounds_with(layout_of([1, 2, 1]), {2: [(phase, [kernel])]}, optimizer)[-1]
    found = last.difference
    assert (found.kind, found.step) == (Kind(phase, kernel), last.step)
    assert found.wrong == found.original
    assert (found.wrong.host, found.wrong.rank) == (1, 2)
    assert {found.checker.host, found.third.host} == {0, 2}


@pytest.mark.slow
def test_a_checker_that_computes_wrongly_is_the_one_to_blame():
    found = rounds_with(layout_of([1, 1, 1]), {1: [("redo", ["norm"])]})[-1].difference
    assert found.wrong == found.checker
    assert found.wrong.host == 1


@pytest.mark.parametrize("ranks", [[1], [2], [1, 1], [1, 0, 1]], ids=str)
def test_with_fewer_than_three_hosts_nobody_can_tell(ranks):
    found = rounds_with(layout_of(ranks), {0: [("forward", None)]})[-1].difference
    assert (found.original.rank, found.checker.rank) == (0, sum(ranks) - 1)
    assert (found.third, found.wrong) == (None, None)


def test_no_step_is_cleared_from_the_first_that_a_core_got_wrong():
    faults = {0: [("backward", None)]}
    rounds = rounds_with(layout_of([1, 1, 1]), faults, errs=lambda step: step >= STEPS)
    assert rounds[-1].difference.step >= STEPS
    assert rounds[0].cleared == 0
    assert STEPS - 12 < rounds[-1].cleared < STEPS


def rounds_with_rare_rows(errs, steps):
    """The last of three hosts has rows only in every 25th step, as a very slow one may."""
    job, layout = job_of(*llama(), batch=4), test_balancing.layout_of([1, 1, 1])

    def work(host, rank, memory, process):
        if rank == 2:
            bad_core.plant("backward", errs, ["attention_backward"])
        worker, rounds = Worker(job, layout, memory, process, ALWAYS), []
        worker.state.initialize()
        worker.compute._rebalancing.balancer = None
        for step in range(1, steps + 1):
            own = [[Span(0, 2)], [], []]
            own[2 if step % 25 == 0 else 1].append(Span(2, 4))
            worker.compute.adopt(BatchAssignment(layout, 4, own))
            rounds += filter(None, [worker.step(step).spot_checks])
            if rounds and rounds[-1].difference:
                break
        worker.close()
        return tuple(rounds)

    return spawn.run_ranks(layout.ranks, lambda host: HostMemory(job.spec, layout, host), work)[0]


@pytest.mark.slow
@pytest.mark.parametrize("first", [25, 50])
def test_a_host_that_seldom_has_rows_is_checked_before_its_steps_are_cleared(first):
    last = rounds_with_rare_rows(lambda step: step >= first, first + 80)[-1]
    assert last.cleared < first
    assert last.difference.wrong.host == 2


@pytest.mark.slow
def test_steps_are_cleared_though_a_sound_host_seldom_has_rows():
    assert rounds_with_rare_rows(lambda step: False, 100)[-1].cleared >= 25


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "changes", "before"),
    [
        (layout_of([4, 2], tp=2, micro_batch=2), {"precision": "int8", "gradients": "bf16"}, None),
        (layout_of([3, 0, 1], tp=2, recompute=True), {"optimizer": MUON, "skip": (5, 6)}, None),
        (layout_of([1, 2, 1]), {"batch": 2, "precision": "bf16"}, None),
        (test_balancing.layout_of([2, 1, 1], micro_batch=2), {}, test_balancing.reshuffle),
        (layout_of([2, 2, 2], tp=2, micro_batch=1), LATE, None),
    ],
    ids=["int8", "TP over TCP, Muon, skips", "hosts without rows", "moving rows", "delay"],
)
def test_sound_hosts_agree_on_every_kind_and_no_bit_moves(layout, changes, before):
    job = job_of(*llama(layers=2), **changes)

    def train(worker):
        return take_steps(worker, range(1, STEPS + 1), before or (lambda *_: None))

    results = on_workers(job, layout, train, spot_checks=ALWAYS)
    assert gather(results) == reference(job, STEPS)
    rounds = [part.spot_checks for part in results[0][0] if part.spot_checks]
    assert [each.difference for each in rounds] == [None] * len(rounds)
    assert {kind.phase for each in rounds for kind in each.kinds} == set(bad_core.KERNELS)
    if not before and "optimizer" not in changes:  # or how many calls a rank makes is chance
        assert rounds[-1].cleared
    assert sum(each.agreed for each in rounds) > 4 * len(rounds)


def test_steps_that_skip_the_update_are_not_cleared_by_it():
    job = job_of(*llama(), skip=tuple(range(3, STEPS + 1)))
    steps = range(1, STEPS + 1)
    results = on_workers(job, layout_of([1]), lambda w: take_steps(w, steps), spot_checks=ALWAYS)
    assert results[0][0][-1].spot_checks.cleared == 0


def test_a_budget_of_0_checks_nothing():
    job = job_of(*llama())
    results = on_workers(job, layout_of([1, 1]), lambda worker: take_steps(worker, range(1, 7)))
    assert {part.spot_checks for parts, _ in results for part in parts} == {None}
