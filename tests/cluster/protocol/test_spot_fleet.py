"""How soon a job that saves each step's sums acts on silent hosts, joiners and leavers."""

import pytest
from msgspec.structs import replace

from samebits.cluster.host.pass_timer import PassTimer
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Terminate
from samebits.cluster.protocol.requests import CollectGarbage
from samebits.config import Checkpoints, Cluster
from samebits.errors import Refused
from samebits.layout.layout import NO_SEAT
from samebits.store.log.entries import Saved, Steps
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.chains import SummingRanks, with_sums
from tests.cluster.simulation.ranks import SAVE, Ranks
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    last_hosts,
    members,
    pick,
    roles,
    seeds,
    training,
)
from tests.cluster.simulation.world import Host, World, place

PASS_SECONDS = 300


class SteadyRanks(Ranks):
    """Like real ranks, these take equally long for each step, and read orders at its end."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.passes = PassTimer(batches=1)

    def flags(self):
        """As in the real `Rank`, a save comes before a long pass."""
        world, every = self.world, self.plan.evaluation.every
        self.passes.on_step(world.step_seconds)
        if (self.step + 1) % every == 0:
            self.passes.on_pass(PASS_SECONDS)
        is_next = world.has_held_out and (self.step + 2) % every == 0 and not self.plan.saves_sums
        return super().flags() | SAVE * (is_next and self.passes.is_long(world.step_seconds))

    def vote(self):
        world = self.world
        is_scored = world.has_held_out and (self.step + 1) % self.plan.evaluation.every == 0
        seconds = world.step_seconds + PASS_SECONDS * is_scored
        world.after(seconds, self._run, super().vote, ())

    def compute(self):
        self.later(0.05, self.apply, self.world.now)


class SteadySummingRanks(SteadyRanks, SummingRanks):
    pass


def fleet(step_seconds, seed=0, has_held_out=False, checkpoint=None, sums=True, **cluster):
    """Six hosts, just after their fourth step."""
    world = World(seed, ENDLESS, checkpoint, Cluster(**cluster))
    if sums:
        with_sums(world)
    world.ranks_class = SteadySummingRanks if sums else SteadyRanks
    world.has_held_out = has_held_out
    world.step_seconds, world.write_seconds = step_seconds, step_seconds / 3
    world.launch(6, has_held_out=has_held_out)
    reach(world, 4)
    return world


def reach(world, step):
    assert world.run(10_000, lambda: world.promises.step >= step)


def until_next_generation(world):
    began, count = world.now, len(world.promises.generations)
    assert world.run(1000, lambda: len(world.promises.generations) > count)
    return world.now - began


def redone(world):
    reach(world, world.promises.step + 2)
    logged = [entry for entry in world.promises.entries if isinstance(entry, Steps)]
    return sum(len(entry.records) for entry in logged) - world.promises.step


@seeds
@roles
def test_a_silent_host_is_left_out_within_seconds(role, seed):
    world = fleet(14, seed)
    world.run(3 + 2 * seed)
    lost = [pick(world, role), members(world)[-1]]
    for host in lost:
        host.destroy()
    assert until_next_generation(world) < 6.5
    assert len(last_hosts(world)) == 4 and not redone(world)


@seeds
@pytest.mark.parametrize("seconds", [2, 3])
def test_so_is_a_leader_that_reaches_the_store_for_longer_than_its_hosts(seconds, seed):
    world = fleet(14, seed)
    world.run(3 + 2 * seed)
    world.cut([world.leader], members(world), 1000)
    world.after(seconds, world.leader.destroy)
    assert until_next_generation(world) < 6.5 + seconds


@pytest.mark.parametrize("cluster", [{"timeout": 16.0}, {"min_hosts": 6}])
@roles
def test_a_pause_is_waited_for_with_a_given_time_out_or_no_host_to_spare(role, cluster):
    world = fleet(2, **cluster)
    pick(world, role).pause(12)
    world.run(60)
    assert len(world.promises.generations) == 1


@seeds
@pytest.mark.parametrize("both_ways", [False, True])
def test_a_host_that_hears_no_heartbeat_doesnt_depose_a_live_leader(seed, both_ways):
    world = fleet(2, seed)
    world.run(0.8 * seed)
    leader = world.leader
    world.cut([leader], members(world)[:1], 60, both_ways)
    world.run(50)
    assert [each.leader for each in world.promises.generations] == [leader.name] * 2


@pytest.mark.slow
@roles
def test_a_false_alarm_brings_the_host_back_and_makes_the_job_patient_for_a_while(role):
    world = fleet(2)
    pick(world, role).pause(5)
    world.run(15)
    generations = len(world.promises.generations)
    assert generations > 1 and len(last_hosts(world)) == 6
    for host in world.hosts:
        host.pause(5)
        world.run(30)
    assert len(world.promises.generations) == generations
    world.run(45 * TIMEOUT)
    members(world)[0].destroy()
    assert until_next_generation(world) < 6.5


def test_long_freezes_make_the_job_patient_only_if_several_hosts_have_them():
    world = fleet(2)
    restarts = []
    for host in members(world)[:3]:
        before = len(world.promises.generations)
        host.pause(10)
        world.run(40)
        restarts.append(len(world.promises.generations) - before)
    assert restarts == [2, 2, 0]


@pytest.mark.parametrize("into_step", range(0, 60, 6))
def test_a_joiner_waits_for_the_steps_end_and_costs_no_finished_one(into_step):
    world = fleet(60)
    world.run(into_step)
    Host(world)
    assert 0 < into_step + until_next_generation(world) - 60 < 6
    assert len(last_hosts(world)) == 7 and not redone(world)


def test_a_joiner_lets_a_full_save_finish():
    world = fleet(14, checkpoint=Checkpoints(every=5))
    world.write_seconds = 40
    reach(world, 5)
    Host(world)
    until_next_generation(world)
    assert RunLog(world.store).state.full_checkpoints[-1].step == 5


@pytest.mark.parametrize("step", range(6, 11))
def test_no_host_idles_for_a_full_save_that_falls_due_at_a_stop(step):
    """The second full save falls due within these steps."""
    world = fleet(14)
    world.write_seconds = 40
    reach(world, step)
    Host(world)
    last_step, stepped_at = step, world.now
    while len(world.promises.generations) == 1 and world.now < stepped_at + 20:
        world.run(1)
        if world.promises.step > last_step:
            last_step, stepped_at = world.promises.step, world.now
        assert last_step < 20
    assert len(world.promises.generations) == 2 and not redone(world)
    world.run(120)
    assert RunLog(world.store).state.full_checkpoints[-1].step > 1


@pytest.mark.slow
@roles
@pytest.mark.parametrize("into_step", range(22))
def test_a_notice_of_15_seconds_redoes_no_finished_step(role, into_step):
    world = fleet(22)
    world.run(into_step)
    leaver = pick(world, role)
    leaver.terminate()
    world.after(15, leaver.destroy)
    assert until_next_generation(world) < 13
    assert not redone(world) and leaver.result.reason == "stopped"


@roles
def test_a_leaver_works_on_through_a_stated_notice_and_takes_later_ones_along(role):
    world = fleet(14, notice=120.0)
    leavers = pick(world, role), members(world)[-1]
    leavers[0].terminate()
    world.after(40, leavers[1].terminate)
    assert 75 < until_next_generation(world) < 100
    assert len(last_hosts(world)) == 4 and not redone(world)
    assert [host.result.reason for host in leavers] == ["stopped"] * 2


@roles
@pytest.mark.parametrize("after_sigterm", [False, True])
def test_a_clouds_deadline_comes_before_a_longer_stated_notice(role, after_sigterm):
    world = fleet(4, notice=600.0)
    leaver = pick(world, role)
    if after_sigterm:
        leaver.terminate()
        world.run(5)
    leaver.told_to_leave = True
    leaver.deliver(Terminate(deadline=world.now + 30))
    assert 10 < until_next_generation(world) < 27
    assert leaver.result.reason == "stopped" and not redone(world)


@pytest.mark.parametrize("leavers", [1, 6])
def test_a_stop_waits_for_the_full_save_of_a_step_that_is_kept_for_good(leavers):
    world = fleet(1, checkpoint=Checkpoints(seconds=10**6, keep_every=10))
    reach(world, 9)
    world.write_seconds = 10
    reach(world, 10)
    for host in world.hosts[:leavers]:
        host.terminate()
    world.run(15)
    assert 10 in [each.step for each in RunLog(world.store).state.full_checkpoints]


def test_a_hang_that_passes_during_a_notice_costs_only_a_few_full_saves():
    def full_saves():
        saves = (each for each in world.promises.entries if isinstance(each, Saved))
        return sum(not each.checkpoint.is_increment for each in saves)

    world = fleet(1, notice=120.0, checkpoint=Checkpoints(seconds=10**6))
    world.shortest_increment = 8
    members(world)[0].terminate()
    world.run(3)
    before, world.step_seconds = full_saves(), 10
    world.run(3)
    world.step_seconds = 1
    world.run(60)
    assert 0 < full_saves() - before <= 3 and len(world.promises.generations) == 1


def test_a_rescue_that_only_one_host_makes_holds_up_no_step():
    class OneRescues(SteadySummingRanks):
        def obey(self, orders):
            super().obey(replace(orders, rescue=0) if self.index else orders)

        def compute(self):
            """A step hangs after its ranks have read their orders."""
            seconds = 10 if self.step == hung else 0.05
            world.after(seconds, self._run, self.apply, (world.now,))

        def vote(self):
            """As in the real `Rank`, only an order to save ends the wait for a broken chain."""
            is_held = self.orders.chain_is_broken and self.orders.reached < self.after
            if is_held and self.snapped < self.step and not self.flags() & SAVE:
                self.waiting = (self.vote,)
            else:
                super().vote()

    world = fleet(1, notice=120.0, checkpoint=Checkpoints(seconds=10**6))
    for ranks in world.generations[1].values():
        ranks.__class__ = OneRescues
    world.shortest_increment = 8
    members(world)[0].terminate()
    hung = world.promises.step + 3
    assert world.run(60, lambda: world.promises.kept[-1].step > hung + 20)


def test_ctrl_c_works_through_no_notice():
    world = fleet(2, notice=120.0)
    leaver = members(world)[0]
    leaver.told_to_leave = True
    leaver.deliver(Terminate(interrupted=True))
    assert until_next_generation(world) < 5 and not redone(world)


@roles
@pytest.mark.parametrize("sums", [True, False])
def test_a_leaver_hands_over_its_state_before_it_goes(role, sums):
    world = with_sums(World(steps=ENDLESS)) if sums else World(steps=ENDLESS)
    world.launch(3, remote=True)
    reach(world, 10)
    leaver = pick(world, role)
    leaver.terminate()
    assert world.run(12, lambda: leaver.name not in last_hosts(world)) and not redone(world)
    _, handover, after = (
        dict(zip((host.name for host in each.hosts), each.layout["seats"], strict=True))
        for each in world.promises.generations
    )
    assert handover == after | {leaver.name: NO_SEAT}


@roles
@pytest.mark.parametrize("sums", [True, False])
def test_so_does_one_that_takes_the_job_under_min_hosts(role, sums):
    world = World(steps=ENDLESS, cluster=Cluster(min_hosts=3))
    (with_sums(world) if sums else world).launch(3, remote=True)
    reach(world, 10)
    leaver = pick(world, role)
    leaver.terminate()
    assert world.run(12, lambda: leaver.result)
    world.run(4 * TIMEOUT)
    assert [len(each.hosts) for each in world.promises.generations] == [3, 3]
    handover = world.promises.generations[1]
    assert handover.hosts[handover.layout["seats"].index(NO_SEAT)].name == leaver.name
    Host(world, remote=True)
    reach(world, world.promises.step + 3)
    assert not redone(world)


@pytest.mark.parametrize("sums", [False, True])
def test_leaves_that_come_sooner_than_a_load_ends_dont_stop_all_progress(sums):
    world = fleet(1, sums=sums)

    class SlowLoads(world.ranks_class):
        def load(self):
            world.after(30, self._run, super().load, ())

    world.ranks_class = SlowLoads
    for _ in range(30):
        Host(world)
        next(host for host in members(world) if not host.told_to_leave).terminate()
        world.run(10)
    assert world.promises.step > 9


def slow_link(host, seconds):
    """Each step's weights reach `host` so long after its update. Returns a list of those times."""
    deliver, arrivals = host.deliver, []

    def deliver_with_late_weights(event):
        if isinstance(event, m.Stepped):
            event = replace(event, awaits_weights=True)
            arrivals.append(host.world.now + seconds)
            host.world.at(arrivals[-1], deliver, m.WeightsArrived(event.generation))
        deliver(event)

    host.deliver = deliver_with_late_weights
    return arrivals


@roles
@pytest.mark.parametrize("lag", [7, 1000])
@pytest.mark.parametrize("into_step", [19, 23], ids=["stop", "halt"])
def test_a_leaver_waits_for_the_last_weights_within_its_notice(role, into_step, lag):
    world = fleet(22)
    arrivals = slow_link(members(world)[-1], lag)
    world.run(into_step)
    leaver = pick(world, role)
    leaver.terminate()
    deadline = world.now + 12
    world.after(15, leaver.destroy)
    until_next_generation(world)
    assert 0 < world.now - min(*arrivals, deadline) < 1
    assert not redone(world) and leaver.result.saved == 5


def test_a_joiner_waits_for_the_last_weights():
    world = fleet(22)
    arrivals = slow_link(members(world)[-1], 20)
    Host(world)
    until_next_generation(world)
    assert 0 < world.now - arrivals[0] < 1


@roles
def test_a_silent_host_ends_the_wait_for_the_last_weights(role):
    world = fleet(22)
    slow_link(members(world)[-1], 1000)
    lost = pick(world, role)
    Host(world)
    world.run(30)
    lost.destroy()
    assert until_next_generation(world) < 6.5
    assert lost.name not in last_hosts(world) and not redone(world)
    assert len(last_hosts(world)) == 6


def test_no_update_begins_while_a_halt_waits_for_the_weights():
    world = fleet(22)
    slow_link(members(world)[-1], 10)
    world.run(1)
    world.step_seconds = 6  # The leader expects another 22.
    reach(world, 5)
    members(world)[0].terminate()
    until_next_generation(world)
    assert world.promises.step == 5


def test_a_leaving_leader_hands_over_without_waiting_for_slow_deletions():
    world = fleet(2)
    leader, deletions = world.leader, []
    perform = leader._perform
    leader._perform = lambda r: deletions.append(r) if isinstance(r, CollectGarbage) else perform(r)
    assert world.run(200, lambda: deletions)
    leader.terminate()
    assert until_next_generation(world) < 5


def test_a_job_that_is_stopped_whole_finishes_its_step_and_no_other():
    world = fleet(30, notice=120.0)
    world.run(5)
    for host in world.hosts:
        host.terminate()
    world.finish(35)
    assert {host.result.saved for host in world.hosts} == {5}


@pytest.mark.parametrize(("sums", "step"), [(True, 99), (False, 99), (False, 199)])
def test_a_leaver_doesnt_wait_for_a_held_out_pass(sums, step):
    world = fleet(2, has_held_out=True, sums=sums)
    reach(world, step)
    world.run(30)
    leaver = members(world)[0]
    leaver.terminate()
    assert until_next_generation(world) < 13
    assert leaver.result.saved == step


def test_a_flapping_host_helps_to_save_much_work_before_it_is_left_out():
    world = training(4, checkpoint=Checkpoints(every=10_000))
    world.run(120)
    flapper = members(world)[0]
    for turn in range(8):
        world.after(15 * turn, flapper.pause, 10)
    until_next_generation(world)
    assert flapper.name not in last_hosts(world) and not redone(world)


def with_no_host_to_spare(age):
    def needs_three(hosts, resizing):
        if len(hosts) < 3:
            raise Refused("The job doesn't fit in memory.")
        return place(hosts, resizing)

    world = with_sums(World(steps=ENDLESS, place=needs_three))
    world.launch(3, remote=True)
    reach(world, 10)
    world.run(age)
    return world


@pytest.mark.parametrize("age", [0, 2 * TIMEOUT])
@pytest.mark.parametrize("leads", [False, True])
def test_a_leaver_that_the_others_have_no_room_for_hands_over_to_its_replacement(leads, age):
    world = with_no_host_to_spare(age)
    (world.leader if leads else members(world)[0]).terminate()
    world.run(5)
    Host(world, remote=True)
    reach(world, world.promises.step + 3)
    assert any(NO_SEAT in each.layout["seats"] for each in world.promises.generations)


@pytest.mark.parametrize("age", [0, 2 * TIMEOUT])
@pytest.mark.parametrize("leads", [False, True])
def test_it_ends_within_its_notice_if_no_replacement_comes(leads, age):
    world = with_no_host_to_spare(age)
    leaver = world.leader if leads else members(world)[0]
    leaver.terminate()
    assert world.run(15, lambda: not leaver.alive)
    assert leaver.result.saved == world.promises.step
    Host(world, remote=True)
    reach(world, world.promises.step + 3)
