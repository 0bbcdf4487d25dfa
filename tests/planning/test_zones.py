from itertools import groupby

import pytest

from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.moves import Earlier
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


def test_a_zone_that_is_too_small_for_a_stage_joins_one_of_the_largest_zone():
    assert set(zones_by_stage("a" * 28 + "c" + "b" * 19)[1]) == {"a", "ac", "b"}
