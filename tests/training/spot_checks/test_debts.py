"""A host that has had rows, and then gets none."""

import pytest

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import BatchAssignment
from samebits.store import open_store
from samebits.store.checkpoints.snapshot import write_shards
from samebits.training.spot_checks import debts
from samebits.trust.faults import Checks, Passed
from tests.training import test_balancing
from tests.training.harness import commit, gather, job_of, llama, on_workers, take_steps
from tests.training.spot_checks.test_checks import ALWAYS

HOSTS = "abc"
LAYOUT = test_balancing.layout_of([1, 1, 1])
REMEMBERED = 30


def rounds_of(steps, has_rows, checkpoint=None):
    """`has_rows(step)` is for the last host."""

    def work(worker):
        debts.STEPS_REMEMBERED, rounds = REMEMBERED, []
        worker.compute._rebalancing.balancer = None
        for step in steps:
            own = [[Span(0, 1)], [Span(1, 2)], []]
            own[2 if has_rows(step) else 1].append(Span(2, 4))
            worker.compute.adopt(BatchAssignment(LAYOUT, 4, own))
            rounds += filter(None, [worker.step(step).spot_checks])
        return rounds

    return on_workers(job_of(*llama(), batch=4), LAYOUT, work, checkpoint, spot_checks=ALWAYS)[0]


def logged(checks, rounds):
    for each in rounds:
        passed = Passed(each.agreed, max(each.cleared - 1, 0), each.turns, each.lapsed)
        checks = checks.after_pass(passed, HOSTS)
    return checks


@pytest.mark.slow
def test_its_last_rows_are_never_cleared_though_later_steps_are():
    rounds = rounds_of(range(1, 90), lambda step: step <= 20)
    checks = logged(Checks().after_start(HOSTS, 0, 0), rounds)
    assert not checks.is_checked(20)
    assert checks.is_checked(2) and checks.is_checked(21) and checks.is_checked(60)


def saved_after(steps, folder):
    job = job_of(*llama(), batch=4)

    def work(worker):
        result = take_steps(worker, range(1, steps + 1))
        blocks = sorted((block.id, arrays) for block, arrays in worker.optimizer.blocks())
        return result, write_shards(open_store(folder), steps, 1, worker.rank, blocks)

    results, shards = zip(*on_workers(job, LAYOUT, work), strict=True)
    return commit(job, folder, steps, gather(results).steps[-1][-1], shards)


@pytest.mark.slow
def test_a_restart_forgives_nothing(tmp_path):
    checkpoint = saved_after(5, tmp_path)
    restarted = Checks().after_start(HOSTS, 0, 0).after_start(HOSTS, 5, 5)
    without_rows = logged(restarted, rounds_of(range(6, 75), lambda _: False, checkpoint))
    assert not without_rows.is_checked(5) and without_rows.is_checked(6)
    with_rows = logged(restarted, rounds_of(range(6, 30), lambda _: True, checkpoint))
    assert with_rows.is_checked(5)
