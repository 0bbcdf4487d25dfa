import random
import time

import pytest

from samebits.layout.assignment import BatchAssignment
from samebits.layout.balancing import REST, RETRY, LoadBalancer
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
)

EVEN = BatchAssignment(layout_of([1, 1, 1, 1]), 32)


def loads_after(balancer, steps, paces, seconds_a_gradient=0):
    for _ in range(steps):
        assignment = balancer.assignment
        compute = {host: load * paces[host] for host, load in enumerate(assignment.loads) if load}
        link = seconds_a_gradient * max(len(assignment.shipped_by(host, 0)) for host in range(4))
        balancer.observe(compute, max(*compute.values(), link))
    return balancer.assignment.loads


def warm_pacer(levels=8):
    balancer = LoadBalancer(EVEN, levels)
    assert loads_after(balancer, REST, [1, 1, 1, 1]) == [8] * 4
    return balancer


def test_a_slow_host_gets_less_and_then_its_share_back():
    balancer = warm_pacer()
    assert loads_after(balancer, 3, [1, 1, 2, 1])[2] < 8
    loads = loads_after(balancer, 2 * REST, [1, 1, 2, 1])
    assert loads[2] <= 5 and max(loads) <= 10
    assert loads_after(balancer, 3 * REST, [1, 1, 1.1, 1]) == [8] * 4


def test_assignments_that_a_slow_link_makes_worse_are_undone_and_tried_again_later():
    balancer, paces = warm_pacer(), [1, 1, 2, 1]
    assert loads_after(balancer, 3, paces, seconds_a_gradient=10)[2] < 8
    assert loads_after(balancer, REST, paces, seconds_a_gradient=10) == [8] * 4
    for _ in range(RETRY - REST):
        assert loads_after(balancer, 1, paces, seconds_a_gradient=10) == [8] * 4
    loads_after(balancer, REST, paces)
    for _ in range(RETRY):
        assert loads_after(balancer, 1, paces)[2] < 8


def test_late_steps_and_small_differences_change_nothing():
    balancer, chance = warm_pacer(), random.Random(0)
    for step in range(300):
        paces = [chance.uniform(0.93, 1.07) for _ in range(4)]
        paces[2] *= 9 if step % 3 == 0 else 1
        assert loads_after(balancer, 1, paces) == [8] * 4


def test_a_host_left_with_no_work_is_tried_again():
    balancer = warm_pacer()
    assert loads_after(balancer, REST, [1, 1, 100, 1])[2] == 0
    assert loads_after(balancer, RETRY + REST, [1, 1, 1, 1]) == [8] * 4


def test_assignments_that_need_more_memory_than_was_planned_are_not_taken():
    """Second subtrees take room on every host to receive, though no level to compute."""
    assert loads_after(warm_pacer(EVEN.depth()), 20, [1, 1, 3, 1]) == [8] * 4
    assert loads_after(warm_pacer(EVEN.depth() + 1), 20, [1, 1, 3, 1])[2] < 8


def test_a_really_slow_host_gets_less_work_and_no_bit_changes():
    job, steps = job_of(*llama(), batch=12), range(1, 11)

    def work(worker):
        batch, loads = worker.job.batch, []

        def slowly(step, leaves):
            time.sleep(0.2 * leaves.size)
            return batch(step, leaves)

        if worker.rank == 2:
            worker.job.batch = slowly
        result = take_steps(worker, steps, lambda w, _: loads.append(w.assignment.loads[2]))
        return result, tuple(loads)

    layout = layout_of([1, 1, 1], spare_levels=3)
    results, loads = zip(*on_workers(job, layout, work), strict=True)
    assert gather(results) == reference(job, len(steps))
    ((first, *_, last),) = set(loads)
    assert first == 4 and last < 4
    ((*_, slow),) = {parts[0].record.compute for parts, _ in results}
    assert slow >= 0.2 * first


@pytest.mark.parametrize(
    "layout",
    [
        layout_of([2, 1, 3], micro_batch=2, spare_levels=8),
        layout_of([3, 1, 4], tp=2, micro_batch=3, spare_levels=8),
    ],
    ids=["TP 1", "TP 2 across hosts"],
)
def test_new_assignments_at_every_step_change_no_bit(layout):
    """Hosts go from no leaves to all of them and back."""
    job = job_of(*llama(), batch=23)

    def reshuffle(worker, step):
        paces = random.Random(step).choices([1, 2, 5, 100], k=len(layout.ranks))
        worker._balancer.assignment = BatchAssignment(layout, 23, paces)
        worker._balancer.observe = lambda *_: None

    assert sharded(job, layout, range(1, 25), reshuffle) == reference(job, 24)
