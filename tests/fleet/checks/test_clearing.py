"""Which steps the leader clears. `World` fails at once if the log clears one wrongly."""

import pytest

from samebits.fleet.checks import coverage
from samebits.fleet.messages import Checked
from samebits.trust.faults import Gap
from tests.fleet.checks.schedules import ADAMW, ADDING, SHARES, World, storm

LAG = 12  # steps, by which a calm `World` clears


def settled(**options):
    world = World(**options)
    world.run(30)
    assert world.state.checks.unchecked(0, world.step - LAG) == ()
    return world


# The last ones restart a machine, which then makes only some kinds of call for a while.
@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(40), 114, 127, 328, 372])
def test_no_storm_clears_a_step_wrongly_and_clearing_goes_on_after_it(seed):
    world = storm(seed)
    calm = world.step
    world.run(120)
    assert world.state.checks.cleared > calm


def test_every_piece_that_passed_is_counted_once():
    world = settled()
    assert world.state.checks.passed == sum(map(len, world.passes.values()))


def test_a_joiner_holds_back_only_the_steps_after_it_came():
    world = settled()
    world.join().computes = False
    came = world.step
    world.run(30)
    assert world.state.checks.cleared == came - 1
    assert world.state.checks.marks()["machine-h4"] == came


def test_a_leavers_last_steps_stay_its_own_and_later_ones_are_cleared():
    world = settled()
    world.kill("h2")
    went = world.step
    world.run(30)
    (gap,) = world.state.checks.gaps
    assert gap == Gap(gap.first, went + 2, "machine-h2")
    assert went - LAG < gap.first <= went
    assert world.state.checks.cleared > went + 2


def test_a_machine_that_comes_back_clears_its_old_steps_only_by_computing():
    world = settled()
    world.kill("h2")
    world.run(20)
    host = world.join("machine-h2")
    host.computes = False
    world.run(30)
    assert world.state.checks.gaps
    host.computes = True
    world.run(LAG)
    assert not world.state.checks.gaps


@pytest.mark.parametrize("share", [(), (ADDING, ADAMW)])
def test_a_host_that_has_lost_a_kind_of_shard_holds_nothing_back(share):
    world = settled()
    world.hosts["h2"].share = share
    world.run(30)
    assert world.state.checks.unchecked(0, world.step - LAG) == ()


def test_a_host_without_leaves_holds_its_last_steps_back_and_asks_for_one():
    world = settled()
    host, last = world.hosts["h2"], world.step
    assert not host.checks.checked().owes
    host.computes = False
    world.run(30)
    assert world.state.checks.cleared < last
    assert host.checks.checked().owes


@pytest.mark.parametrize("has_worked", [True, False])
def test_a_host_that_never_gets_one_is_given_up_with_its_steps(has_worked, monkeypatch):
    monkeypatch.setattr(coverage, "STEPS_REMEMBERED", 20)
    world = settled()
    world.may_lapse = True
    (world.hosts["h2"] if has_worked else world.join()).computes = False
    last = world.step
    world.run(60)
    assert not world.state.checks.is_checked(last + 1)
    assert world.state.checks.unchecked(last + 5, world.step - LAG) == ()


def test_pieces_that_no_judge_answers_clear_nothing_and_do_not_pile_up():
    world = settled()
    host, last = world.hosts["h2"], world.step
    host.is_judged = False
    world.run(30)
    assert world.state.checks.cleared < last
    assert len(host.unjudged) <= 3 * coverage.MOST_BATCHES * coverage.MOST_KINDS


def test_new_leaders_lose_no_turns():
    world = settled()
    for _ in range(30):
        world.elect()
        world.run(1)
    assert world.state.checks.unchecked(0, world.step - LAG) == ()


def test_a_new_leader_waits_for_a_host_that_went_before_it_was_heard():
    world = settled()
    host = world.hosts["h2"]
    host.is_judged = False
    world.run(20)
    held = world.state.checks.cleared
    world.kill("h2")
    world.elect()
    world.run(2)
    assert world.state.checks.cleared == held


@pytest.mark.parametrize("every", [pytest.param(1, marks=pytest.mark.slow), 3])
def test_a_fleet_that_keeps_changing_clears_all_but_its_leavers_last_steps(every):
    world = settled(hosts=40 // every)
    for index in range(60 // every):
        world.kill(next(iter(world.hosts)))
        world.join().share = SHARES[index % len(SHARES)]
        world.run(every)
        assert world.state.checks.cleared > world.step - LAG - 4
    assert max(gap.last - gap.first for gap in world.state.checks.gaps) < LAG + 6


def test_nothing_is_cleared_by_hosts_that_watch_no_calls():
    world = World(budget=0)
    for _ in range(10):
        world.leader.note("h1", Checked(others=world.step))
        world._commit()
    assert world.state.checks.unchecked(0, 10) == ((1, 10),)
