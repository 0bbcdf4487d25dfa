"""What spot checks ask of the table: confirmed decisions, halts, judges and spare leaves."""

from functools import partial

import pytest
from msgspec.structs import replace

from samebits.fleet import decisions
from samebits.fleet import messages as m
from samebits.fleet.messages import Checked
from samebits.fleet.table.checks import Checks
from samebits.fleet.table.table import FleetTable
from samebits.optim import optimizer
from samebits.store.log.entries import RunState
from tests.fleet.table import simulation
from tests.fleet.table.simulation import LEAVES, World, storm, toy_spec
from tests.fleet.table.toy_hosts import ToyHost


class CheckedHost(ToyHost):
    """It confirms the conclusions that it gets again, and says whatever else is `checked`."""

    checked, confirms = m.Checked(), True

    def report(self):
        redone = (decisions.redo(toy_spec(), self.world.shards, x.grounds) for x in self._given())
        return replace(super().report(), checked=replace(self.checked, confirmed=tuple(redone)))

    def _given(self):
        return self.table.conclusions if self.confirms else ()


@pytest.fixture(autouse=True)
def with_checks(monkeypatch):
    monkeypatch.setattr(simulation, "ToyHost", CheckedHost)
    monkeypatch.setattr(simulation, "FleetTable", partial(FleetTable, has_checks=True))


def running(hosts=4):
    world = World(hosts)
    world.run_to(4)
    return world


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_steps_go_on_after_a_storm(seed):
    storm(seed)


def test_no_step_is_committed_before_its_decision_is_confirmed():
    world = running()
    world.hosts[world.leader].confirms = False
    world.run(50)
    assert (world.step, world.dropped) == (4, {})
    world.hosts[world.leader].confirms = True
    world.run_to(6)


def test_a_second_try_is_confirmed_too():
    world = World()
    world.hosts[world.leader].confirms = False
    world.run(50)
    assert len(world.table.checks.conclusions) == 2


def test_a_wrong_decision_is_not_confirmed(monkeypatch):
    def errs_once(*arguments):
        monkeypatch.setattr(optimizer, "decide", decide)
        decision = decide(*arguments)
        return decision._replace(scale=decision.scale * (1 + 2**-23))

    world, decide = running(), optimizer.decide
    monkeypatch.setattr(optimizer, "decide", errs_once)
    world.run(50)
    assert world.step == 4


def test_a_difference_halts_commits_until_its_host_has_gone():
    world = running()
    world.hosts["h3"].checked = m.Checked(differs=True)
    world.run(50)
    assert world.step == 4
    world.kill("h3")
    world.run_to(6)


def test_a_joiner_is_a_judge_only_once_it_has_reported():
    world = running()
    joiner = world.hosts[world.join()]
    joiner.wakes_at = world.now + 2
    world.run(1.5)
    roster = world.hosts["h1"].table.roster
    assert (len(roster.members), roster.judges) == (5, ("h1", "h2", "h3", "h4"))
    world.run(3)
    assert joiner.name in world.hosts["h1"].table.roster.judges


@pytest.mark.parametrize("owes", [False, True])
def test_an_idle_host_that_owes_checks_gets_a_leaf_which_nobody_awaits(owes):
    world = running(hosts=2 * LEAVES)
    idle = world.hosts[world.join(leaf_seconds=1000)]
    world.run(1)
    world.table._hosts[idle.name].note_leaf(1000, world.now)
    idle.checked = m.Checked(owes=owes)
    world.run_to(7, limit=60)
    assert any(name == idle.name for *_, name in world.passes) == owes


def test_a_host_whose_processes_start_again_takes_back_no_pieces():
    checks = Checks("leader", are_on=True)
    for agreed in 0, 250, 0, 3:
        checks.note("host", Checked(agreed=agreed))
    assert checks.take_passed(RunState()).pieces == 253
