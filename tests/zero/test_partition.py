import math
from collections import Counter
from functools import cache

import pytest
from hypothesis import given

from samebits.errors import Refused
from samebits.graph.blocks import blocks_of
from samebits.job import load
from samebits.zero import buckets as bucketing
from samebits.zero.buckets import Buckets
from samebits.zero.partition import Partition, check_owners, relay_for
from samebits.zero.tree.space import RING_BUCKETS, GradientSpace
from tests.jobs import ROOT
from tests.layout.test_assignment import layouts
from tests.training.harness import job_of, layout_of, llama


@cache
def graph_of(**shape):
    return job_of(*llama(**shape), max_tp=16).spec.graph


def large():
    return graph_of(dim=1024, layers=8, heads=16, kv_heads=4, head_dim=64, ffn=4096, vocab=32000)


def pieces_of(graph, layout):
    runs = Partition(graph, layout, Buckets(graph, layout)).runs
    return [piece for each in runs for run in each.values() for piece in run.values()]


@given(layouts())
def test_an_owner_holds_the_slice_that_its_blocks_are_in(layout):
    graph = graph_of()
    pieces = pieces_of(graph, layout)
    ids = sorted(block.id for piece in pieces for block in piece.blocks)
    assert ids == [block.id for blocks in blocks_of(graph).values() for block in blocks]
    for piece in pieces:
        rows, held = piece.local_rows(layout.tp), bucketing.local_shape(piece.info, layout.tp)[0]
        assert 0 <= rows.start < rows.stop <= held
        assert piece.shape[0] == sum(block.stop - block.start for block in piece.blocks)


def test_a_block_with_no_owner_or_two_is_refused():
    graph = graph_of()
    blocks, (first, *rest) = blocks_of(graph), pieces_of(graph, layout_of([3]))
    name = f"Block {first.blocks[0].index} of {first.info.name}"
    with pytest.raises(Refused, match=f"{name} has no owner"):
        check_owners(blocks, rest)
    with pytest.raises(Refused, match=f"{name} has two owners, ranks {first.owner} and 7"):
        check_owners(blocks, [first, *rest, first._replace(owner=7)])


@pytest.mark.parametrize("tp", [1, 4, 16])
def test_ranks_own_nearly_equal_amounts(tp):
    layout, loads = layout_of([16] * 7, tp), Counter()
    for piece in pieces_of(large(), layout):
        loads[piece.owner] += math.prod(piece.shape)
    assert len(loads) == layout.size
    assert max(loads.values()) < 1.05 * min(loads.values())


def test_between_equal_hosts_a_rank_has_one_peer_on_each():
    layout = layout_of([16] * 8, tp=4)
    for owner in range(layout.size):
        assert {relay_for(layout, owner, host) % 16 for host in range(8)} == {owner % 16}


def count(hosts, tp=1, leaf_rows=1, micro_batch=1, seq=256):
    """How many buckets a deep model is cut into."""
    shape = {"dim": 256, "layers": 24, "head_dim": 16, "ffn": 768, "seq": seq}
    graph = job_of(*llama(**shape), batch=64, leaf_rows=leaf_rows).spec.graph
    return len(Buckets(graph, layout_of(hosts, tp, micro_batch)).buckets)


def test_between_hosts_a_longer_pass_pays_for_more_buckets():
    counts = [count([1] * 64, micro_batch=micro_batch) for micro_batch in (1, 4, 8, 10_000)]
    assert count([64], micro_batch=1) == count([64], micro_batch=10_000) == counts[0]
    assert counts == sorted(set(counts)) and counts[-1] < 1.25 * bucketing.MOST_BUCKETS


def test_buckets_follow_a_ranks_compute_within_limits():
    hosts, many = [1] * 32, [1] * 256
    assert count(hosts, seq=4) == count([32], seq=4) > 3
    assert count(hosts, leaf_rows=2) == count(hosts, micro_batch=2) > count(hosts)
    assert count([2] * 32, tp=2, micro_batch=2) == pytest.approx(count(hosts), abs=1)
    assert count(many, micro_batch=10_000) < bucketing.MOST_BUCKETS / 2


def test_the_ring_is_small_and_has_room_for_neighbouring_buckets():
    graph, layout = graph_of(dim=512, layers=24, head_dim=32, ffn=1536), layout_of([4])
    space = GradientSpace(graph, layout, Buckets(graph, layout))
    assert space.ring_size < space.dense_size / 8
    sizes = [space.size_of(bucket) for bucket in range(len(space.buckets))]
    assert all(sum(sizes[at : at + RING_BUCKETS]) <= space.ring_size for at in range(len(sizes)))


def test_with_many_hosts_only_the_first_and_last_buckets_are_small():
    graph, layout = graph_of(dim=2048, layers=48, head_dim=32, ffn=3072), layout_of([1] * 256)
    space = GradientSpace(graph, layout, Buckets(graph, layout))
    sizes = [size for at in range(len(space.buckets)) if (size := space.size_of(at))]
    assert len(sizes) < 25
    assert max(sizes[0], sizes[-1]) < sum(sizes) / 40 and max(sizes) < sum(sizes) / 14


def test_a_rank_sends_about_as_many_frames_of_integer_sums_on_256_hosts_as_on_64():
    graph = load(ROOT / "benchmarks/targets/small_hosts.toml")[0].graph
    few, many = (x * len(Buckets(graph, layout_of([1] * x, 1, 1)).buckets) for x in (64, 256))
    assert 2 * 256 < many < 2 * few
