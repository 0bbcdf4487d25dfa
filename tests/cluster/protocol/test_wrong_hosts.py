"""A host that computes wrongly is barred, and its steps are voided, on a simulated clock."""

from collections import Counter

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import wrong_hosts
from samebits.cluster.protocol.referee import Referee
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged, Unavailable
from samebits.store.checkpoints import retention
from samebits.store.log.entries import Readmitted
from samebits.store.log.parts import checkpoint_folder
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Checks
from tests.cluster.simulation import schedules, wrong
from tests.cluster.simulation.promises import Broken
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
)
from tests.cluster.simulation.world import Host, World

SWEEP = 10
SCHEDULES, CHUNK = 300, 50


def checked(hosts=4, steps=ENDLESS, seconds=12, joining=True, **options):
    world = World(0, steps, **options)
    world.sweep = SWEEP
    world.launch(hosts, joining=joining)
    world.run(seconds)
    return world


def caught(world, host):
    """The fault, at the moment when it reaches the log."""
    world.wrong[host.address], known = 0, len(world.promises.faults)
    assert world.run(TIMEOUT, lambda: len(world.promises.faults) > known)
    return world.promises.faults[-1]


def notices(host):
    return " ".join(news.text for news in host.shown if isinstance(news, m.Notice))


def readmit(world, *hosts):
    entry = Readmitted(tuple(host.address for host in hosts))
    assert RunLog(world.store).append(entry)


@roles
def test_the_host_is_named_and_its_steps_are_redone_without_it(role):
    world = checked(seconds=40)
    bad, onset = pick(world, role), world.promises.step
    fault = caught(world, bad)
    assert [host.name for host in fault.hosts] == [bad.name]
    assert onset - SWEEP - 2 <= fault.kept <= onset < fault.last
    assert recovery_time(world) < 2
    assert [g.cause.startswith("to recheck") for g in world.promises.generations] == [0, 1, 0]
    assert world.promises.generations[-1].checkpoint.step > fault.kept - 2 * SWEEP
    assert goes_on_undisturbed(world, 3 * TIMEOUT) and not world.promises.wrong_steps
    assert last_hosts(world) == names(world.hosts) - {bad.name} and bad.alive
    assert all(f"Host {bad.name} computes wrongly" in notices(host) for host in world.hosts)
    left = {name.rpartition("/")[0] for name in world.disk.files if "gen-000001" in name}
    assert fault.checkpoints and left == {checkpoint_folder(*each) for each in fault.checkpoints}


@pytest.mark.slow
def test_it_stays_out_when_it_and_the_whole_job_restart_until_it_is_readmitted():
    world = checked()
    caught(world, bad := pick(world, "member"))
    wrong.kill_all(world, bad)
    world.run(45 * TIMEOUT)
    again = world.listening[bad.address]
    assert last_hosts(world) == names(world.listening.values()) - {again.name}
    assert f"samebits readmit RUN {bad.address}" in notices(again)
    world.wrong.clear()
    readmit(world, again)
    assert world.run(2 * TIMEOUT, lambda: len(last_hosts(world)) == 4)


def test_a_job_that_needs_the_host_waits_for_another():
    world = checked(3, cluster=Cluster(min_hosts=3))
    caught(world, bad := pick(world, "member"))
    world.run(5 * TIMEOUT)
    assert len(world.promises.generations) == 1
    new = Host(world, joining=True)
    recovery_time(world)
    assert last_hosts(world) == names(world.hosts) - {bad.name} and new.alive


def test_a_barred_host_ends_with_the_job():
    world = checked(steps=80)
    caught(world, pick(world, "member"))
    world.finish()
    assert {host.result for host in world.hosts} == {m.Outcome(80, 80, "finished")}
    assert len(world.promises.kept) == 3


def test_a_barred_host_of_one_command_ends_alone():
    world = checked(joining=False)
    world.excuses.add(Unavailable)
    caught(world, bad := pick(world, "member"))
    recovery_time(world)
    assert goes_on_undisturbed(world, TIMEOUT) and "takes no part" in notices(bad)
    for host in world.hosts:
        host.kill()
    for host in world.hosts[:4]:
        Host(world, expected=4, address=host.address)
    assert recovery_time(world) < 2 and len(last_hosts(world)) == 3


def test_a_finding_outlives_the_leader_that_first_heard_it():
    world = checked()
    bad = pick(world, "member")
    world.wrong[bad.address] = 0
    world.run(TIMEOUT, lambda: any(host.agent._follower._finding for host in world.hosts))
    world.wrong[bad.address] = None  # It never errs again.
    world.fail_store("down", TIMEOUT, world.leader)
    world.run(1)
    world.leader.kill()
    assert not world.promises.faults and world.promises.wrong_steps
    recovery_time(world)
    assert world.promises.barred == {bad.address} and not world.promises.wrong_steps


def joined_by_a_host_in_doubt():
    world = checked(2)
    world.excuses.add(Diverged)
    sound, bad = world.hosts
    caught(world, bad)
    world.finish()
    other = Host(world, joining=True)
    world.run(2 * TIMEOUT)
    doubted = Host(world, address=sound.address, joining=True)
    world.run(TIMEOUT)
    return world, other, doubted, bad


def test_a_host_in_doubt_is_taken_as_soon_as_it_is_readmitted():
    world, _, doubted, _ = joined_by_a_host_in_doubt()
    readmit(world, doubted)
    assert world.run(TIMEOUT, lambda: doubted.name in last_hosts(world))


def test_an_idle_host_in_doubt_need_not_confirm_damage():
    world, other, _, _ = joined_by_a_host_in_doubt()
    world.damage(RunLog(world.store).state.latest)
    step = world.promises.step
    schedules.kill_rank(world, other)
    world.run(2 * TIMEOUT)
    assert other.alive and world.promises.step > step and RunLog(world.store).state.damaged


def test_a_host_in_doubt_does_not_hold_up_a_sound_one():
    world, other, doubted, bad = joined_by_a_host_in_doubt()
    assert goes_on_undisturbed(world, 2 * TIMEOUT) and last_hosts(world) == {other.name}
    assert "in doubt" in notices(doubted)
    Host(world, address=bad.address, joining=True)
    assert world.run(2 * TIMEOUT, lambda: world.promises.barred == {bad.address})


def test_the_end_of_its_term_restarts_the_ranks_only_if_it_can_be_judged():
    world, _, doubted, _ = joined_by_a_host_in_doubt()
    assert goes_on_undisturbed(world, 6 * TIMEOUT)
    world.launch(2, joining=True)
    assert world.run(10 * TIMEOUT, lambda: doubted.name in last_hosts(world))


def test_a_newcomer_answers_only_for_its_own_steps():
    world = checked(3, checkpoint=Checkpoints(every=50), seconds=30)
    new = Host(world, joining=True)
    fault = caught(world, new)
    assert fault.kept == world.promises.generations[1].checkpoint.step > 50


def test_a_host_that_comes_back_answers_for_what_it_did_before_it_left():
    world = checked()
    bad = pick(world, "member")
    world.run(TIMEOUT, lambda: world.promises.step % SWEEP == 2)
    world.wrong[bad.address] = 0
    bad.terminate()
    world.run(3 * TIMEOUT)
    assert world.promises.wrong_steps and not world.promises.faults
    caught(world, Host(world, address=bad.address, joining=True))
    assert not world.promises.wrong_steps


@pytest.mark.parametrize("hosts", [1, 2])
def test_too_few_hosts_stop_and_go_on_only_with_a_third(hosts):
    world = checked(hosts)
    world.excuses.add(Diverged)
    caught(world, bad := world.hosts[-1])
    world.finish(TIMEOUT)
    ((kind, text),) = errors(world.hosts)
    assert kind is Diverged and all(host.name in text for host in world.hosts)
    assert "voided" in text and "three hosts" in text and not world.promises.wrong_steps
    alone = Host(world, address=bad.address)
    world.finish(2 * TIMEOUT)
    assert errors([alone]) == {(Diverged, text)}
    again = [Host(world, address=host.address, joining=True) for host in world.hosts[:hosts]]
    world.run(3 * TIMEOUT)
    assert len(world.promises.generations) == 1 and "three hosts" in "".join(map(notices, again))
    world.launch(3 - hosts, joining=True)
    assert world.run(3 * TIMEOUT, lambda: world.promises.barred == {bad.address})
    recovery_time(world)
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


@pytest.mark.parametrize("stays", [False, True])
def test_a_wrong_first_try_that_a_preemption_shows_is_voided(stays):
    world = checked(5, checkpoint=Checkpoints(every=SWEEP))
    bad, other = members(world)[:2]
    world.run(TIMEOUT, lambda: world.promises.step % SWEEP == 2)
    world.wrong[bad.address] = 0
    world.run(TIMEOUT, lambda: world.promises.wrong_steps)
    (other if stays else bad).kill()
    world.run(2 * TIMEOUT)
    assert [bool(fault.hosts) for fault in world.promises.faults] == [stays]
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def test_steps_that_keep_differing_with_no_host_to_blame_end_the_job():
    def flip_a_bit(ranks, step):
        ranks.blocks = {id: value ^ ranks.plan.generation for id, value in ranks.blocks.items()}
        ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(checkpoint=Checkpoints(every=SWEEP))
    world.wrong["nowhere"], world.sabotage = 0, flip_a_bit
    world.excuses.add(Diverged)
    while world.run(TIMEOUT, lambda: world.promises.step % SWEEP == 5) and world.listening:
        schedules.kill_rank(world, world.leader)
        world.run(TIMEOUT)
    ((kind, text),) = errors(world.hosts)
    assert kind is Diverged and "was redone" in text and not world.promises.faults


def test_a_host_that_passed_checks_by_luck_is_traced_back():
    def flip_a_bit(ranks, step):
        if (ranks.host, ranks.plan.generation, step) == (bad, 1, 43):
            ranks.blocks[ranks.index] ^= 1
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(checkpoint=Checkpoints(every=20))
    bad, world.sabotage = pick(world, "member"), flip_a_bit
    world.wrong |= {"nowhere": 0, bad.address: None}
    world.run(3 * TIMEOUT, lambda: world.promises.step > 55)
    assert caught(world, bad).kept > 43 and world.promises.wrong_steps
    world.run(TIMEOUT)
    assert world.promises.faults[-1].kept == 42
    assert world.run(TIMEOUT, lambda: RunLog(world.store).state.step > 42)  # It rechecks 1 to 40.
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


def test_an_old_fault_is_traced_back_through_every_checkpoint_that_it_spoiled():
    def flip_a_bit(ranks, step):
        if (ranks.host, ranks.plan.generation) == (bad, 1) and step > 40 and step % 20 == 3:
            ranks.blocks[ranks.index] ^= 1
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(checkpoint=Checkpoints(every=20, keep_every=20))
    bad, world.sabotage = pick(world, "member"), flip_a_bit
    world.wrong |= {"nowhere": 0, bad.address: None}
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 155)
    assert caught(world, bad).kept > 140
    world.run(10 * TIMEOUT)
    assert [fault.kept for fault in world.promises.faults[1:]] == [142, 42]
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps
    assert RunLog(world.store).state.checks.unchecked(0, 50) == ((1, 42),)


def test_a_cleared_checkpoint_is_always_kept_and_at_most_two_more_in_all():
    world = checked(checkpoint=Checkpoints(every=1, keep=2, keep_every=0), seconds=15)
    log = RunLog(world.store)
    for _ in range(100):
        world.run(0.3)
        log.refresh()
        steps, cleared = [c.step for c in log.state.checkpoints], log.state.checks.cleared
        assert cleared - 2 * SWEEP < min(steps) <= cleared
        assert len(steps) <= 2 + retention.MOST_FALLBACKS + 1  # and one that is not yet retired


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_the_promises_hold_and_training_goes_on_among_other_faults(first):
    seen = Counter()
    for seed in range(first, first + CHUNK):
        try:
            wrong.run(world := wrong.make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.wrong {seed}")
            raise
        seen["barred"] += bool(world.promises.barred)
        seen["leaders"] += len({generation.leader for generation in world.promises.generations}) > 1
    assert seen["barred"] > CHUNK // 2 and seen["leaders"] > CHUNK // 4


def void_only_the_step_that_was_caught(patch):
    patch(Checks, "after_start", lambda self, hostnames, step, last: self)


def clear_a_step_too_many(patch):
    def void(finding, kept, *rest):  # A disputed step that stayed would be voided for ever.
        return real(finding, kept + bool(finding.hosts), *rest)

    real = wrong_hosts._void
    patch(wrong_hosts, "_void", void)


def take_a_barred_host_back(patch):
    patch(Checks, "against", lambda *_, **__: None)


def tell_of_a_void_before_it_is_logged(patch):
    void = Referee._void

    def hasty(self, finding):
        entry = wrong_hosts.void_for_finding(finding, self._log.state)
        self._membership.tell_all(m.Voided(entry.reason, entry.step, 0))
        return void(self, finding)

    patch(Referee, "_void", hasty)


@pytest.mark.parametrize(
    ("plant", "finding"),
    [
        (void_only_the_step_that_was_caught, "outlasted its void"),
        (clear_a_step_too_many, "outlasted its void"),
        (take_a_barred_host_back, "a barred host came back"),
        (tell_of_a_void_before_it_is_logged, "an unlogged void was shown"),
    ],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises(Broken, match=finding):
        for seed in range(SCHEDULES):
            wrong.run(wrong.make_world(seed))
