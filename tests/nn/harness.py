"""Runs a graph for one batch in any layout, with threads for the members of the TP group."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from typing import NamedTuple

import numpy as np

from samebits import nn
from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.calls.group import MOST_AHEAD, Alone
from samebits.config import Train
from samebits.graph.nodes import Field
from samebits.runtime.passes import ALL
from samebits.runtime.program import Forward, Program, activation_bytes, private_arena
from samebits.zero.buckets import local_shape


class Meeting:
    def __init__(self, size):
        self.size, self.barrier, self.slots = size, threading.Barrier(size), [None] * size
        self.changed, self.memories = threading.Condition(), {}
        self.arrivals, self.failed = [0] * size, False

    def abort(self):
        self.barrier.abort()
        with self.changed:
            self.failed = True
            self.changed.notify_all()


class ThreadGroup:
    """Members that exchange messages."""

    def __init__(self, meeting, index):
        self.meeting, self.size, self.index = meeting, meeting.size, index

    def exchange(self, op, value):
        self.meeting.slots[self.index] = op, value
        self.meeting.barrier.wait()
        ops, values = zip(*self.meeting.slots, strict=True)
        self.meeting.barrier.wait()
        assert set(ops) == {op}
        return values

    def all_reduce(self, op, leaves, out, fill, addends=()):
        share, root, mine = leaves // self.size, Span(0, leaves), {}
        for span in tree.cover(root, Span(self.index * share, (self.index + 1) * share)):
            mine[span] = np.full(out.shape, np.nan, np.float32)
            fill(span, mine[span])
        parts = {span: value for each in self.exchange(op, mine) for span, value in each.items()}
        assert len(set(self.exchange(op, tuple(each.tobytes() for each in addends)))) == 1
        out[...] = sum(addends, self.total(root, parts))

    def total(self, root, parts):
        return tree.fold(root, parts, np.add)

    def all_gather(self, op, part, out):
        assert part.dtype == out.dtype
        out[...] = self.exchange(op, part.copy())


class SharingGroup(ThreadGroup):
    """Members that share memory. Only one runs at a time, and as far ahead as its waits let it.

    So a missing wait, or a place that is reused too early, gives wrong numbers and not just a risk.
    """

    def __init__(self, meeting, index):
        super().__init__(meeting, index)
        self.waits = 0

    def memory(self, nbytes):
        return self.meeting.memories.setdefault(nbytes, np.full(nbytes, 0xFF, np.uint8))

    def begin(self, label):
        self.meeting.changed.release()
        try:
            self.exchange(label, None)
        finally:
            self.meeting.changed.acquire()

    def arrive(self):
        self.meeting.arrivals[self.index] += 1
        assert self.meeting.arrivals[self.index] - self.waits <= MOST_AHEAD
        self.meeting.changed.notify_all()

    def wait(self):
        meeting, self.waits = self.meeting, self.waits + 1
        meeting.changed.wait_for(lambda: meeting.failed or min(meeting.arrivals) >= self.waits)
        if meeting.failed:
            raise threading.BrokenBarrierError


def on_members(tp, work, group_type=SharingGroup):
    """`work(group)` on each member. One member's failure frees the others."""
    if tp == 1:
        return [work(Alone())]
    meeting = Meeting(tp)

    def member(index):
        try:
            with meeting.changed if group_type is SharingGroup else nullcontext():
                return work(group_type(meeting, index))
        except threading.BrokenBarrierError:
            return None
        except BaseException:
            meeting.abort()
            raise

    with ThreadPoolExecutor(tp) as pool:
        return list(pool.map(member, range(tp)))


def trace(model, batch, **train):
    fields = {name: Field(x.shape[1:], str(x.dtype)) for name, x in batch.items()}
    rows = len(next(iter(batch.values())))
    return nn.trace(model, fields, Train(steps=1, batch=rows, **train))


def random_weights(graph, seed=0, scale=0.3):
    """Initial weights with noise, so that no gain is 1 and no bias 0."""
    rng, weights = np.random.default_rng(seed), {}
    for info in graph.parameters:
        weight = weights[info.name] = nn.initial_rows(info, seed, 0, info.shape[0])
        weight[: info.rows] += scale * rng.standard_normal(weight[: info.rows].shape, np.float32)
    return weights


def working_copies(graph, weights):
    return {
        info.name: kernels.to_bf16(weights[info.name]) if info.downcast else weights[info.name]
        for info in graph.parameters
    }


class GradientAccumulator:
    def __init__(self, graph, tp=1):
        infos = {info.name: info for info in graph.parameters}
        self.shapes = [local_shape(infos[use.parameter], tp) for use in graph.uses]
        self.uses, self.gradients, self.finished = graph.uses, [], 0

    def dense(self, use, writer):
        assert use == self.finished and not self.uses[use].sparse
        self.gradients.append(np.full(self.shapes[use], np.nan, np.float32))
        writer(self.gradients[use], [])()
        self.finished += 1

    def sparse(self, use, rows, values):
        assert use == self.finished and self.uses[use].sparse and (np.diff(rows) > 0).all()
        self.gradients.append(np.zeros(self.shapes[use], np.float32))
        self.gradients[use][rows] = values
        self.finished += 1


class Result(NamedTuple):
    loss: np.float32
    count: int
    gradients: dict

    def bits(self):
        return self.loss.tobytes(), self.count, {k: v.tobytes() for k, v in self.gradients.items()}


def run(
    graph, weights, batch, tp=1, micro=None, recompute=False, step=1, group_type=None, passes=ALL
):
    """The summed loss and its gradients, which must be the same in both kinds of group.

    `micro` counts leaves.
    """
    if group_type is None:
        arguments = graph, weights, batch, tp, micro, recompute, step
        result = run(*arguments, SharingGroup, passes)
        assert tp == 1 or run(*arguments, ThreadGroup, passes).bits() == result.bits()
        return result
    root = Span(0, graph.leaves)

    def member(group):
        copies, values, count = working_copies(graph, weights), {}, 0
        for span in tree.split(root, micro or root.size):
            lo, hi = span.lo * graph.leaf_rows, span.hi * graph.leaf_rows
            sizes = activation_bytes(graph, hi - lo, tp, recompute, group_type is SharingGroup)
            arena = private_arena(sizes.own)
            arena[...] = 0xFF  # NaN, in case anything is read before it is written
            program = Program(
                graph, hi - lo, group, copies, 7, recompute, arena=arena, passes=passes
            )
            accumulator = GradientAccumulator(graph, tp)
            loss, targets = program.run(
                {k: v[lo:hi] for k, v in batch.items()}, step, lo, accumulator
            )
            assert accumulator.finished == len(graph.uses)
            values[span], count = [loss, *accumulator.gradients], count + targets
        loss, *uses = tree.fold(root, values, lambda a, b: list(map(np.add, a, b)))
        gradients = {}
        for use, gradient in zip(graph.uses, uses, strict=True):
            gradients[use.parameter] = gradients.get(use.parameter, 0) + gradient
        return Result(loss, count, gradients)

    results = on_members(tp, member, group_type)
    assert len({(each.loss.tobytes(), each.count) for each in results}) == 1
    gradients = {}
    for info in graph.parameters:
        parts = [each.gradients[info.name] for each in results if info.trainable]
        if parts:
            assert info.split or len({part.tobytes() for part in parts}) == 1, info.name
            gradients[info.name] = np.concatenate(parts) if info.split else parts[0]
    return results[0]._replace(gradients=gradients)


def token_batch(rows, length, vocab, seed=0):
    rng = np.random.default_rng(seed)
    tokens = rng.integers(0, vocab, (rows, length + 1), np.int32)
    tokens[0, :2] = vocab - 1
    mask = rng.random((rows, length)) < 0.8
    mask[0, 0] = True
    return {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": mask}


def predict(graph, weights, batch):
    rows = len(next(iter(batch.values())))
    return Forward(graph, [graph.output], rows, Alone(), weights).run(batch)[0]
