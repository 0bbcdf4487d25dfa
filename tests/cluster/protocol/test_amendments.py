"""A live job follows its run's amendments, at the logged step, through any fault."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.terms import PROTOCOL, with_given
from samebits.config import Cluster
from samebits.errors import Damaged, Refused
from samebits.history.rewind import rewind
from samebits.store.log.entries import Ended, RunState, Steps
from tests.cluster.protocol.test_commands import before_the_leader_writes
from tests.cluster.simulation import amendments, commands, schedules
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.scenes import TIMEOUT, training
from tests.cluster.simulation.world import Host, World

SCHEDULES, CHUNK = 300, 50


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_random_schedules_with_amendments(first):
    for seed in range(first, first + CHUNK):
        try:
            amendments.run(commands.make_world(seed))
        except Broken as error:
            pytest.fail(f"Seed {seed}: {error}")


def test_the_schedules_notice_ranks_that_ignore_an_amendment(monkeypatch):
    monkeypatch.setattr(RunState, "may_commit", lambda state, step: True)
    with pytest.raises(Broken, match="differs from the reference"):
        for seed in range(SCHEDULES):
            amendments.run(commands.make_world(seed))


def test_hosts_may_end_for_damage_that_a_rewind_clears_just_after_their_ending():
    world = training(3)
    for checkpoint in world.promises.kept:
        world.damage(checkpoint)
    schedules.kill_rank(world, world.leader)
    assert world.run(8 * TIMEOUT, lambda: isinstance(world.promises.entries[-1], Ended))
    commands.command(world, rewind, 0)
    hosts = list(world.listening.values())
    world.run(TIMEOUT)
    assert hosts and {host.result.exit_code for host in hosts} == {Damaged.exit_code}
    with pytest.raises(Broken, match="for no reason"):
        world.promises.on_exit(hosts[0], m.Failure("Other damage.", Damaged.exit_code))


def test_steps_that_ran_past_an_amendment_are_not_committed():
    world = training(3)
    before_the_leader_writes(world, Steps, lambda _: amend(world, ahead=0))
    after = world.promises.amendments[0][0]
    assert world.run(4 * TIMEOUT, lambda: after + 3 in world.promises.digests)
    assert not world.promises.wrong_steps


def test_a_run_that_is_lengthened_as_it_ends_goes_on():
    world = World(steps=6)
    hosts = world.launch(2)
    world.run(TIMEOUT, lambda: world.promises.generations)
    before_the_leader_writes(world, Ended, lambda _: amend(world, steps=9))
    world.finish()
    assert [host.result for host in hosts] == [m.Outcome(9, 9, "finished")] * 2


def test_an_amended_setting_goes_before_what_hosts_give():
    def terms(every):
        return m.Terms(PROTOCOL, given={"checkpoint.every": every})

    world = World(steps=30)
    world.launch(2, terms=terms(7))
    world.run(20, lambda: world.promises.step > 2)
    amend(world, settings={"checkpoint.every": 5})
    world.run(20, lambda: world.promises.step > 8)
    joiner = Host(world, terms=terms(5))
    world.finish()
    assert joiner.result == m.Outcome(30, 30, "finished")
    saved = {step for _, step in world.promises.saved}
    assert {20, 25} <= saved and 28 not in saved


@pytest.mark.parametrize("seed", range(8))
def test_one_stale_host_does_not_end_the_others(seed):
    def host(every):
        given = {"checkpoint.every": every}
        return Host(world, joining=True, terms=m.Terms(PROTOCOL, given=given))

    world = World(seed, steps=10, cluster=Cluster(min_hosts=3))
    world.launch(3, until=4)
    world.finish()
    stale = host(2)
    stale.excused = True
    others = []
    for _ in range(3):
        world.run(2 * world.timeout * world.rng.random())
        others.append(host(3))
    world.finish(200)
    assert stale.result.exit_code == Refused.exit_code
    assert [each.result for each in others] == [m.Outcome(10, 10, "finished")] * 3


@pytest.mark.parametrize("due", [False, True])
def test_a_newcomer_takes_the_jobs_value_of_an_amended_setting(due):
    world = training(2)
    given = {"cluster.spot_checks": 0.2, "checkpoint.keep": 7}
    amend(world, ahead=None if due else 1000, settings=given)
    world.run(TIMEOUT)
    terms = m.Terms(PROTOCOL, given=given)
    Host(world, joining=True, terms=terms, settings=with_given(world.settings, given))
    assert world.run(TIMEOUT, lambda: all(host.ranks for host in world.hosts))
    wanted = with_given(world.settings, given if due else {})
    assert [host.agent.settings for host in world.hosts] == [wanted] * 3


def test_hosts_that_wait_for_an_amended_number_are_told_so():
    world = World(0, steps=10)
    world.launch(1, until=4)
    world.finish()
    amendments.amend(world, settings={"cluster.min_hosts": 3})
    (host,) = world.launch(1)
    world.run(world.timeout)
    assert "`samebits amend`" in str(host.shown)
    amendments.amend(world, settings={"cluster.min_hosts": 1})
    world.finish()
