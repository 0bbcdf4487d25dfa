"""Losses and slow stores cost a bounded number of steps, and no job restarts for ever."""

from collections import Counter
from functools import partial

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.chain_tracker import ChainTracker
from samebits.cluster.protocol.commit_tracker import History
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Checkpoints, Cluster, Evaluation
from samebits.errors import Unavailable
from samebits.store.log.parts import Checkpoint
from tests.cluster.simulation.chains import with_sums
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    pick,
    roles,
    training,
)
from tests.cluster.simulation.schedules import kill_rank
from tests.cluster.simulation.world import Host, World

WATCHDOG = 60


def replace_one(world, role):
    pick(world, role).kill()
    Host(world)


def replace_all(world, _):
    for host in list(world.listening.values()):
        host.kill()
    world.launch(3)


def saved(world):
    return max((each.step for each in world.promises.kept), default=0)


@pytest.mark.parametrize("saving", [Checkpoints(seconds=100), Checkpoints(every=1000)], ids=str)
@pytest.mark.parametrize(
    ("lose", "role"), [(replace_one, "member"), (replace_one, "leader"), (replace_all, "")]
)
def test_a_job_that_loses_hosts_more_often_than_it_saves_still_gets_on(saving, lose, role):
    world = training(3, checkpoint=saving, cluster=Cluster(min_hosts=3, watchdog=WATCHDOG))
    for _ in range(4):
        before = saved(world)
        for _ in range(4):
            lose(world, role)
            world.run(6)
        assert saved(world) > before


def with_slow_loads(seconds):
    world = training(3, cluster=Cluster(min_hosts=3, watchdog=WATCHDOG))

    class SlowLoads(world.ranks_class):
        def load(self):
            world.after(seconds, self._run, super().load, ())

    world.ranks_class = SlowLoads
    world.excuses.add(Unavailable)
    return world


@roles
def test_losses_that_let_no_load_finish_end_the_job_and_a_rerun_goes_on(role):
    world = with_slow_loads(30)
    began = world.now
    while world.listening:
        assert world.now < began + 2 * WATCHDOG
        replace_one(world, role)
        world.run(5)
    assert world.now > began + WATCHDOG
    ((kind, text),) = errors(host for host in world.hosts if host.result)
    assert kind is Unavailable and "saved no step" in text
    step = world.promises.step
    world.launch(3)
    assert world.run(WATCHDOG, lambda: world.promises.step > step)


@pytest.mark.parametrize(("losses", "apart"), [(15, 3), (5, 25)])
def test_bursts_of_losses_with_saves_between_them_end_no_job(losses, apart):
    world = with_slow_loads(30)
    for _ in range(3):
        for _ in range(losses):
            replace_one(world, "member")
            world.run(apart)
        step = world.promises.step
        assert world.run(WATCHDOG, lambda step=step: saved(world) > step)


def test_a_read_that_never_ends_is_the_stores_failure_and_no_hang():
    world = training(3, cluster=Cluster(watchdog=WATCHDOG))

    class StuckReads(world.ranks_class):
        def load(self):
            self.host.deliver(m.Activity(self.plan.generation, is_reading=True))

    world.ranks_class = StuckReads
    world.excuses.add(Unavailable)
    kill_rank(world, world.leader)
    world.finish(4 * WATCHDOG)
    ((kind, text),) = errors(world.hosts)
    assert kind is Unavailable and "the store didn't answer" in text


@pytest.mark.parametrize("sums", [False, True])
def test_kept_checkpoints_dont_pile_up_behind_a_slow_log(sums):
    world = World(steps=ENDLESS, checkpoint=Checkpoints(keep_every=2))
    if sums:
        with_sums(world)
    world.step_seconds, world.write_seconds, world.store_latency = 0.02, 0.01, 0.5
    world.launch(2)
    for _ in range(60):
        world.run(1)
        full = (each.step for each in world.promises.kept if not each.is_increment)
        assert world.promises.step - max(full, default=0) <= 6
    assert world.promises.step > 10


def test_a_full_save_goes_after_its_twin_and_before_later_increments():
    hosts, base = (Peer("a", "", (1,)),), Checkpoint(1, 1, "", "")
    plan = GenerationPlan(2, hosts, (1,), {}, base, 99, Checkpoints(), Evaluation(), "")
    tracker = ChainTracker(replace(plan, chain=(base,)), History({}, []), 0.0, 1)
    tracker.committed = 4
    saves = [m.Summed(2, 2, ()), m.Written(2, 2, ()), m.Summed(2, 3, ()), m.Summed(2, 4, ())]
    for save in saves:
        tracker.add("a", save, 0.0)
    for save in saves:
        assert tracker.whole_checkpoint() == [save]
        tracker.on_saved([save], 0.0)


@pytest.mark.slow
@pytest.mark.parametrize("rack", [3, 6, 10])
def test_a_cut_between_two_racks_costs_time_in_proportion_to_their_hosts(rack):
    def one_rank_each(hosts, _):
        return {}, (1,) * len(hosts)

    world = training(2 * rack + 1, cluster=Cluster(min_hosts=2), place=one_rank_each)
    others = members(world)
    world.cut(others[:rack], others[rack:], 10**6)
    assert trains_again(world, 3 * rack * TIMEOUT)
    assert goes_on_undisturbed(world, rack * TIMEOUT)


def trains_again(world, most):
    return world.run(most, lambda: any(number > 1 for number, _ in world.promises.logged))


class FarHost(Host):
    """Each of its requests takes `world.delays[name]` longer, and its ranks wait for commits."""

    def _perform(self, request):
        self.world.after(self.world.delays[self.name], super()._perform, request)

    def deliver(self, event):
        if isinstance(event, m.Written):
            event = replace(event, seconds=0.02 + self.world.delays[self.name])
            super().deliver(m.Activity(event.generation, held_up=True))
        super().deliver(event)


@pytest.mark.parametrize("slow", ["leader", "all"])
def test_a_leader_makes_way_if_only_its_own_path_to_the_store_is_slow(slow):
    world = with_sums(World(steps=ENDLESS, cluster=Cluster(min_hosts=2)))
    world.delays = Counter()
    for _ in range(4):
        FarHost(world, expected=4)
    world.run(5)
    first = world.leader
    world.delays.update({host.name: 2 for host in (world.hosts if slow == "all" else [first])})
    world.run(4 * TIMEOUT)
    assert (world.leader is first) == (first.name in last_hosts(world)) == (slow == "all")


def test_an_outage_is_not_charged_to_a_leader_whose_last_write_was_slow():
    world = with_sums(World(steps=ENDLESS, cluster=Cluster(min_hosts=2)))
    world.delays = Counter()
    for _ in range(4):
        FarHost(world, expected=4)
    world.run(5)
    first = world.leader
    world.delays[first.name] = 2
    world.run(5)
    back_at = world.now + 8 * TIMEOUT
    for host in world.hosts:
        host._perform = partial(hanging, world, back_at, host._perform)
    world.run(7 * TIMEOUT)
    world.delays.clear()
    world.run(3 * TIMEOUT)
    assert world.leader is first and len(world.promises.generations) == 1


def hanging(world, until, call, request):
    world.at(max(world.now, until), call, request)
