"""Replicas that take the micro-batches in turn, and keep no stack of their own."""

import time

import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.arithmetic.tree import Span
from samebits.layout.assignment import BatchAssignment
from samebits.planning.costs import CostModel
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


def waves(ranks, tp=1, micro_batch=1, **rest):
    return layout_of([ranks], tp, micro_batch, waves=True, **rest)


@pytest.mark.slow
@given(st.integers(2, 9), st.integers(1, 4), st.integers(1, 60))
def test_no_shipment_waits_for_a_later_pass_of_any_replica(replicas, micro_batch, leaves):
    assignment = BatchAssignment.even(waves(replicas, 1, micro_batch), leaves)
    turn = {
        each.leaves: number
        for replica in range(replicas)
        for number, each in enumerate(assignment.micro_batches(replica))
    }
    assert [leaf for span in sorted(turn) for leaf in range(*span)] == list(range(leaves))
    parts = assignment.parts_on(0, 0)
    assert {part.leaves for part in parts} == set(turn)
    for node in assignment.shipped_by(0, 0):
        inside = [part.leaves for part in parts if part.node == node]
        assert len({turn[span] for span in inside}) == 1
        assert Span(inside[0].lo, inside[-1].hi) == node


@pytest.mark.parametrize(
    ("layout", "train", "small_buckets"),
    [
        (waves(2), {"precision": "fp32"}, True),
        (waves(3, micro_batch=2), {"precision": "bf16", "gradients": "bf16"}, True),
        (waves(4, tp=2, recompute=True), {"precision": "int8"}, True),
        (waves(5), {"precision": "bf16", "ramp": ((1, 3), (2, 7))}, False),
    ],
    ids=str,
)
def test_waves_equal_the_reference(layout, train, small_buckets):
    job = job_of(*llama(layers=2), **train)
    assert sharded(job, layout, range(1, 5), small_buckets=small_buckets) == reference(job, 4)


@pytest.mark.slow
def test_a_late_owner_holds_the_next_wave_back():
    job = job_of(*llama(seq=32, dim=64, vocab=4000), precision="bf16")

    def slow(worker, step):
        if worker.rank == 1 and step == 1:
            ship = worker.compute._reduce_scatter._ship_dense
            worker.compute._reduce_scatter._ship_dense = lambda *args: (
                time.sleep(0.003),
                ship(*args),
            )

    assert sharded(job, waves(3), range(1, 3), slow) == reference(job, 2)


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "batch", "most"), [(2, 16, 3), (3, 8, 3)])
def test_owners_hold_no_more_subtrees_than_estimated(ranks, batch, most):
    """Waves of three don't fit a tree of eight, so its subtrees may come in any order."""
    job, layout = job_of(*llama(), batch=batch), waves(ranks)

    def work(worker):
        sums, held = worker.compute._reduce_scatter._sums, [0]
        add = sums.add

        def noting(bucket, node, value):
            add(bucket, node, value)
            held.append(sum(each == bucket for each, _ in sums._waiting))

        sums.add = noting
        time.sleep(0.3 * (worker.rank == ranks - 1))
        worker.step(1)
        return max(held)

    assert CostModel(job.spec, layout)._most_waiting(0) == most
    assert 0 < max(on_workers(job, layout, work)) <= most


@pytest.mark.slow
def test_an_untied_embedding_has_no_dense_summed_gradient():
    job = job_of(*llama(dim=64, layers=6, tied=False), batch=4)

    def work(worker):
        assert "embed.weight" not in worker.optimizer.gradients.dense
        return take_steps(worker, [1, 2])

    assert gather(on_workers(job, waves(2), work)) == reference(job, 2)
