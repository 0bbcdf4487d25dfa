import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.layout.assignment import BatchAssignment, by_pace
from tests.training.harness import layout_of


def paced(layout, leaves, paces, most=2):
    return BatchAssignment(layout, leaves, by_pace(layout, leaves, paces, most))


@st.composite
def layouts(draw):
    tp = draw(st.integers(1, 4))
    ranks = draw(st.lists(st.integers(0, 9), min_size=1, max_size=6))
    ranks[-1] += -sum(ranks) % tp or tp
    return layout_of(ranks, tp, draw(st.integers(1, 9)))


@given(layouts(), st.integers(1, 200))
def test_no_replica_has_more_than_the_batch_forces(layout, leaves):
    assignment = BatchAssignment.even(layout, leaves)
    counts = [assignment.leaves_of(replica) for replica in range(layout.replicas)]
    assert (sum(counts), max(counts)) == (leaves, -(-leaves // layout.replicas))


@pytest.mark.slow
@given(layouts(), st.integers(1, 200), st.lists(st.floats(0.1, 10), min_size=6, max_size=6))
def test_passes_and_shipped_subtrees_rebuild_the_one_tree(layout, leaves, paces):
    """Values are nested sets here, so that equal means the same additions in the same shape."""

    def add(left, right):
        return frozenset([left, right])

    def whole(span):
        return span.lo if span.size == 1 else add(*map(whole, span.halves()))

    assignment = paced(layout, leaves, paces)
    finished, stacks = {}, [{} for _ in range(layout.replicas)]
    for replica, stack in enumerate(stacks):
        for each in assignment.micro_batches(replica):
            assert each.leaves.size <= layout.micro_batch
            value = whole(each.leaves)
            for level in each.addends:
                value = add(value, stack.pop(level))
            if each.finishes:
                finished[each.subtree] = value
            if not each.streams:
                assert each.level not in stack and each.level < assignment.stack_levels()
                stack[each.level] = value
    for tp_rank in range(layout.tp):
        shipped = {}
        for host in range(len(layout.ranks)):
            parts = assignment.parts_on(host, tp_rank)
            for node in assignment.shipped_by(host, tp_rank):
                inside = [part for part in parts if part.node == node]
                values = {p.leaves: finished[p.leaves] for p in inside}
                shipped[node] = tree.fold(node, values, add)
        assert tree.fold(assignment.root, shipped, add) == whole(Span(0, leaves))


def test_a_batch_that_divides_evenly_ships_one_subtree_a_host():
    assignment = BatchAssignment.even(layout_of([16] * 64, tp=4), 192 * 4)
    assert {len(assignment.shipped_by(host, 0)) for host in range(64)} == {1}


def test_an_awkward_count_ships_few_extra_subtrees():
    assignment = BatchAssignment.even(layout_of([1] * 63), 512)
    assert sum(len(assignment.shipped_by(host, 0)) for host in range(63)) <= 71


def test_a_host_at_half_speed_gets_half_the_work():
    assignment = paced(layout_of([2, 2, 2]), 40, [1.0, 2.0, 1.0], most=3)
    assert [assignment.leaves_of(replica) for replica in range(6)] == [8, 8, 4, 4, 8, 8]


@pytest.mark.parametrize("seed", range(10))
def test_uneven_assignments_ship_two_subtrees_a_host_and_end_nearly_together(seed):
    paces = [random.Random(seed + 10 * host).uniform(1.3, 3.2) for host in range(32)]
    assignment = paced(layout_of([1] * 32), 512, paces)
    assert max(len(assignment.shipped_by(host, 0)) for host in range(32)) == 2
    finish = max(assignment.leaves_of(host) * pace for host, pace in enumerate(paces))
    assert finish < 1.2 * 512 / sum(1 / pace for pace in paces)
