from itertools import groupby

import pytest

import samebits
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.moves import Earlier
from tests import jobs
from tests.planning.test_choose import ANYTHING, GIB
from tests.planning.test_pipelines import nine_billion


def zones_by_stage(zones, earlier=None):
    hosts = [HostShape(8, 8, 31 * GIB, zone=zone) for zone in zones]
    layout = choose_layout(nine_billion().spec, hosts, ANYTHING, resizing=True, earlier=earlier)
    assert all(layout.ranks)
    by_stage = ["".join(sorted({zones[host] for host in x.hosts})) for x in layout.stages]
    return layout, sorted(zone for zone, _ in groupby(by_stage))


def test_each_zone_gets_one_run_of_whole_stages_and_joiners_go_to_their_own():
    zones = "abcab" * 12
    layout, runs = zones_by_stage(zones)
    assert runs == ["a", "b", "c"]
    earlier = Earlier(layout, (None, None, *range(2, 60)), 240)
    assert zones_by_stage("cc" + zones[2:], earlier)[1] == runs


@pytest.mark.slow
def test_stages_that_got_hosts_of_all_zones_are_sorted_again():
    mixed, _ = zones_by_stage("a" * 48)
    assert zones_by_stage("ab" * 24, Earlier(mixed, tuple(range(48)), 240))[1] == ["a", "b"]


@pytest.mark.slow
def test_a_zone_that_is_too_small_for_a_stage_joins_one_of_the_largest_zone():
    assert set(zones_by_stage("a" * 28 + "c" + "b" * 19)[1]) == {"a", "ac", "b"}


def test_a_plan_counts_the_bytes_that_cross_zones():
    job = jobs.small_job(train__gradients="integer", train__batch=8)

    def planned(zones, stages):
        wishes = {"layout.stages": stages, "layout.tp": 1}
        return samebits.plan(job, hosts=4, ranks=4, memory=8, zones=zones, overrides=wishes).now

    assert planned(zones=1, stages=1).zone_bytes == planned(zones=1, stages=2).zone_bytes == 0
    whole = planned(zones=2, stages=1)  # Two of a host's three peers are in the other zone.
    assert whole.zone_bytes == pytest.approx(4 * whole.traffic * 2 / 3, rel=0.01)
    tokens, width = job.graph.fields["inputs"].shape[0], job.graph.parameters[0].shape[1]
    assert planned(zones=2, stages=2).zone_bytes == pytest.approx(8 * 8 * tokens * width, rel=0.05)
