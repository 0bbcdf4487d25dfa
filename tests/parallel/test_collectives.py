"""One suite for both kinds of group: over shared memory, and over TCP."""

import numpy as np
import pytest

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.parallel.collectives import GroupMemory, MeshGroup, SharedGroup
from samebits.parallel.local import run_ranks

SHAPES = [(1, 5), (3, 7, 9), (11,), (301, 130), (2, 65, 257)]


@pytest.fixture(params=["shared memory", "tcp"])
def on_members(request):
    over_tcp = request.param == "tcp"

    def run(size, leaves, function):
        def work(host, rank, memory, mesh):
            return function(MeshGroup(mesh, range(size)) if over_tcp else SharedGroup(memory, rank))

        hosts = [1] * size if over_tcp else [size]
        return run_ranks(hosts, lambda host: GroupMemory(size, 1 << 18, leaves), work)

    return run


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
def test_every_member_gets_the_trees_sum(on_members, size, leaves):
    def reduce_all(group):
        results = []
        for shape in SHAPES:
            for extra in ([], addends(shape)):
                out = np.empty(shape, np.float32)
                group.reduce("sum", leaves, out, fill, extra)
                results.append(out.tobytes())
        return results

    expected = []
    for shape in SHAPES:
        total, (first, second) = subtree(Span(0, leaves), shape), addends(shape)
        expected += [total.tobytes(), (total + first + second).tobytes()]
    assert on_members(size, leaves, reduce_all) == [expected] * size
    in_rank_order = sum(leaf(index, SHAPES[-1]) for index in range(leaves))
    assert in_rank_order.tobytes() != expected[-2]


@pytest.mark.parametrize(("size", "leaves"), [(1, 4), (3, 24), (4, 4), (4, 12)])
@pytest.mark.parametrize("shape", [(24,), (12, 5, 7)])
def test_scatter_gives_each_member_its_rows_of_the_sum(on_members, size, leaves, shape):
    def scatter(group):
        addend = np.split(leaf(100, shape), size)[group.index]
        out = np.empty_like(addend)
        group.scatter("sum", leaves, out, fill, [addend])
        return out.tobytes()

    expected = subtree(Span(0, leaves), shape) + leaf(100, shape)
    assert b"".join(on_members(size, leaves, scatter)) == expected.tobytes()


@pytest.mark.parametrize("size", [1, 2, 3])
def test_gather_takes_strided_parts_of_any_type_back_to_back(on_members, size):
    def part(member, turn):
        dtype = (np.float32, np.uint16, np.int32)[turn % 3]
        return (np.arange(60).reshape(6, 10) * turn + member).astype(dtype)[:, ::2]

    def gather_all(group):
        wrong = 0
        for turn in range(200):
            out = np.empty((size, 6, 5), part(0, turn).dtype)
            group.gather("parts", part(group.index, turn), out)
            wrong += out.tobytes() != np.stack([part(i, turn) for i in range(size)]).tobytes()
        return wrong

    assert on_members(size, size, gather_all) == [0] * size


def test_members_that_call_different_collectives_all_name_both(on_members):
    def disagree(group):
        out = np.zeros((3, 4), np.float32)
        with pytest.raises(Refused) as refusal:
            if group.index == 2:
                group.gather("blocks.0.keys", out[0].copy(), out)
            else:
                group.reduce("blocks.0.mlp.down", 3, out, lambda span, buffer: buffer.fill(1))
        return str(refusal.value)

    for message in on_members(3, 3, disagree):
        assert "member 0 called reduce [3, 4] for blocks.0.mlp.down" in message
        assert "member 2 called gather [3, 4] for blocks.0.keys" in message
