"""One bad host is left out and named, and the others go on, on a simulated clock."""

from functools import cache

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.agent import Agent
from samebits.config import Cluster
from samebits.errors import Damaged, NoMemory, NonFinite, Refused, SamebitsError, Unavailable
from samebits.store.log.entries import Ended, Retired
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_steps
from tests.cluster.simulation import schedules
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    names,
    pick,
    recovery_time,
    roles,
    seeds,
    training,
)
from tests.cluster.simulation.schedules import ILLNESSES, flap, make_world, run_with_a_bad_host
from tests.cluster.simulation.world import Host, World, place

WATCHFUL = Cluster(watchdog=20)
PLACED = [name for name in ILLNESSES if name != "hangs in a step"]


def fall_ill(world, role, illness):
    bad = Host(world) if role == "joiner" else pick(world, role)
    bad.illness = ILLNESSES[illness]
    if illness == "misreads" and role != "joiner":
        schedules.kill_rank(world, bad)
    return bad


def just_saved(world):
    """The kept checkpoints, at a moment when no other is about to be committed."""
    saves = len(world.promises.saved)
    assert world.run(5, lambda: len(world.promises.saved) > saves)
    return world.promises.kept


def left_out(world):
    return {entry.name for entry in world.promises.generations[-1].quarantined}


def terms_of(world, host):
    """How long each was, in order."""
    entries = [e for g in world.promises.generations for e in g.quarantined if e.name == host.name]
    return list({e.terms: round(e.seconds, -1) for e in reversed(entries)}.values())[::-1]


@pytest.mark.slow
@pytest.mark.parametrize("illness", PLACED)
@pytest.mark.parametrize("role", ["leader", "member", "joiner"])
@pytest.mark.parametrize("hosts", [2, 5])
def test_a_bad_host_is_left_out_for_longer_each_time(hosts, role, illness):
    world = training(hosts - (role == "joiner"), cluster=WATCHFUL)
    bad = fall_ill(world, role, illness)
    assert world.run(60 * TIMEOUT, lambda: len(terms_of(world, bad)) == 3)
    assert terms_of(world, bad) == [60, 120, 240] and left_out(world) == {bad.name}
    assert goes_on_undisturbed(world, 10 * TIMEOUT)
    assert last_hosts(world) == names(world.hosts) - {bad.name}
    assert any(isinstance(n, m.Notice) and "left out for 240 s" in n.text for n in bad.shown)
    bad.illness = None
    world.run(7 * TIMEOUT)
    assert last_hosts(world) == names(world.hosts) and not left_out(world)


@pytest.mark.parametrize("role", ["leader", "member", "joiner"])
@pytest.mark.parametrize("hosts", [2, 8])
def test_a_host_that_hangs_in_a_step_is_found_by_halving(hosts, role):
    world = training(hosts - (role == "joiner"), cluster=WATCHFUL)
    bad = fall_ill(world, role, "hangs in a step")
    assert world.run(
        200 * TIMEOUT,
        lambda: left_out(world) == {bad.name} and len(last_hosts(world)) == hosts - 1,
    )
    assert goes_on_undisturbed(world, 3 * TIMEOUT)


@pytest.mark.parametrize("illness", ["misreads", "crashes", "lacks a file"])
def test_many_bad_joiners_do_not_outvote_the_hosts_that_have_saved(illness):
    world = training(2)
    sound = names(world.hosts)
    for _ in range(5):
        fall_ill(world, "joiner", illness)
    world.run(2 * TIMEOUT)
    assert last_hosts(world) == sound and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.parametrize("illness", ["raises", "lacks a file", "crashes"])
def test_one_passing_failure_leaves_nobody_out(illness):
    world = training(3)
    bad = fall_ill(world, "member", illness)
    world.run(5, lambda: len(world.promises.generations) == 2)
    bad.illness = None
    assert goes_on_undisturbed(world, 2 * TIMEOUT) and len(last_hosts(world)) == 3


@pytest.mark.parametrize("illness", ILLNESSES)
@pytest.mark.parametrize("hosts", [1, 2, 8])
def test_a_failure_that_every_host_has_ends_the_job_with_its_error(hosts, illness):
    world = training(hosts, cluster=WATCHFUL)
    where, kind, error = ILLNESSES[illness]
    expected = type(error) if kind in ("error", "damaged") else SamebitsError
    if illness == "hangs in a save":
        expected = Unavailable
    world.excuses.add(expected)
    for host in world.hosts:
        host.illness = ILLNESSES[illness]
    if where == "load":
        world.promises.damaged.update(just_saved(world))
        schedules.kill_rank(world, world.leader)
    world.finish(30 * TIMEOUT)
    ((found, text),) = errors(world.hosts)
    assert found is expected and str(error or "cluster.watchdog") in text
    assert isinstance(world.promises.entries[-1], Ended)


@pytest.mark.parametrize("illness", ["misreads", "crashes", "raises", "flips bits"])
@roles
def test_a_bad_host_that_the_job_needs_ends_alone_and_the_rest_wait(role, illness):
    world = training(3, cluster=Cluster(min_hosts=3))
    bad = fall_ill(world, role, illness)
    bad.excused = True
    world.run(4 * TIMEOUT)
    assert str(bad.illness[2]) in bad.result.text and len(world.listening) == 2
    Host(world)
    assert recovery_time(world) < 2 * TIMEOUT


def test_a_hang_that_no_host_can_be_spared_to_find_says_to_try_again():
    world = training(3, cluster=Cluster(min_hosts=3, watchdog=20))
    world.excuses.add(Unavailable)
    fall_ill(world, "member", "hangs in a step")
    world.finish()
    assert {kind for kind, _ in errors(world.hosts)} == {Unavailable}


def test_a_host_in_quarantine_is_used_if_the_job_does_not_fit_without_it():
    def needs_three(hosts, resizing):
        if len(hosts) < 3:
            raise Refused("The job needs 3 GB.")
        return place(hosts, resizing)

    world = training(3, place=needs_three)
    bad = fall_ill(world, "member", "has a stale mount")
    world.run(5, lambda: len(world.promises.generations) == 2)
    bad.illness = None
    assert goes_on_undisturbed(world, 5 * TIMEOUT) and len(last_hosts(world)) == 3


@pytest.mark.parametrize("role", ["leader", "member", "joiner"])
@pytest.mark.parametrize(("kind", "error"), [("error", NonFinite), ("damaged", Damaged)])
def test_a_host_that_spoils_a_total_of_all_ranks_is_found_by_halving(role, kind, error):
    world = training(4)
    bad = Host(world) if role == "joiner" else pick(world, role)

    def spoil(ranks, step):
        if hit := bad.name in ranks.plan.workers:
            failure = m.Failure("The total is wrong.", error.exit_code)
            trouble = m.Trouble(ranks.plan.generation, kind, failure, ranks.step)
            ranks.host.deliver(replace(trouble, shared=kind == "damaged"))
            if ranks.host is bad and kind == "error":
                ranks.erred[step] = None
        return hit

    def is_out():
        return (left_out(world) or world.promises.barred) and last_hosts(world) == others

    world.sabotage, bad.excused = spoil, kind == "error"  # A barred host of `train` ends.
    others = names(world.hosts) - {bad.name}
    assert world.run(40 * TIMEOUT, is_out)
    if kind == "error" and role != "joiner":  # It has spoiled a redo, so juries have named it.
        assert world.promises.barred == {bad.address}
        assert world.run(2 * TIMEOUT, lambda: not unproven_steps(RunLog(world.store).state))
        assert world.run(TIMEOUT, lambda: "to recheck" not in world.promises.generations[-1].cause)
        assert not RunLog(world.store).state.rechecks.doubted and not left_out(world)
    elif kind == "error":  # A new step was finite only at its second try, so all are rechecked.
        generations = world.promises.generations
        assert world.run(
            TIMEOUT, lambda: RunLog(world.store).state.rechecks.doubted == {bad.address}
        )
        assert world.run(1, lambda: "to recheck" not in generations[-1].cause)
    assert goes_on_undisturbed(world, 2 * TIMEOUT)


def test_a_host_that_was_away_when_the_only_other_one_failed_does_not_share_its_end():
    world = training(2)
    bad, (sound,) = world.leader, members(world)
    bad.excused, bad.illness = True, ILLNESSES["raises"]
    sound.pause(2 * TIMEOUT)
    world.run(4 * TIMEOUT)
    assert bad.result and last_hosts(world) == {sound.name}


def test_a_joiner_whose_memory_is_too_small_for_any_layout_is_left_out():
    def needs_memory(hosts, resizing):
        if min(host.memory for host in hosts) < 2**30:
            raise NoMemory("The job doesn't fit in memory.")
        return place(hosts, resizing)

    def start(memory):
        host = Host(world)
        setup = host.agent._context.setup
        host.agent = Agent(replace(setup, me=replace(setup.me, memory=memory)))
        return host

    world = World(steps=ENDLESS, place=needs_memory)
    start(2**31)
    world.run(5)
    small = start(2**29)
    assert goes_on_undisturbed(world, 3 * TIMEOUT)
    schedules.kill_rank(world, world.leader)
    assert recovery_time(world) < 3 and left_out(world) == {small.name}
    assert goes_on_undisturbed(world, 3 * TIMEOUT)


@seeds
def test_a_checkpoint_is_retired_only_after_a_second_host_has_read_it(seed):
    world = training(seed=seed)
    last = just_saved(world)[-1]
    shard = next(n for n in world.disk.files if n.startswith(last.folder) and "shard" in n)
    world.disk.files[shard] = world.disk.files[shard][:-2]
    world.promises.damaged.add(last)
    schedules.kill_rank(world, world.leader)
    world.run(3)
    assert [g.checkpoint for g in world.promises.generations[1:]].count(last) == 2
    assert any(isinstance(e, Retired) and e.damage for e in world.promises.entries)
    assert len(last_hosts(world)) == 8


def test_the_next_leader_keeps_a_host_out_and_goes_on_doubling():
    world = training(4)
    bad = fall_ill(world, "member", "crashes")
    world.run(TIMEOUT)
    world.leader.kill()
    world.run(TIMEOUT)
    assert world.leader is not bad and bad.name not in last_hosts(world)
    world.run(4 * TIMEOUT)
    assert terms_of(world, bad) == [60, 120]


@cache
def fault_free_rate(hosts):
    (fault_free := training(hosts)).run(100)
    return fault_free.promises.step / fault_free.now


@pytest.mark.slow
@roles
@pytest.mark.parametrize("hosts", [2, 4])
@pytest.mark.parametrize(("frozen", "awake"), [(12, 1), (3, 1), (8, 8), (20, 3)])
def test_a_flapping_host_is_left_out_and_the_job_keeps_most_of_its_speed(
    hosts, role, frozen, awake
):
    rough = training(hosts)
    rate = fault_free_rate(hosts)
    bad = pick(rough, role)
    flap(rough, bad, frozen, awake)
    rough.run(1800)
    assert left_out(rough) == {bad.name} and rough.leader is not bad
    assert rough.promises.step > 0.8 * rate * rough.now


def test_a_job_that_is_suspended_whole_again_and_again_suspects_nobody():
    world = training(3)
    for host in world.hosts:
        flap(world, host, 12, 3, times=20)
    world.run(300)
    assert len(world.promises.generations) == 1


def test_a_host_that_cannot_reach_the_store_holds_up_the_job_for_one_time_out():
    world = training(4)
    bad = members(world)[0]
    world.fail_store("down", ENDLESS, bad)
    assert recovery_time(world) < TIMEOUT + 5 and left_out(world) == {bad.name}


@pytest.mark.slow
@seeds
def test_a_leader_that_the_store_refuses_waits_and_then_ends_alone(seed):
    world = training(3, seed)
    bad = world.leader
    bad.excused = True
    world.during(2, world.store_faults, [(bad.address, "denied")])
    assert goes_on_undisturbed(world, 2 * TIMEOUT) and len(world.listening) == 3
    world.during(1e9, world.store_faults, [(bad.address, "denied")])
    world.run(5 * TIMEOUT)
    assert bad.result.exit_code == 75
    assert len(world.listening) == 2 and goes_on_undisturbed(world, TIMEOUT)


def test_a_leader_that_misreads_the_log_ends_alone():
    world = training(3)
    bad = world.leader
    bad.excused, perform = True, bad.store_client._answer

    def misread(request):
        if request.queue == "log":
            raise Damaged("A log entry has the wrong checksum.")
        return perform(request)

    bad.store_client._answer = misread
    assert recovery_time(world) < 2
    assert errors([bad]) == {(Damaged, "A log entry has the wrong checksum.")}
    assert len(last_hosts(world)) == 2


def test_heartbeats_go_on_while_a_layout_is_chosen():
    def slowly(hosts, resizing):
        assert performing, "the agent's own loop chose the layout"
        return place(hosts, resizing)

    def slow_down(host, perform):
        def later(request):
            performing.append(request)
            perform(request)
            performing.clear()

        host._perform = lambda r: world.after(2 * TIMEOUT * (r.queue == "layout"), later, r)

    world, performing = World(place=slowly), []
    for host in world.launch(3):
        slow_down(host, host._perform)
    world.finish()
    assert [(g.cause, len(g.hosts)) for g in world.promises.generations] == [("started", 3)]


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 2000, 250))
def test_sound_hosts_finish_whatever_one_bad_host_does(first):
    for seed in range(first, first + 250):
        try:
            run_with_a_bad_host(make_world(seed))
        except Exception as error:
            error.add_note(f"The seed was {seed}.")
            raise
