"""Spot checks of a machine's new pipeline stage say nothing of what it computed in its last one."""

import pytest

from samebits.cluster.protocol.placement import Placement, next_generation, resize_of
from samebits.cluster.protocol.plans import Peer
from samebits.store.log.entries import RunState
from samebits.trust.faults import Checks
from tests.cluster.simulation.world import Host, World

NAMES = "abc"


def generation(state, stages):
    """`stages` has each one's first node and hosts."""
    hosts = tuple(Peer(name, "", (1,), hostname=name) for name in NAMES)
    layout = {"stages": [{"first_node": node, "hosts": own} for node, own in stages]}
    setup = Host(World()).agent._context.setup
    return next_generation(setup, state, Placement(hosts, layout, (1, 1, 1)), None, 0, "", ())[1]


@pytest.mark.parametrize(
    ("before", "after", "thinned"),
    [
        ([(0, [0]), (9, [1, 2])], [(0, [0]), (9, [1, 2])], ""),
        ([(0, [0]), (9, [1, 2])], [(0, [1]), (9, [0, 2])], "ab"),
        ([(0, [0]), (9, [1, 2])], [(0, [0]), (5, [1, 2])], "a"),
        ([(0, [0]), (9, [1, 2])], [], ""),
        ([], [(0, [0]), (9, [1, 2])], "abc"),
    ],
)
def test_later_sweeps_do_not_clear_a_machine_that_lost_part_of_its_model(before, after, thinned):
    checks = Checks(machines=dict.fromkeys(NAMES, 0))
    state = RunState(current=generation(RunState(), before), checks=checks)
    assert generation(state, after).thinned == tuple(thinned)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They are only rechecked.")
def test_a_later_bar_still_voids_the_steps_before_a_machines_stage_changed():
    checks = Checks(machines=dict.fromkeys(NAMES, 4), since=dict.fromkeys(NAMES, 0))
    state = RunState(current=generation(RunState(), []), checks=checks, step=9)
    if not (marks := checks.marks_before(9)):
        pytest.fail("No machine has steps that are not cleared.")
    assert generation(state, [(0, [0]), (9, [1, 2])]).marks == marks


@pytest.mark.parametrize(
    ("names", "places", "may_move"),
    [
        ("bc", (1, 2), True),
        ("axcy", (0, None, 2, None), True),
        ("bca", (0, 1, 2), False),
    ],
)
def test_work_stays_with_the_places_if_hosts_move_round(names, places, may_move):
    last = generation(RunState(), [(0, [0]), (9, [1, 2])])
    resize = resize_of(last, [Peer(name, "", (1,)) for name in names])
    assert (resize.places, resize.may_move) == (places, may_move)
