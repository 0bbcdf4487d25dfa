"""A host that holds up the commits is left out, whatever they wait for, unless most hosts do."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from samebits.fleet.messages import Report, Serial
from samebits.fleet.table.status import Work
from samebits.fleet.table.waits import FAR_SLOWER, SLOW_LINK, Waits
from tests.fleet.table import simulation
from tests.fleet.table.simulation import PATIENCE, WATCHDOG
from tests.fleet.table.test_table import running

USUAL = 10
LIMIT = FAR_SLOWER * USUAL + PATIENCE


class Updates:
    def __init__(self):
        self.waits, self.now = Waits("a", PATIENCE, 10**6), 0

    def until_one_goes(self, names, done_after):
        """The last of those owners never ends its update. Returns the seconds that it is given."""
        host = SimpleNamespace(has_reported=True, moved_at=0, report=Report(1, Serial()))
        hosts, loads = dict.fromkeys(names, host), dict.fromkeys(names, 100)
        for second in range(1000):
            updating = set(names if second <= done_after else names[-1])
            work = Work(updating, updating, set(names) - updating, *[set()] * 4, {})
            self.now += 1
            if dropped := self.waits.to_drop(hosts, loads, work, None, self.now):
                assert list(dropped) == [names[-1]]
                return second
        return None


def test_each_owner_that_is_left_out_doubles_the_next_ones_time_until_a_commit():
    updates = Updates()
    assert updates.until_one_goes("abcde", USUAL) == LIMIT + 1
    assert updates.until_one_goes("abcd", -1) == 2 * LIMIT - USUAL + 1
    updates.waits.on_committed(0)
    assert updates.until_one_goes("abc", USUAL) == LIMIT + 1


def test_no_owner_is_left_out_for_a_delay_that_a_long_step_hides():
    updates = Updates()
    updates.waits.on_committed(600)
    assert updates.until_one_goes("abc", USUAL) == LIMIT + 151


def test_one_of_two_owners_is_left_out_too():
    assert Updates().until_one_goes("ab", USUAL) == LIMIT + 1


def test_delays_add_up_over_steps():
    world = running()
    world.hosts["h3"].update_seconds = PATIENCE + 5
    world.run(8 * PATIENCE)
    assert list(world.dropped) == ["h3"]


def test_hosts_that_take_turns_at_being_late_all_stay():
    world = running()
    for turn in range(8):
        for at, host in enumerate(world.hosts.values()):
            host.update_seconds = PATIENCE if at == turn % 4 else 1
        world.run_to(world.step + 1)
    assert not world.dropped


def test_so_they_do_if_a_store_that_stalls_at_random_picks_one_twice_in_a_row():
    waits, names = Waits("a", PATIENCE, WATCHDOG), set("abcd")
    host = SimpleNamespace(has_reported=True, moved_at=0, report=Report(1, Serial()))
    hosts, loads = dict.fromkeys(names, host), dict.fromkeys(names, 100)
    for step, late in enumerate("abcdabb"):
        for second in range(13):
            updating = {late} if second else names
            work = Work(updating, updating, names - updating, *[set()] * 4, {})
            assert not waits.to_drop(hosts, loads, work, None, 13 * step + second)
        waits.on_committed(0)


@pytest.mark.parametrize("hosts", [3, 4])
@pytest.mark.parametrize("is_slow_for_all", [False, True])
def test_an_owner_with_a_slow_link_is_left_out_unless_all_have_one(hosts, is_slow_for_all):
    world = running(hosts)
    for host in world.hosts.values() if is_slow_for_all else [world.hosts["h3"]]:
        host.frame_seconds = 2.0
    world.run(120)
    assert world.dropped == ({} if is_slow_for_all else {"h3": SLOW_LINK})


@pytest.mark.parametrize(
    ("waiting", "overdue", "dropped"),
    [("124", "3", ["h3"]), ("1234", "1234", []), ("2", "3", [])],
    ids=["for one owner", "for all", "only one host waits"],
)
def test_a_wait_for_weights_counts_for_their_owner(waiting, overdue, dropped):
    def lacking_weights(report):
        return lambda: replace(report(), ready=(), overdue=tuple(f"h{x}" for x in overdue))

    world = running()
    for host in (world.hosts[f"h{number}"] for number in waiting):
        host.report = lacking_weights(host.report)
    world.run(8 * PATIENCE)
    assert list(world.dropped) == dropped


def test_an_heir_that_stands_still_goes_long_before_the_watchdog(monkeypatch):
    monkeypatch.setattr(simulation, "WATCHDOG", 600)
    world = running(5)
    world.kill("h3")
    world.hosts["h2"].is_stuck = True
    world.run(120)
    assert list(world.dropped) == ["h2"]


def test_a_long_rebuild_that_gets_on_is_waited_for():
    world = running(5)
    world.kill("h3")
    world.run(5)
    rebuilding = [each for each in world.hosts["h2"].owned.values() if each.step is None]
    for owned in rebuilding:
        owned.busy_until += 2 * WATCHDOG
    world.run_to(6)
    assert rebuilding and not world.dropped


def test_owners_that_all_stand_still_are_waited_for():
    world = running()
    for is_stuck in True, False:
        for host in world.hosts.values():
            host.is_stuck = is_stuck
        world.run(2 * WATCHDOG * is_stuck)
    world.run_to(6)
    assert not world.dropped
