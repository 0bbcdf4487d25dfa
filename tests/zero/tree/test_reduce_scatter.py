import random
import time

import numpy as np
import pytest

from samebits.layout.assignment import evenly
from samebits.planning.costs import CostModel
from samebits.training.totals import Totals
from samebits.transport import window
from samebits.transport.mesh import PeerLost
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


def test_frames_keep_their_bytes_while_they_wait_in_line(monkeypatch):
    for name in "LEAST_BYTES", "LEAST_FRAMES", "ACK_BYTES":
        monkeypatch.setattr(window, name, 1)
    monkeypatch.setattr(window, "GAIN", 0)
    job = job_of(*llama(layers=3), batch=8)

    def work(worker):
        line, added, kinds = worker.mesh._window, {}, set()
        add, release, send = line.add, line.release, worker.mesh.send

        def adding(peer, size, frame):
            added[id(frame)] = b"".join(frame[2])
            add(peer, size, frame)

        def releasing(now):
            for frame, asks in release(now):
                assert b"".join(frame[2]) == added.pop(id(frame))
                yield frame, asks

        def sending(peer, step, op, buffers, bulk=False, **more):
            kinds.add((op.rstrip("0123456789 "), bulk))
            return send(peer, step, op, buffers, bulk, **more)

        worker.weights()
        worker._totals.all_reduce(Totals("the first weights have left", worker.rank))
        line.add, line.release, worker.mesh.send = adding, releasing, sending
        assert worker._memory.tree.space.ring_size < worker._memory.tree.space.dense_size / 2
        return take_steps(worker, [1, 2, 3]), kinds

    results, kinds = zip(*on_workers(job, layout_of([1, 1, 1]), work), strict=True)
    assert gather(results) == reference(job, 3)
    in_bulk = {kind for each in kinds for kind, bulk in each if bulk}
    assert in_bulk == {"gradients", "sparse gradients", "weights"}


def test_a_finished_subtree_leaves_before_the_final_pass_begins():
    job, layout = job_of(*llama(), batch=8), layout_of([1, 1, 1])
    subtrees = [sorted(nodes, key=lambda node: node.size) for nodes in evenly(layout, 8)]
    assert any(len(nodes) > 1 for nodes in subtrees)

    def work(worker):
        batch, nodes, sent_early = worker.job.batch, subtrees[worker.rank], []
        at_start = worker.mesh.sent_bytes

        def held_back(step, leaves):
            if leaves == nodes[-1]:
                deadline = time.monotonic() + 60 * (len(nodes) > 1)
                while worker.mesh.sent_bytes == at_start and time.monotonic() < deadline:
                    time.sleep(0.01)
                sent_early.append(worker.mesh.sent_bytes > at_start)
            return batch(step, leaves)

        worker.job.batch = held_back
        return take_steps(worker, [1]), sent_early

    results, sent_early = zip(*on_workers(job, layout, work), strict=True)
    assert list(sent_early) == [[len(nodes) > 1] for nodes in subtrees]
    assert gather(results) == reference(job, 1)


@pytest.mark.timeout(120)
def test_hosts_finish_backward_before_others_begin_and_owners_hold_no_more_than_estimated():
    """Two hosts are a whole pass late, which leaves the most subtrees without a sibling."""
    job, layout = job_of(*llama(layers=3), batch=6, gradients="bf16"), layout_of([1] * 6)
    subtrees = evenly(layout, 6)
    late = {rank for rank, (leaf,) in enumerate(subtrees) if leaf.lo in (1, 3)}

    def work(worker):
        passes, sums, held = worker.compute.passes, worker.compute._reduce_scatter._sums, []
        add = sums.add

        def in_turn(step):
            for other in set(range(6)) - late if worker.rank in late else ():
                worker.mesh.receive(other, step, "done").wait()
            totals = passes(step)
            for other in () if worker.rank in late else late:
                worker.mesh.send(other, step, "done", [b"."])
            return totals

        def counted(bucket, node, value):
            add(bucket, node, value)
            held.append(sum(each == bucket for each, _ in list(sums._waiting)))

        worker.compute.passes, sums.add = in_turn, counted
        worker._totals.all_reduce(Totals("all are counting", worker.rank))
        return take_steps(worker, [1]), max(held)

    results, held = zip(*on_workers(job, layout, work), strict=True)
    assert gather(results) == reference(job, 1)
    assert max(held) == CostModel(job.spec, layout)._most_waiting(0) == 4


@pytest.mark.parametrize("ranks", [[2, 2], [2, 1, 3]], ids=str)
def test_replicas_that_drift_apart_with_several_subtrees_each(ranks):
    job = job_of(*llama(layers=2), batch=13)

    def drift(worker, step):
        time.sleep(random.Random(100 * step + worker.rank).choice([0, 0, 0.03]))

    layout = layout_of(ranks, micro_batch=2)
    assert sharded(job, layout, range(1, 7), drift) == reference(job, 6)


@pytest.mark.parametrize(
    ("label", "problem"),
    [((10**6, 0, 1), "owns nothing in bucket"), ((0, 0, 1), "bytes, and not 2"), ((), "only 2")],
)
def test_a_frame_that_fits_no_bucket_ends_the_generation(label, problem):
    def work(worker):
        worker.weights()
        worker.close, worker.mesh._on_failure = lambda: None, None
        if worker.rank:
            worker.mesh.receive(0, 1, "ready").wait()
            worker.mesh.send(0, 1, "gradients", [np.array(label, "<u4"), b"ab"])
        else:
            worker.mesh.send(1, 1, "ready", [b"."])
        with pytest.raises(PeerLost) as lost:
            worker.mesh.pending()[0].wait()
        return str(lost.value)

    assert problem in on_workers(job_of(*llama()), layout_of([1, 1]), work, small_buckets=False)[0]
