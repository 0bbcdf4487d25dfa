"""Whole rows move between replicas from step to step, and no bit changes."""

import random
import time

import pytest

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import BatchAssignment
from samebits.training.host_memory import HostMemory
from samebits.training.kept_memory import KeptMemory
from tests.training import harness
from tests.training.harness import gather, job_of, llama, on_workers, reference, sharded, take_steps


def layout_of(ranks, **options):
    return harness.layout_of(ranks, stack_levels=8, **options)


def random_assignment(layout, leaves, seed):
    """Any subtrees, on any replicas."""
    rng = random.Random(seed)

    def subtrees(node):
        if node.size == 1 or (node.size <= 6 and rng.random() < 0.7):
            return [node]
        return [each for half in node.halves() for each in subtrees(half)]

    while True:
        own = [[] for _ in range(layout.replicas)]
        for node in subtrees(Span(0, leaves)):
            rng.choice(own).append(node)
        assignment = BatchAssignment(layout, leaves, own)
        if assignment.stack_levels() <= layout.stack_levels:
            return assignment


def reshuffle(worker, step):
    """A new assignment, and ranks that start at different times."""
    worker.compute._rebalancing.balancer = None
    worker.compute.adopt(random_assignment(worker.layout, worker.job.spec.graph.leaves, step))
    time.sleep(random.Random(100 * step + worker.rank).choice([0, 0, 0.02]))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "train"),
    [
        (layout_of([2, 1, 2], micro_batch=2), {}),
        (layout_of([2, 4], tp=2, micro_batch=3), {"precision": "bf16", "gradients": "bf16"}),
        (layout_of([3, 1, 2], tp=2, recompute=True), {"leaf_rows": 2, "batch": 22}),
    ],
    ids=["TP 1", "TP 2 in bf16", "TP 2 across hosts, recomputing"],
)
def test_any_assignment_in_every_step_change_no_bit(layout, train):
    """The model has dropout and tied weights. Replicas go from no work to most of it and back."""
    job = job_of(*llama(layers=3), **train)
    assert sharded(job, layout, range(1, 13), reshuffle) == reference(job, 12)


def test_a_lone_replica_refuses_several_subtrees():
    def work(worker):
        with pytest.raises(ValueError, match="one subtree"):
            worker.compute.adopt(BatchAssignment(worker.layout, 4, [[Span(0, 2), Span(2, 4)]]))
        return True

    assert all(on_workers(job_of(*llama(), batch=4), layout_of([1]), work))


@pytest.mark.slow
def test_the_held_out_loss_is_the_same_whoever_has_the_rows():
    job = job_of(*llama(layers=3), batch=4)

    def losses(before):
        def work(worker):
            found = []
            for step in (1, 2, 3):
                take_steps(worker, [step], before)
                found.append(worker.evaluate(job.data, 2))
            return found

        return on_workers(job, layout_of([2, 2], tp=2), work)

    assert losses(reshuffle) == losses(lambda *_: None)


@pytest.mark.slow
def test_a_really_slow_host_gets_less_work_and_no_bit_changes():
    job, steps = job_of(*llama(layers=3), batch=12), range(1, 11)

    def work(worker):
        batch, loads = worker.job.batch, []

        def slowly(step, leaves):
            time.sleep(0.2 * leaves.size)
            return batch(step, leaves)

        if worker.rank == 2:
            worker.job.batch = slowly
        result = take_steps(
            worker, steps, lambda w, _: loads.append(w.compute.assignment.leaves_of(2))
        )
        return result, tuple(loads), worker._memory.speeds[0]

    results, loads, paces = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, len(steps))
    ((first, *_, last),) = set(loads)
    assert first == 4 and last < 4
    ((*_, slow),) = {parts[0].record.compute for parts, _ in results}
    assert slow >= 0.2 * first and paces[2] >= 0.2 and min(paces) > 0


def test_speeds_from_an_earlier_generation_decide_the_first_step(monkeypatch):
    def remembering(spec, layout, host):
        kept = KeptMemory()
        kept.speeds[0] = [10, 40, 0][host]  # the last host is new
        return HostMemory(spec, layout, host, kept)

    monkeypatch.setattr(harness, "HostMemory", remembering)
    job = job_of(*llama(layers=3), batch=6)

    def work(worker):
        result = take_steps(worker, [1])
        return result[0][0].record.rows, result

    rows, results = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, 1)
    ((fast, slow, _),) = set(rows)
    assert fast > 2 > slow
