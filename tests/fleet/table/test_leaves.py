"""A leaf goes to a host that would finish it in time, even if that means waiting for a busy one."""

import pytest
from msgspec.structs import replace

from samebits.fleet.messages import Checked
from tests.fleet.table.simulation import LEAF_SECONDS, LEAVES, World, storm
from tests.fleet.table.test_table import repeated_leaves
from tests.fleet.table.toy_hosts import ToyHost


def with_a_slow_host(hosts, seconds):
    world = World(hosts, delay=0)
    for host in world.hosts.values():
        host.leaf_seconds = LEAF_SECONDS
    slow = world.hosts["h2"]
    slow.leaf_seconds = seconds
    world.run_to(3)
    world.passes = [each for each in world.passes if each[1].step > 3]
    return world, slow


def leaves_of(world, host):
    return [id.step for _, id, _, name in world.passes if name == host.name]


def test_a_slow_host_leaves_a_steps_last_leaves_to_quicker_ones_that_are_busy():
    world, slow = with_a_slow_host(LEAVES // 2, 1.9 * LEAF_SECONDS)
    world.run_to(6)
    assert leaves_of(world, slow) == [4, 5, 6] and not repeated_leaves(world)


def test_no_step_waits_for_a_quick_host_that_hangs():
    world, slow = with_a_slow_host(2, 1.9 * LEAF_SECONDS)
    world.hosts["h1"].leaf_seconds = 10_000
    world.run_to(5, limit=3 * LEAVES * slow.leaf_seconds)


def test_a_host_that_was_slow_is_tried_again():
    world, slow = with_a_slow_host(LEAVES, LEAF_SECONDS)
    slow._result = lambda leaf: replace(ToyHost._result(slow, leaf), seconds=4 * LEAF_SECONDS)
    world.run_to(5)
    del slow._result
    world.run_to(16)
    assert 5 not in leaves_of(world, slow) and {15, 16} <= set(leaves_of(world, slow))


def test_a_host_whose_frames_are_late_counts_as_slow():
    world, slow = with_a_slow_host(LEAVES + 1, 0.8 * LEAF_SECONDS)
    deliver = slow._deliver
    slow._deliver = lambda: all(world.now > x + 2 for x, _ in slow.leaves.values()) and deliver()
    world.run_to(7)
    assert 4 in leaves_of(world, slow) and 6 not in leaves_of(world, slow)


def test_a_slow_host_that_owes_checks_gets_a_spare_leaf_while_others_are_unclaimed():
    world, slow = with_a_slow_host(LEAVES // 2, LEAF_SECONDS)
    slow._result = lambda leaf: replace(ToyHost._result(slow, leaf), seconds=1e6)
    slow.report = lambda: replace(ToyHost.report(slow), checked=Checked(owes=True))
    world.hosts[world.join()]._has_weights_at = 1e6  # The table then names a step to get ready for.
    world.run_to(7)
    assert any(x[1].step == 6 and x[2:] == (LEAVES - 1, slow.name) for x in world.passes)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_storms_in_which_every_host_owes_checks(seed, monkeypatch):
    def report(host, real=ToyHost.report):
        return replace(real(host), checked=Checked(owes=True))

    monkeypatch.setattr(ToyHost, "report", report)
    storm(seed, score_every=3 * (seed % 3 == 2), delay=seed % 2, sums=0.8 * (seed % 4 == 3))
