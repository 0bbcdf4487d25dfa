import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.arithmetic.tree import Span, cover, fold, join, leaf_merges, merges, split


def written(lo, hi):
    """The tree as the docs define it, as an expression."""
    if hi - lo == 1:
        return str(lo)
    mid = lo + -(-(hi - lo) // 2)
    return f"({written(lo, mid)}+{written(mid, hi)})"


def test_the_larger_half_is_on_the_left():
    assert written(0, 5) == "(((0+1)+2)+(3+4))"
    assert leaf_merges(5) == (0, 1, 1, 0, 2)


@given(st.integers(1, 200), st.data())
def test_any_cut_into_ranges_folds_to_the_same_expression(leaves, data):
    root = Span(0, leaves)
    cuts = sorted({0, leaves, *data.draw(st.lists(st.integers(0, leaves), max_size=9))})
    nodes = [node for i in range(len(cuts) - 1) for node in cover(root, Span(*cuts[i : i + 2]))]
    values = {node: written(*node) for node in nodes}
    assert fold(root, values, lambda a, b: f"({a}+{b})") == written(0, leaves)
    assert join(root, nodes) == [root]


@given(st.integers(1, 200), st.integers(1, 50))
def test_split_gives_small_enough_subtrees_that_fill_the_root(leaves, most):
    nodes = split(Span(0, leaves), most)
    assert max(node.size for node in nodes) <= most
    assert sum(merges(Span(0, leaves), nodes)) == len(nodes) - 1


def test_neighbours_that_are_not_siblings_stay_apart():
    assert join(Span(0, 4), [Span(2, 3), Span(1, 2)]) == [Span(1, 2), Span(2, 3)]


@pytest.mark.parametrize(
    "nodes", [[(0, 2)], [(0, 1), (1, 4)], [(0, 2), (0, 1), (2, 4)], [(2, 4), (0, 2)]]
)
def test_ranges_that_are_not_a_partition_into_subtrees_are_refused(nodes):
    with pytest.raises(ValueError, match="subtrees"):
        merges(Span(0, 4), [Span(*node) for node in nodes])
