"""Rows that move between replicas at a layer's edge, on real processes, against the reference."""

import os
import random
import signal
import time
from itertools import pairwise

import pytest

from samebits.arithmetic.tree import Span
from samebits.errors import SamebitsError
from samebits.layout.stages import MOST_LANES, SPARE_LEVELS, Stage
from samebits.runtime.stage import Pause
from samebits.training import stage_runner
from samebits.training.host_memory import HostMemory, RememberedSpeeds
from tests.training import harness
from tests.training.harness import gather, job_of, llama, on_workers, reference, sharded, take_steps


def layout_of(ranks, **options):
    return harness.layout_of(ranks, replica_bytes=1 << 30, **options)


def random_stages(layout, leaves, segments, seed):
    """Any subtrees, each whole or in a pipeline through any replicas, with any number of lanes."""
    rng = random.Random(seed)

    def subtrees(node):
        if node.size == 1 or (node.size <= 6 and rng.random() < 0.7):
            return [node]
        return [each for half in node.halves() for each in subtrees(half)]

    while True:
        stages = []
        for node in subtrees(Span(0, leaves)):
            count = rng.randint(1, min(layout.replicas, segments, 4))
            edges = [0, *sorted(rng.sample(range(1, segments), count - 1)), segments]
            size = rng.randint(1, min(node.size, layout.micro_batch))
            replicas = rng.sample(range(layout.replicas), count)
            for (lo, hi), replica in zip(pairwise(edges), replicas, strict=True):
                lanes = 0 if count == 1 else rng.randint(1, 3) if lo else 1
                stages.append(Stage(node, Span(lo, hi), replica, size, lanes))
        own = [[x for x in stages if x.replica == replica] for replica in range(layout.replicas)]
        if all(
            sum(x.lanes for x in each) <= MOST_LANES
            and sum(max(1, len(x.passes).bit_length() - 1) for x in each) <= SPARE_LEVELS
            for each in own
        ):
            return stages


def reshuffle(worker, step):
    """New stages, and ranks that start at different times."""
    worker._rebalancing.balancer = None
    segments, leaves = worker._memory.buckets.segments, worker.job.spec.graph.leaves
    assert segments > 3
    worker.adopt(random_stages(worker.layout, leaves, segments, step))
    time.sleep(random.Random(100 * step + worker.rank).choice([0, 0, 0.02]))


@pytest.mark.parametrize(
    ("layout", "train"),
    [
        (layout_of([2, 1, 2], micro_batch=2), {}),
        (layout_of([2, 4], tp=2, micro_batch=3), {"precision": "bf16", "gradients": "bf16"}),
        (layout_of([3, 1, 2], tp=2, recompute=True, backlog=True), {"leaf_rows": 2, "batch": 22}),
    ],
    ids=["TP 1", "TP 2 in bf16", "TP 2 across hosts, recomputing"],
)
def test_any_stages_in_every_step_change_no_bit(layout, train):
    """The model has dropout and tied weights. Replicas go from no work to most of it and back."""
    job = job_of(*llama(layers=3), **train)
    assert sharded(job, layout, range(1, 13), reshuffle) == reference(job, 12)


def test_a_lone_replica_refuses_several_stages():
    def work(worker):
        with pytest.raises(ValueError, match="one stage"):
            worker.adopt([Stage(Span(lo, lo + 2), Span(0, 1), 0, 1) for lo in (0, 2)])
        return True

    assert all(on_workers(job_of(*llama(), batch=4), layout_of([1]), work))


def handed_over(worker, _=None):
    """Replica 1 does the last layers of replica 0's rows."""
    worker._rebalancing.balancer = None
    segments = worker._memory.buckets.segments
    worker.adopt(
        [
            Stage(Span(0, 2), Span(2, segments), 0, 1, 2),
            Stage(Span(0, 2), Span(0, 2), 1, 1, 1),
            Stage(Span(2, 4), Span(0, segments), 1, 2),
        ]
    )


def test_a_taker_pauses_its_own_pass_and_a_giver_works_while_it_waits():
    job = job_of(*llama(layers=3), batch=4)

    def work(worker):
        runner, order = worker._runner, []
        advance = runner._advance

        def watched(lane, to_next_cut):
            each = lane[0]
            advance(lane, to_next_cut)
            order.append((each.micro_batch.leaves.lo, each.pause and each.pause.name))
            if worker.rank == 0 and len(order) == 2:
                worker.mesh.send(1, 1, "both have left", [b"."])
            if worker.rank == 1 and order[-1] == (2, "AT_CUT") and len(order) == 2:
                worker.mesh.receive(0, 1, "both have left").wait()

        def held_back(step, leaves, batch=worker.job.batch):
            if worker.rank == 0 and leaves.lo == 0:
                worker.mesh.receive(1, 1, "begun").wait()
            if leaves.lo == 2:
                worker.mesh.send(0, 1, "begun", [b"."])
            return batch(step, leaves)

        runner._advance, worker.job.batch = watched, held_back
        return take_steps(worker, [1], handed_over), order

    results, (giver, taker) = zip(*on_workers(job, layout_of([1, 1]), work), strict=True)
    assert gather(results) == reference(job, 1)
    ends = [each for each in giver if each[1] != "AT_CUT"]
    assert ends == [(0, "FOR_GRADIENTS"), (1, "FOR_GRADIENTS"), (0, None), (1, None)]
    waits = [(0, "FOR_ACTIVATIONS"), (2, "AT_CUT"), (0, None), (1, "FOR_ACTIVATIONS"), (1, None)]
    assert taker == [*waits, (2, None)]


@pytest.mark.parametrize(("lanes", "alone"), [(2, [0, 1]), (3, [0]), (4, [])])
def test_a_giver_s_last_passes_go_backward_together(lanes, alone):
    """So each layer's gradient can leave while all of them still have work to hide it behind."""
    job = job_of(*llama(layers=3), batch=4)

    def work(worker):
        worker._rebalancing.balancer = None
        segments, runner, order = worker._memory.buckets.segments, worker._runner, []
        rows, advance = Span(0, 4), runner._advance
        worker.adopt(
            [Stage(rows, Span(1, segments), 0, 1, lanes), Stage(rows, Span(0, 1), 1, 1, 1)]
        )

        def watched(lane, to_next_cut):
            each = lane[0]
            order.extend([each.number] * each.backward)
            advance(lane, to_next_cut)
            if each.pause is Pause.FOR_GRADIENTS:  # as if the taker took no time
                while True not in each.neighbours.arrived:
                    time.sleep(0.001)

        runner._advance = watched
        return take_steps(worker, [1]), order, segments

    results, (order, _), (segments, _) = zip(*on_workers(job, layout_of([1, 1]), work), strict=True)
    assert gather(results) == reference(job, 1)
    assert segments > 3 and order == alone + [*range(len(alone), 4)] * (segments - 1)


@pytest.mark.parametrize("gradients", [False, True], ids=["the giver", "the taker"])
def test_a_rank_that_dies_in_a_hand_over_ends_the_step_on_all(gradients):
    def work(worker):
        send = stage_runner._Neighbours.send

        def dying(self, back, slices):
            if back == gradients and worker.rank % 2:
                os.kill(os.getpid(), signal.SIGKILL)
            send(self, back, slices)

        stage_runner._Neighbours.send = dying
        take_steps(worker, [1], handed_over)

    with pytest.raises(SamebitsError, match=f"ank {1 + 2 * gradients}"):
        on_workers(job_of(*llama(layers=3), batch=4), layout_of([2, 2], tp=2), work)


def test_the_held_out_loss_is_the_same_between_hand_overs():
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


def test_a_really_slow_host_gets_less_work_and_no_bit_changes():
    job, steps = job_of(*llama(layers=3), batch=12), range(1, 11)

    def work(worker):
        batch, loads = worker.job.batch, []

        def slowly(step, leaves):
            time.sleep(0.2 * leaves.size)
            return batch(step, leaves)

        if worker.rank == 2:
            worker.job.batch = slowly
        result = take_steps(worker, steps, lambda w, _: loads.append(w.assignment.leaves_of(2)))
        return result, tuple(loads), worker._memory.speeds[0]

    results, loads, paces = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, len(steps))
    ((first, *_, last),) = set(loads)
    assert first == 4 and last < 4
    ((*_, slow),) = {parts[0].record.compute for parts, _ in results}
    assert slow >= 0.2 * first and paces[2] >= 0.2 and min(paces) > 0


def test_speeds_from_an_earlier_generation_decide_the_first_step(monkeypatch):
    def remembering(spec, layout, host):
        speeds = RememberedSpeeds()
        speeds.values[0] = [10, 20, 0][host]  # the last host is new
        return HostMemory(spec, layout, host, speeds)

    monkeypatch.setattr(harness, "HostMemory", remembering)
    job = job_of(*llama(layers=3), batch=6)

    def work(worker):
        return tuple(worker.assignment.stages), take_steps(worker, [1])

    stages, results = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, 1)
    (stages,) = set(stages)
    assert any(stage.lanes for stage in stages)
