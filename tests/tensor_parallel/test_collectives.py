"""Both kinds of group, on real processes: over TCP, and in shared memory."""

import re
import time

import numpy as np
import pytest

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.calls.group import MOST_AHEAD
from samebits.errors import Refused
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.program import Forward
from samebits.tensor_parallel.shared_memory import GroupMemory, SharedGroup
from samebits.tensor_parallel.tcp import MeshGroup
from samebits.training.spawn import run_ranks
from tests.nn import harness

SHAPES = [(1, 5), (3, 7, 9), (11,), (301, 130), (2, 65, 257)]


def on_ranks(size, function):
    def work(host, rank, memory, process):
        return function(MeshGroup(process.mesh, range(size)))

    return run_ranks([1] * size, lambda host: None, work)


def on_sharing_ranks(size, function):
    def work(host, rank, memory, process):
        return function(SharedGroup(memory, rank))

    return run_ranks([size], lambda host: GroupMemory(size), work)


def leaf(index, shape):
    rng = np.random.default_rng([index, *shape])
    return np.ldexp(rng.standard_normal(shape, np.float32), rng.integers(-8, 8, shape, np.int32))


def subtree(span, shape):
    return tree.fold(span, {one: leaf(one.lo, shape) for one in tree.split(span, 1)}, np.add)


def fill(span, buffer):
    buffer[...] = subtree(span, buffer.shape)


def addends(shape):
    return [leaf(100, shape), np.broadcast_to(leaf(101, shape[-1:]), shape)]


@pytest.mark.parametrize(("size", "leaves"), [(1, 4), (2, 6), (3, 24), (4, 4), (5, 15), (8, 24)])
def test_every_member_gets_the_trees_sum(size, leaves):
    def reduce_all(group):
        results = []
        for shape in SHAPES:
            for extra in ([], addends(shape)):
                out = np.empty(shape, np.float32)
                group.all_reduce("sum", leaves, out, fill, extra)
                results.append(out.tobytes())
        return results

    expected = []
    for shape in SHAPES:
        total, (first, second) = subtree(Span(0, leaves), shape), addends(shape)
        expected += [total.tobytes(), (total + first + second).tobytes()]
    assert on_ranks(size, reduce_all) == [expected] * size
    in_rank_order = sum(leaf(index, SHAPES[-1]) for index in range(leaves))
    assert in_rank_order.tobytes() != expected[-2]


@pytest.mark.parametrize("size", [1, 2, 3])
def test_gather_takes_strided_parts_of_any_type_back_to_back(size):
    def part(rank, turn):
        dtype = (np.float32, np.uint16, np.int32)[turn % 3]
        return (np.arange(60).reshape(6, 10) * turn + rank).astype(dtype)[:, ::2]

    def gather_all(group):
        wrong = 0
        for turn in range(200):
            out = np.empty((size, 6, 5), part(0, turn).dtype)
            group.all_gather("parts", part(group.index, turn), out)
            wrong += out.tobytes() != np.stack([part(i, turn) for i in range(size)]).tobytes()
        return wrong

    assert on_ranks(size, gather_all) == [0] * size


def test_members_that_call_different_collectives_all_name_both():
    def disagree(group):
        out = np.zeros((3, 4), np.float32)
        with pytest.raises(Refused) as refusal:
            if group.index == 2:
                group.all_gather("blocks.0.keys", out[0].copy(), out)
            else:
                group.all_reduce("blocks.0.mlp.down", 3, out, lambda span, buffer: buffer.fill(1))
        return str(refusal.value)

    for message in on_ranks(3, disagree):
        assert "TP rank 0 called all_reduce [3, 4] for blocks.0.mlp.down" in message
        assert "TP rank 2 called all_gather [3, 4] for blocks.0.keys" in message


def test_members_whose_programs_differ_are_all_refused_before_they_share_anything():
    batch = harness.token_batch(4, 8, 37)
    graph = harness.trace(Llama(LlamaConfig(16, 1, 4, 32, 37)), batch)
    weights = harness.random_weights(graph)

    def disagree(group):
        rows = 2 if group.index == 2 else 4
        program = Forward(graph, [graph.loss], rows, group, weights)
        with pytest.raises(Refused) as refusal:
            program.run({name: x[:rows] for name, x in batch.items()})
        return str(refusal.value)

    for message in on_sharing_ranks(4, disagree):
        assert re.search(r"TP rank 0 called plan \S+, and TP rank 2 called plan", message)


def test_a_wait_returns_only_once_all_have_arrived_there_however_far_ahead_they_are():
    def work(group):
        marks, early = group.memory(4 * group.size).view(np.int32), 0
        for point in range(1, 300 + MOST_AHEAD):
            if point % 37 == group.index:
                time.sleep(0.003)
            marks[group.index] = point
            group.arrive()
            if point >= MOST_AHEAD:
                group.wait()
                early += int(marks.min() <= point - MOST_AHEAD)
        return early

    assert on_sharing_ranks(4, work) == [0] * 4
