"""A slow or small host must not make a job slower than it would be without it."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.agent import Agent
from samebits.cluster.protocol.stragglers import Stragglers
from samebits.config import Checkpoints, Cluster
from samebits.results.record import StepRecord
from tests.cluster.simulation import schedules
from tests.cluster.simulation.ranks import Ranks
from tests.cluster.simulation.scenes import (
    ENDLESS,
    goes_on_undisturbed,
    last_hosts,
    names,
    pick,
    recovery_time,
    roles,
    training,
)
from tests.cluster.simulation.world import Host, World

STEP = 10.0  # seconds


class TimedRanks(Ranks):
    """`world.work` has a host's rows, and the seconds of its passes and its update, if unusual."""

    def compute(self):
        usual = 12, STEP, 0.0
        work = [self.world.work.get(host.name, usual) for host in self.plan.hosts]
        self.rows, self.seconds, updates = zip(*work, strict=True)
        wait = max(self.seconds) + updates[self.index]
        self.world.after(wait, self._run, self.apply, (self.world.now,))


class TimedHost(Host):
    def deliver(self, event):
        if isinstance(event, m.Stepped):
            record = replace(event.record, rows=self.ranks.rows, compute=self.ranks.seconds)
            event = replace(event, record=record, **self.world.waits(self))
        super().deliver(event)


def timed_job(layout=lambda hosts: {}, hosts=4, **cluster):
    def place(hosts, _):
        return layout(len(hosts)), (1,) * len(hosts)

    world = World(0, ENDLESS, None, Cluster(**cluster), place)
    world.waits = lambda host: {}
    world.ranks_class, world.work = TimedRanks, {}
    for _ in range(hosts):
        TimedHost(world, expected=hosts)
    world.run(3 * STEP)
    return world


@pytest.mark.slow
@roles
@pytest.mark.parametrize("work", [(1, 3 * STEP, 0.0), (1, STEP, 5.0)], ids=["leaf", "update"])
def test_a_host_that_costs_more_than_it_adds_is_left_out_until_it_is_well(role, work):
    world = timed_job()
    slow, first = pick(world, role), world.promises.step
    world.work[slow.name] = work
    world.run(15 * STEP)
    assert last_hosts(world) == names(world.hosts) - {slow.name}
    world.run(135 * STEP)
    assert world.promises.step - first > 130 and not world.promises.redone
    world.work.clear()
    assert world.run(200 * STEP, lambda: slow.name in last_hosts(world))


def in_two_stages(hosts, last=2):
    stages = [*range(hosts - last)], [*range(hosts - last, hosts)]
    return {"stages": [{"first_node": at, "hosts": x, "slots": 1} for at, x in enumerate(stages)]}


@pytest.mark.parametrize(
    ("layout", "work"),
    [
        (lambda hosts: {}, (0, 0.0, 2 * STEP)),
        (lambda hosts: {"tp": 2}, (0, STEP, 2 * STEP)),
        (in_two_stages, (1, 3 * STEP, 0.0)),
        (lambda hosts: in_two_stages(hosts, last=1), (12, 8 * STEP, 0.0)),
    ],
    ids=["without rows", "in a TP group", "in a stage", "alone in a stage"],
)
def test_a_slow_host_is_left_out_in_any_layout(layout, work):
    world = timed_job(layout)
    world.work[world.hosts[3].name] = work
    assert world.run(60 * STEP, lambda: last_hosts(world) == names(world.hosts[:3]))


def test_a_slow_host_in_a_tp_group_is_left_out_once_it_has_cost_a_minute():
    world = timed_job(lambda hosts: {"tp": 2})
    world.work[world.hosts[3].name] = 0, STEP, 0.4 * STEP
    assert world.run(21 * STEP, lambda: len(last_hosts(world)) == 3)


@pytest.mark.parametrize("slow", [2, 3, None])
def test_of_a_slow_tp_group_only_the_host_that_is_later_than_its_partner_goes(slow):
    world = timed_job(lambda hosts: {"tp": 2})
    for at, (host, rows) in enumerate(zip(world.hosts, [47, 0, 1, 0], strict=True)):
        world.work[host.name] = rows, STEP, 0.2 * STEP * (at == slow)
    world.run(20 * STEP, lambda: len(last_hosts(world)) < 4)
    assert last_hosts(world) == {host.name for at, host in enumerate(world.hosts) if at != slow}


@pytest.mark.parametrize("hosts", [4, 6])
def test_hosts_of_tp_groups_that_take_turns_at_being_late_all_stay(hosts):
    world = timed_job(lambda hosts: {"tp": 2}, hosts)
    for turn in range(60):
        for at, host in enumerate(world.hosts):
            world.work[host.name] = 12 * (1 - at % 2), STEP, 0.6 * STEP * (at == turn % hosts)
        world.run(3 * STEP, lambda step=world.promises.step: world.promises.step > step)
    assert len(world.promises.generations) == 1


@pytest.mark.slow
def test_a_host_whose_stage_is_the_largest_by_far_stays():
    world = timed_job(lambda hosts: in_two_stages(hosts, last=1))
    world.work[world.hosts[3].name] = 36, 8 * STEP, 0.0
    world.waits = lambda host: {"leaf_flops": 3.0 if host is world.hosts[3] else 1.0}
    world.run(200 * STEP)
    assert not any(each.quarantined for each in world.promises.generations)


def test_a_host_that_is_late_for_a_save_is_not_taken_for_slow():
    world = timed_job()
    world.work[world.hosts[3].name] = 12, STEP, 2 * STEP
    world.waits = lambda host: {"save_wait": 2 * STEP * (host is world.hosts[3])}
    world.run(60 * STEP)
    assert len(world.promises.generations) == 1


@pytest.mark.parametrize("way", ["in", "out", "all"])
def test_a_host_with_a_slow_link_is_left_out_unless_all_have_one(way):
    world = timed_job()
    slow = world.hosts[3]

    def waits(host):
        if way == "out":
            return {} if host is slow else {"slowest_senders": {3: 0.8 * STEP}}
        return {"usual_transfer": 0.8 * STEP if way == "all" or host is slow else 0.1}

    world.waits = waits
    world.run(10 * STEP)
    assert last_hosts(world) == names(world.hosts[: 4 if way == "all" else 3])


def test_so_is_one_in_a_stage_of_two_hosts():
    world = timed_job(in_two_stages)
    world.waits = lambda host: {"usual_transfer": 0.8 * STEP * (host in world.hosts[2:])}
    assert world.run(10 * STEP, lambda: len(last_hosts(world)) == 3)


@pytest.mark.parametrize("slow", [2, 3])
def test_another_stage_shows_which_of_two_hosts_has_the_slow_link(slow):
    def waits(host):
        ours = world.hosts.index(host)
        others = (at for at in range(4) if at != ours)
        times = {
            at: 0.1 if slow not in (at, ours) else 8.0 if at + ours == 5 else 0.6 for at in others
        }
        return {"slowest_senders": times if ours else {1: 0.1}} if len(host.ranks.rows) == 4 else {}

    world = timed_job(in_two_stages)
    world.waits = waits
    world.run(10 * STEP, lambda: len(last_hosts(world)) == 3)
    assert last_hosts(world) == names(world.hosts) - {world.hosts[slow].name}


@pytest.mark.parametrize(("transfer", "staying"), [(0.9 * STEP, 1), (0.1 * STEP, 2)])
def test_one_of_two_hosts_is_left_out_if_the_job_is_far_faster_without_their_link(
    transfer, staying
):
    world = timed_job(hosts=2)
    world.work = dict.fromkeys(names(world.hosts), (12, 0.02 * STEP, STEP))
    world.waits = lambda host: {"usual_transfer": transfer * (len(host.ranks.rows) - 1)}
    world.run(10 * STEP)
    assert len(last_hosts(world)) == staying


@pytest.mark.parametrize(("has_feed", "ranks"), [(True, 1), (False, 2)])
def test_that_is_not_the_one_with_the_feed_or_with_more_ranks(has_feed, ranks):
    plan = timed_job(hosts=2).leader.ranks.plan
    first, second = plan.hosts
    plan = replace(plan, hosts=(first, replace(second, has_feed=has_feed)), ranks=(1, ranks))
    record = StepRecord(1, 1.0, 1.0, 1, STEP, "", compute=(0.1, 0.1), rows=(1, ranks))
    parts = dict.fromkeys(plan.workers, m.Stepped(1, record, b"", usual_transfer=0.9 * STEP))
    stragglers = Stragglers(plan)
    for _ in range(9):
        stragglers.on_step(record, parts, dict.fromkeys(parts, 0.0))
    assert stragglers.names == [first.name]


@pytest.mark.parametrize("part_bytes", [1, 100])
def test_a_host_whose_uploads_hold_up_training_is_left_out(part_bytes):
    """That is unless it has so much more to upload."""
    world = training(4, checkpoint=Checkpoints(every=2))
    slow = pick(world, "member")
    write = slow.ranks.write
    slow.ranks.write = lambda *arguments: world.after(10, slow.ranks._run, write, arguments)
    activity = m.Activity(1, held_up=True, part_bytes=part_bytes)
    slow.ranks.report_upload = lambda *_: slow.deliver(activity)
    world.run(60)
    assert (slow.name not in last_hosts(world)) == (part_bytes == 1)


@pytest.mark.parametrize("is_slow_for_all", [False, True])
def test_a_leader_with_a_slow_path_steps_down_within_two_time_outs(is_slow_for_all):
    def slow_down(host, perform):
        host._perform = lambda x: world.after(2.4 if x.queue == "lease" else 8.0, perform, x)

    world = training(4, checkpoint=Checkpoints(every=2))
    leader, other = world.leader, pick(world, "member")
    for host in world.hosts if is_slow_for_all else [leader]:
        slow_down(host, host._perform)
    other.deliver(m.Activity(1, held_up=True))
    world.run(30)
    assert (len(world.promises.generations) == 1) == is_slow_for_all == leader.agent.is_leader


@pytest.mark.parametrize(
    ("work", "seconds", "min_hosts"),
    [((4, STEP, 1.0), 40 * STEP, 1), ((1, 9 * STEP, 0.0), STEP, 1), ((1, 3 * STEP, 0.0), 200, 4)],
    ids=["it adds more", "for one step", "it is needed"],
)
def test_other_slow_hosts_stay(work, seconds, min_hosts):
    world = timed_job(min_hosts=min_hosts)
    world.work[pick(world, "member").name] = work
    world.after(seconds, world.work.clear)
    world.run(40 * STEP)
    assert len(world.promises.generations) == 1


@pytest.mark.parametrize("least", [2**28, 2**30])
def test_a_small_joiner_gets_a_restart_only_if_it_would_get_ranks(least):
    def start(memory):
        host = Host(world)
        setup = host.agent._context.setup
        host.agent = Agent(replace(setup, me=replace(setup.me, memory=memory)))
        return host

    def place(hosts, _):
        return {}, tuple(int(host.memory >= least) for host in hosts)

    world = World(steps=ENDLESS, place=place)
    start(2**31)
    world.run(5)
    small = start(2**29)
    if least > 2**29:
        assert goes_on_undisturbed(world, 60)
        notices = [each.text for each in small.shown if isinstance(each, m.Notice)]
        assert sum("0.5 GiB of memory would not" in text for text in notices) == 1
        schedules.kill_rank(world, world.leader)
    assert recovery_time(world) < 3 and last_hosts(world) == names(world.hosts)
