"""What a change of hosts does to a job's pipeline stages."""

import random
from functools import cache
from itertools import pairwise

import msgspec
import pytest

from samebits import job as jobs
from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape, Layout
from samebits.planning.choose import choose_layout
from samebits.planning.costs import CostModel
from samebits.planning.moves import CALM_SECONDS, Earlier, until_next_change
from samebits.planning.overhead import usable_bytes
from samebits.runtime import program
from tests.planning.test_choose import ANYTHING, GIB
from tests.planning.test_pipelines import nine_billion, small
from tests.training.harness import job_of, llama

HOST = HostShape(8, 8, 31 * GIB)


@cache
def on_64():
    layout = choose_layout(nine_billion().spec, [HOST] * 64, ANYTHING)
    assert sizes(layout) == [8] * 8
    return layout


def sizes(layout):
    return [len(stage.hosts) for stage in layout.stages]


def segments(layout):
    edges = pairwise([*(stage.first_node for stage in layout.stages), None])
    return {
        host: at for stage, at in zip(layout.stages, edges, strict=True) for host in stage.hosts
    }


def resized(lost=(), joiners=(), seconds=240):
    """The layout after `on_64`, and how many survivors have another part of the model in it."""
    places = (*(place for place in range(64) if place not in lost), *[None] * len(joiners))
    hosts, earlier = [HOST] * (64 - len(lost)) + [*joiners], Earlier(on_64(), places, seconds)
    layout = choose_layout(nine_billion().spec, hosts, ANYTHING, resizing=True, earlier=earlier)
    costs = CostModel(nine_billion().spec, layout)
    assert all(costs.most_memory(host) <= usable_bytes(hosts[host]) for host in costs.hosts)
    before, after = segments(on_64()), segments(layout)
    return layout, sum(after[at] != before[x] for at, x in enumerate(places) if x is not None)


@pytest.mark.slow
def test_survivors_keep_their_stages_and_none_is_idle():
    layout, moved = resized(lost=[0, 20, 41, 63])
    assert (sizes(layout), moved) == ([7, 8, 7, 8, 8, 7, 8, 7], 0)


@pytest.mark.slow
def test_joiners_fill_the_stages_that_lost_hosts():
    layout, moved = resized(lost=[17, 18, 50], joiners=[HOST] * 3)
    assert (sizes(layout), moved) == ([8] * 8, 0)
    assert [x.slots for x in layout.stages] == [x.slots for x in on_64().stages]


def test_hosts_move_only_if_that_repays_before_the_next_change():
    # The loss is in one of the largest stages. In a smaller one, no move would gain enough.
    moves = [resized(lost=[33, 34], seconds=seconds)[1] for seconds in (0, 30, 3600)]
    assert moves[:2] == [0, 0] and moves[2] > 0


def test_a_few_hosts_come_to_a_stage_that_lost_all_of_its_own():
    layout, moved = resized(lost=range(16, 24))
    assert sum(sizes(layout)) == 56 and min(sizes(layout)) >= 6 and moved <= 7


@pytest.mark.slow
def test_the_model_is_cut_again_if_its_stages_no_longer_fit():
    layout, _ = resized(lost=[place for place in range(64) if place % 3], seconds=0)
    assert sum(sizes(layout)) == 22 and len(layout.stages) > 8


@pytest.mark.parametrize(
    ("joiner", "ranks"),
    [
        (HostShape(8, 4, 31 * GIB), 8),
        (HostShape(16, 16, 62 * GIB), 16),
        (HostShape(8, 8, 4 * GIB), 0),
    ],
)
def test_an_unequal_joiner_moves_nobody(joiner, ranks):
    layout, moved = resized(joiners=[joiner])
    assert (layout.ranks[-1], moved) == (ranks, 0)


def test_a_new_leader_lowers_nothing_to_replace_a_host(monkeypatch):
    spec = nine_billion().spec
    logged = msgspec.json.decode(msgspec.json.encode(on_64()), type=Layout)
    monkeypatch.setitem(spec.graph.__dict__, "known_sizes", {})
    monkeypatch.setattr(program, "_for_training", None)
    earlier = Earlier(logged, (None, *range(1, 64)), 240)
    layout = choose_layout(spec, [HOST] * 64, ANYTHING, resizing=True, earlier=earlier)
    assert layout.stages == logged.stages


def test_the_sizes_of_another_graph_are_not_taken_over():
    wishes, hosts = LayoutWishes(stages=2), [HostShape(1, 1, 8 * GIB)] * 2
    earlier = Earlier(choose_layout(small(), hosts, wishes), (0, 1))
    ours, fresh = (job_of(*llama(64, layers=3), gradients="integer").spec for _ in range(2))
    layout = choose_layout(ours, hosts, wishes, resizing=True, earlier=earlier)
    assert CostModel(ours, layout).memory(0) == CostModel(fresh, layout).memory(0)


@pytest.mark.parametrize("seed", range(8))
def test_every_host_of_a_changing_unequal_fleet_has_one_stage(seed):
    chance, earlier, hosts = random.Random(seed), None, []
    layout, wishes = None, LayoutWishes(tp=1, stages=chance.randint(2, 5))
    for _ in range(12):
        places = [place for place in range(len(hosts)) if chance.random() < 0.6]
        hosts = [hosts[place] for place in places]
        while len(hosts) < wishes.stages or chance.random() < 0.6:
            hosts.append(HostShape(chance.randint(1, 4), 2, 8 * GIB, zone=chance.choice("aab")))
            places.append(None)
        earlier = layout and Earlier(layout, tuple(places), chance.choice([0, 5, 900]))
        layout = choose_layout(small(), hosts, wishes, resizing=True, earlier=earlier)
        assert len(layout.stages) == wishes.stages and all(sizes(layout))
        assert sorted(x for stage in layout.stages for x in stage.hosts) == [*range(len(hosts))]
        assert layout.ranks == tuple(host.ranks for host in hosts)


def test_the_time_to_the_next_change_follows_the_recent_ones():
    assert until_next_change([], 5.0) == CALM_SECONDS
    assert 240 < until_next_change(range(0, 24_000, 240), 24_000) < 300
    assert until_next_change([0, 1, 2], 40_000) > 10_000


def test_survivors_get_a_layout_whenever_a_new_job_would(tmp_path):
    (config := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 512, layers = 4, heads = 4, ffn = 1536, vocab = 256}\n'
        'data = {kind = "zipf", seq = 16}\ntrain = {steps = 9, batch = 6, gradients = "integer"}'
    )
    spec, wishes = jobs.load(config)[0].spec, LayoutWishes(stages=2)
    roomy = CostModel(spec, choose_layout(spec, [HostShape(1, 1, GIB)] * 2, wishes))
    host = HostShape(1, 1, int(1.06 * max(roomy.memory(each).total for each in (0, 1))))
    fresh = choose_layout(spec, [host] * 2, wishes)
    earlier = Earlier(choose_layout(spec, [host] * 3, wishes), (0, 1), 240)
    assert sizes(choose_layout(spec, [host] * 2, wishes, resizing=True, earlier=earlier)) == sizes(
        fresh
    )
