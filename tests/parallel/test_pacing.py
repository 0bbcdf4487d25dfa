import random
import time

import pytest

from samebits.parallel.pacing import RETRY_WINDOWS, WINDOW, Pacer
from samebits.parallel.shares import Shares
from tests.parallel.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
)

EVEN = Shares(layout_of([1, 1, 1, 1]), 32)


def loads_after(pacer, steps, paces, seconds_a_gradient=0):
    for _ in range(steps):
        shares = pacer.shares
        compute = max(shares.loads[host] * pace for host, pace in enumerate(paces))
        link = seconds_a_gradient * max(len(shares.shipped_by(host, 0)) for host in range(4))
        working = {host: pace for host, pace in enumerate(paces) if shares.loads[host]}
        pacer.observe(working, max(compute, link))
    return [pacer.shares.loads[host] for host in range(4)]


def test_a_slow_host_gets_less_and_then_its_share_back():
    pacer = Pacer(EVEN, levels=8)
    loads = loads_after(pacer, WINDOW, [1, 1, 2, 1])
    assert loads[2] <= 5 and max(loads) <= 10
    assert loads_after(pacer, WINDOW, [1, 1, 1.1, 1]) == [8] * 4


def test_shares_that_a_slow_link_makes_worse_are_undone_and_tried_again_later():
    pacer, paces = Pacer(EVEN, levels=8), [1, 1, 2, 1]
    assert loads_after(pacer, WINDOW, paces, seconds_a_gradient=10)[2] < 8
    for _ in range(RETRY_WINDOWS):
        assert loads_after(pacer, WINDOW, paces, seconds_a_gradient=10) == [8] * 4
    for _ in range(RETRY_WINDOWS):
        assert loads_after(pacer, WINDOW, paces)[2] < 8


def test_a_few_late_steps_change_nothing():
    pacer = Pacer(EVEN, levels=8)
    loads_after(pacer, WINDOW - 1, [1, 1, 9, 1])
    assert loads_after(pacer, 1, [1, 1, 1, 1]) == [8] * 4


def test_a_host_left_with_no_work_is_tried_again():
    pacer = Pacer(EVEN, levels=8)
    assert loads_after(pacer, WINDOW, [1, 1, 100, 1])[2] == 0
    assert loads_after(pacer, WINDOW * RETRY_WINDOWS, [1, 1, 1, 1]) == [8] * 4


def test_shares_that_need_more_memory_than_was_planned_are_not_taken():
    assert loads_after(Pacer(EVEN, EVEN.depth()), WINDOW, [1, 1, 2, 1]) == [8] * 4


def test_a_really_slow_host_gets_less_work_and_no_bit_changes():
    job, steps = job_of(*llama(), batch=12), range(1, 2 * WINDOW + 3)

    def work(worker):
        batch, loads = worker.job.batch, []

        def slowly(step, leaves):
            time.sleep(0.2 * leaves.size)
            return batch(step, leaves)

        if worker.rank == 2:
            worker.job.batch = slowly
        result = take_steps(worker, steps, lambda w, _: loads.append(w.shares.loads[2]))
        return result, tuple(loads)

    layout = layout_of([1, 1, 1], spare_levels=3)
    results, loads = zip(*on_workers(job, layout, work), strict=True)
    assert gather(results) == reference(job, len(steps))
    ((first, *_, last),) = set(loads)
    assert first == 4 and last < 4
    ((*_, slow),) = {parts[0].compute for parts, _ in results}
    assert slow >= 0.2 * first


@pytest.mark.parametrize(
    "layout",
    [
        layout_of([2, 1, 3], micro_batch=2, spare_levels=8),
        layout_of([3, 1, 4], tp=2, micro_batch=3, spare_levels=8),
    ],
    ids=["TP 1", "TP 2 across hosts"],
)
def test_new_shares_at_every_step_change_no_bit(layout):
    """Hosts go from no leaves to all of them and back."""
    job = job_of(*llama(), batch=23)

    def reshuffle(worker, step):
        paces = random.Random(step).choices([1, 2, 5, 100], k=len(layout.ranks))
        worker._pacer.shares = Shares(layout, 23, paces)

    assert sharded(job, layout, range(1, 25), reshuffle) == reference(job, 24)
