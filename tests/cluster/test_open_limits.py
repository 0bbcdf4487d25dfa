"""The cluster's open bugs, each with a file in journal/bugs/. None gives a wrong result."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samebits.config import Checkpoints
from samebits.history.interject import interject
from samebits.store.log import run_log
from samebits.store.log.records import entry_name
from tests.cluster.protocol.fleet import scenes as fleet_scenes
from tests.cluster.protocol.test_going_on import WATCHFUL
from tests.cluster.protocol.test_spot_fleet import fleet, reach
from tests.cluster.protocol.test_time_kept import last_times
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.commands import Distant
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, last_hosts, members, training
from tests.cluster.simulation.world import Host, World

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_hosts_end_soon_if_their_store_will_never_be_back():
    world = training(2)
    world.fail_store("down", 10**6)
    assert world.run(10 * TIMEOUT, lambda: all(host.result for host in world.hosts))


def test_the_time_kept_counts_a_notice_that_nobody_stated():
    world = fleet(10)
    for host in members(world)[:3]:  # Their machines stay up for two more minutes.
        host.terminate()
    reach(world, world.promises.step + 12)
    assert last_times(world).shares()["kept"] < 0.7


def test_the_logs_entries_dont_grow_with_the_kept_checkpoints():
    def largest_entry_by(step):
        reach(world, step)
        return max(len(world.disk.files[entry_name(x)]) for x in range(len(world.promises.entries)))

    world = with_sums(World(steps=ENDLESS, checkpoint=Checkpoints(keep_every=2)))
    world.launch(1)
    assert 1.5 * largest_entry_by(30) > largest_entry_by(120)


@pytest.mark.parametrize("hang", ["in an update", "with Python's lock"])
def test_sigterm_saves_the_steps_before_a_hang(hang):
    world = training(2, checkpoint=Checkpoints(every=1000), cluster=WATCHFUL)
    ranks = world.generations[1][0]

    def begin_the_update(since):
        ranks.step += 1  # The state of the step before is gone.

    def take_the_lock(since):
        ranks.obey = lambda orders: None  # No thread of theirs runs.

    ranks.apply = begin_the_update if hang == "in an update" else take_the_lock
    world.run(2)
    for host in world.hosts:
        host.terminate()
    world.finish()
    assert world.hosts[0].result.saved == world.promises.step


def test_losses_that_come_sooner_than_a_load_ends_dont_stop_all_progress():
    world = fleet(1)

    class SlowLoads(world.ranks_class):
        def load(self):
            world.after(30, self._run, super().load, ())

    world.ranks_class = SlowLoads
    for _ in range(30):
        Host(world)
        members(world)[0].kill()
        world.run(10)
    assert world.promises.step > 9


def test_an_amendment_of_the_watchdog_ends_no_process_of_a_fleet():
    def entry(log):
        return replace(log.state.amendments[-1], after=None, settings={"cluster.watchdog": 100.0})

    world = fleet_scenes.training()
    amend(world)
    fleet_scenes.go_on(world, 4)
    before, store = set(fleet_scenes.fleets(world)), Distant(world, 0.0).store
    with patch.object(run_log, "open_store", lambda url: store):
        interject(store, entry)
    fleet_scenes.go_on(world, 4)
    assert set(fleet_scenes.fleets(world)) == before


def test_four_proven_newcomers_that_crash_in_turn_end_no_older_host_in_lockstep():
    world = training(2)
    sound, crashed = list(world.hosts), []
    newcomers = [Host(world, joining=True) for _ in range(4)]
    assert world.run(4 * TIMEOUT, lambda: len(last_hosts(world)) == 6)
    joined = world.promises.generations[-1].number
    assert world.run(4 * TIMEOUT, lambda: world.promises.kept[-1].generation >= joined)

    def sabotage(ranks, step):
        """No step is taken until each has crashed once, in a generation of its own."""
        if len(crashed) == len(newcomers):
            return False
        if ranks.host is newcomers[len(crashed)] and ranks.plan.generation not in crashed:
            crashed.append(ranks.plan.generation)
            ranks.trouble("crashed", "rank 1 got SIGSEGV", 1)
        return True

    world.sabotage = sabotage
    for host in world.hosts:
        host.excused = True
    world.run(4 * TIMEOUT)
    assert [host.result for host in sound] == [None, None]
