"""Spot checks of a machine's new pipeline stage say nothing of what it computed in its last one."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol.placement import Placement, next_generation, resize_of
from samebits.cluster.protocol.plans import Peer
from samebits.cluster.protocol.wrong_hosts import void_for_finding
from samebits.layout.layout import NO_SEAT
from samebits.store.log.entries import RunState, Saved, Start, Steps
from samebits.store.log.parts import Checkpoint
from samebits.store.log.rules import fold
from samebits.trust.faults import Checks, Finding, Suspect
from tests.cluster.simulation.world import Host, World
from tests.store.writer import record_of

NAMES = "abc"


def generation(state, stages, names=NAMES, **layout):
    """`stages` has each one's first node and hosts."""
    hosts = tuple(Peer(name, "", (1,), hostname=name) for name in names)
    layout["stages"] = [{"first_node": node, "hosts": own} for node, own in stages]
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


def test_a_later_bar_still_voids_the_steps_before_a_machines_stage_changed():
    checks = Checks(machines=dict.fromkeys(NAMES, 4), since=dict.fromkeys(NAMES, 0))
    state = RunState(current=generation(RunState(), []), checks=checks, step=9)
    if not (marks := checks.marks_before(9)):
        pytest.fail("No machine has steps that are not cleared.")
    assert generation(state, [(0, [0]), (9, [1, 2])]).marks == marks


FIRST, LAST = [(0, [0]), (9, [1, 2])], [(0, [1, 2]), (9, [0])]  # the stage that "a" has


def after(*generations):
    """The state once each has trained ten steps. No sweep passes."""
    state = fold(RunState(), Start("0" * 64))
    for names, stages, layout in generations:
        entry = generation(state, stages, names, **layout)
        state = fold(state, replace(entry, checkpoint=state.latest))
        steps = tuple(record_of(state.step + 1 + x) for x in range(10))
        state = fold(state, Steps(entry.number, steps))
        state = fold(state, Saved(Checkpoint(state.step, entry.number, "", "")))
    return state


@pytest.mark.parametrize(("stages", "layout"), [(LAST, {}), (FIRST, {"seats": [NO_SEAT, 0, 1]})])
def test_so_it_does_for_an_earlier_stay(stages, layout):
    stays = [(names, FIRST, {}) for names in ("abc", "xbc", "abc")]
    state = after(*stays, ("abc", stages, layout))
    finding = Finding(state.generation, state.step, (Suspect("a", "a", True),), "")
    assert void_for_finding(finding, state).step == 0


@pytest.mark.parametrize("absence", [1, 3])
@pytest.mark.parametrize("stages", [FIRST, LAST, []])
def test_sweeps_clear_an_earlier_stay_only_if_the_machine_is_back_in_that_stage(stages, absence):
    state = after(("abc", FIRST, {}), *[("xbc", FIRST, {})] * absence)
    assert ("a" in generation(state, stages).thinned) == (stages == LAST)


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
