"""Suspects sit out their own rechecks, whichever rows they would get and however hosts change."""

import re

import pytest

from samebits.cluster.protocol.rulings import with_parties
from samebits.cluster.protocol.wrong_hosts import void_for_finding
from samebits.config import Checkpoints, Cluster
from samebits.data.arrays import ONLY_SAMPLED
from samebits.errors import Diverged, NonFinite, Refused, Unavailable
from samebits.store.log.entries import Redone, Rewound, Unproven
from samebits.store.log.run_log import RunLog
from samebits.trust.doubts import Doubt
from samebits.trust.faults import Finding, Suspect, machine_of
from samebits.trust.rechecks import Agreement, Dispute, Rechecks
from samebits.trust.unproven import disputed_step
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_doubts import passes, state_of, wrong_steps_that_pass
from tests.cluster.protocol.test_search import on_machine
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, checked, notices
from tests.cluster.simulation import chains
from tests.cluster.simulation.machines import Site, make_world
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, goes_on_undisturbed, members
from tests.cluster.simulation.world import World, place

DIGEST = "[0-9a-f]{16,}"


def misreading(steps, *bad, cluster=None):
    """A world in which a bad machine always takes the row that it misreads, as a fast one does."""

    def err(ranks, step):
        at_work = {machine_of(host.hostname) for host in ranks.plan.working_hosts}
        if step in steps and at_work.intersection(bad):
            ranks.blocks = {id: value ^ 4 for id, value in ranks.blocks.items()}
            if machine_of(ranks.plan.hosts[ranks.index].hostname) in bad:
                ranks.erred[step] = None

    world = World(0, ENDLESS, Checkpoints(every=50), cluster)
    world.sweep, world.sabotage = SWEEP, err
    world.excuses.add(Diverged)
    return world


def start(world, machines):
    return [on_machine(world, name) for name in machines.split()]


def preempted_at(step, world, machines):
    start(world, machines)
    run_to(world, step)
    kill_all(world)


@pytest.mark.parametrize("machines", ["bad a", "bad bad a", "bad/0 bad/1 a b", "bad a b c d"])
def test_a_bad_machine_voids_no_sound_step_and_is_barred(machines):
    preempted_at(70, world := misreading([60], "bad"), "good")
    start(world, machines)
    assert world.run(8 * TIMEOUT, lambda: world.promises.barred)
    assert set(map(machine_of, world.promises.barred)) == {"bad"}
    assert all(fault.kept >= 70 for fault in world.promises.faults)
    assert not world.promises.wrong_steps


@pytest.mark.parametrize("machines", ["bad a", "bad bad a", "bad/0 bad/1 a b"])
def test_nor_does_it_prove_its_own_wrong_one(machines):
    preempted_at(70, world := misreading([69], "bad"), "bad")
    start(world, "good")
    world.finish(4 * TIMEOUT)
    start(world, machines)
    for _ in range(60):
        world.run(1)
        assert not wrong_steps_that_pass(world)
    assert world.promises.faults[0].kept == 68


@pytest.mark.parametrize("authors", ["good", "a b c", "x", "x y", "a x y"])
def test_two_machines_that_err_alike_do_not_outvote_three(authors):
    preempted_at(70, world := misreading([69], "x", "y"), authors)
    if "x" in authors:
        start(world, "a")
        world.finish(4 * TIMEOUT)
    start(world, "x y a b c")
    for _ in range(150):
        world.run(1)
        assert not wrong_steps_that_pass(world)
    assert all(fault.kept >= (68 if "x" in authors else 70) for fault in world.promises.faults)
    assert world.promises.barred == {"x", "y"} and not world.promises.wrong_steps


@pytest.mark.parametrize("authors", ["a b", "x", "x y"])
def test_nor_do_they_decide_against_two(authors):
    preempted_at(70, world := misreading([69], "x", "y"), authors)
    if "x" in authors:
        start(world, "a")
        world.finish(4 * TIMEOUT)
    start(world, "x y a b")
    world.finish(8 * TIMEOUT)
    assert not (passes(world) or world.promises.faults)


def judged_by_three(world, present="x y z", doubts=()):
    """Machines a and b have trained 70 steps, which x, y and z recheck."""
    preempted_at(70, world, "a b")
    evidence = Dispute(state_of(world).step + 1, "It differed.", (), doubted=("a", "b"))
    RunLog(world.store).append(Redone(disputed=evidence))
    rechecks = state_of(world).rechecks
    RunLog(world.store).append(Unproven(rechecks.with_doubts((*rechecks.doubts, *doubts))))
    before = state_of(world)
    start(world, present)
    world.run(8 * TIMEOUT, lambda: world.promises.faults or not world.listening)
    return before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A majority's error is believed.")
def test_three_machines_that_err_alike_void_no_sound_step():
    judged_by_three(world := misreading([69], "x", "y", "z"))
    assert all(fault.kept >= 70 for fault in world.promises.faults)


def test_no_rule_could_tell_them_from_three_sound_ones():
    def log_of(*bad):
        judged_by_three(world := misreading([69], *bad))
        assert world.promises.faults[0].kept == 68
        text, digests = repr(world.promises.entries), {}
        return re.sub(DIGEST, lambda x: str(digests.setdefault(x[0][:16], len(digests))), text)

    assert log_of("x", "y", "z") == log_of("a")


def test_their_void_deletes_no_checkpoint():
    world = chains.with_sums(misreading([65], "x", "y", "z"))
    world.full_bytes = 10**7
    before = judged_by_three(world)
    assert world.run(8 * TIMEOUT, lambda: world.promises.step > 200)
    voided = [each for each in before.checkpoints if each.step > world.promises.faults[0].kept]
    assert any(each.is_increment for each in voided) and all(map(world.promises._load, voided))


def test_two_machines_void_nothing_with_a_third_that_has_erred_by_itself():
    own = Doubt(5, "It differed.", {"z": 20}, 70, firm=True, alone=True)
    judged_by_three(world := misreading([69], "x", "y", "z"), "x y z a b", [own])
    assert disputed_step(state_of(world)) == 69 and not world.promises.faults


def test_two_suspects_that_err_alike_prove_each_others_steps_as_sound_ones_would():
    preempted_at(70, world := misreading([69], "x", "y"), "x y")
    evidence = Dispute(state_of(world).step + 1, "It differed.", (), doubted=("x", "y"))
    RunLog(world.store).append(Redone(disputed=evidence))
    start(world, "x y")
    assert world.run(4 * TIMEOUT, lambda: wrong_steps_that_pass(world))
    assert not world.promises.faults


def test_sound_machines_void_old_steps_of_a_machine_that_no_check_named():
    preempted_at(70, world := misreading(range(6, 71), "bad"), "bad/0 bad/1")
    start(world, "a b c")
    world.run(12 * TIMEOUT, lambda: not world.listening)
    assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)


def test_an_older_doubt_about_sound_machines_does_not_shield_the_bad_one():
    preempted_at(6, world := misreading([3], "x"), "a b c")
    proof = Agreement(1, 6, 6, ("other",), compared=6)
    older = Doubt(80, "It differed.", {"a": 20, "b": 20}, 80, firm=True)
    RunLog(world.store).append(Unproven(Rechecks((proof,), None, 0, (older,), ())))
    start(world, "a b c x")
    assert world.run(8 * TIMEOUT, lambda: world.promises.barred) and world.promises.barred == {"x"}


def after_a_passing_error(machines, needed):
    """All of the machines have trained every step, and have had a part in one wrong redo."""
    steps = []
    preempted_at(70, world := misreading(steps, "a"), machines)
    steps.append(70)
    world.place = needing(needed)
    hosts = start(world, machines)
    assert world.run(4 * TIMEOUT, lambda: state_of(world).rechecks.dispute)
    steps.clear()
    return world, hosts


def needing(count):
    def place_enough(hosts, resize):
        if len(hosts) < count:
            raise Refused("The job doesn't fit.")
        return place(hosts, resize)

    return place_enough


@pytest.mark.parametrize("needed", [1, 3, 4])
def test_suspects_take_turns_to_sit_out_as_far_as_the_job_can_spare_them(needed):
    world, _ = after_a_passing_error("a b c d e", needed)
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150)
    assert passes(world) and not state_of(world).rechecks.doubts and not world.promises.faults


def test_a_job_that_can_spare_none_says_so_and_waits_for_another_machine():
    world, hosts = after_a_passing_error("a b", 2)
    world.run(2 * TIMEOUT)
    assert "It takes another machine" in notices(hosts[0]) and not passes(world)
    start(world, "c")
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150) and passes(world)


@pytest.mark.slow
def test_rechecks_with_suspects_end_though_they_are_cut_short_again_and_again():
    steps = []
    world = misreading(steps, "a", cluster=Cluster(spot_checks=0))
    world.sweep = 0
    preempted_at(420, world, "a b c d")
    steps.append(420)
    start(world, "a b c d")
    world.finish(4 * TIMEOUT)
    steps.clear()
    for _ in range(20):  # One pass over the 420 steps would take three times as long as a turn.
        start(world, "a b c d")
        world.run(3 * TIMEOUT)
        kill_all(world)
        if world.promises.step > 430:
            break
    assert world.promises.step > 430 and not world.promises.faults


def test_a_step_that_is_finite_at_its_second_try_gets_its_hosts_rechecked():
    def overflow_once(ranks, step):
        misread(ranks, step)
        if hit := step == 51 and ranks.plan.generation == 1:
            ranks.trouble("error", "The loss is not finite.", NonFinite.exit_code)
            steps.clear()
        return hit

    world = misreading(steps := [49], "bad")
    misread, world.sabotage = world.sabotage, overflow_once
    world.write_seconds = 0.001
    start(world, "bad a b")
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150)
    assert passes(world) and not world.promises.wrong_steps


def test_a_rewound_step_with_another_result_is_never_committed_as_proven():
    preempted_at(70, world := misreading([60], "bad"), "good")
    assert RunLog(world.store).append(Rewound(50, settles=True, reopens_voids=False))
    hosts = start(world, "bad a b")
    for _ in range(90):
        world.run(1)
        assert not wrong_steps_that_pass(world)
    assert "than before it was rewound" in notices(hosts[1]) and world.promises.barred == {"bad"}
    assert goes_on_undisturbed(world, TIMEOUT) and not world.promises.wrong_steps


@pytest.mark.parametrize("wrong", [[], [20]])
def test_a_live_job_decides_a_dispute_that_a_forks_replay_has_logged(wrong):
    start(world := misreading(wrong, "a"), "a b c")
    run_to(world, 70)
    redo = Dispute(20, "It differed.", (("replay", "elsewhere"),))
    assert RunLog(world.store).append(Redone(disputed=with_parties(redo, state_of(world))))
    assert world.run(8 * TIMEOUT, lambda: passes(world) or not world.listening)
    assert not wrong_steps_that_pass(world)
    assert wrong or world.run(8 * TIMEOUT, lambda: world.promises.step > 100 and passes(world))


def with_idle_hosts(workers, fits_on_all=True, joining=True):
    def place_on_few(hosts, resize):
        layout, ranks = place(hosts, resize)
        if resize and resize.on_every_host and fits_on_all:
            return layout, ranks
        largest = sorted(host.name for host in hosts)[:workers]
        return layout, tuple(int(host.name in largest) for host in hosts)

    world = World(0, ENDLESS)
    world.sweep, world.place = SWEEP, place_on_few
    world.excuses |= {Diverged, Unavailable}
    world.launch(4, joining=joining)
    world.run(12)
    (bad, *_) = state_of(world).current.hosts
    world.wrong[bad.address] = 0
    return world, bad


@pytest.mark.parametrize("joining", [False, True])
@pytest.mark.parametrize("workers", [1, 2])
def test_hosts_that_had_no_ranks_find_out_which_is_wrong(workers, joining):
    world, bad = with_idle_hosts(workers, joining=joining)
    assert world.run(8 * TIMEOUT, lambda: world.promises.barred)
    assert world.promises.barred == {bad.hostname}
    world.run(2 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT) and passes(world) and not world.promises.wrong_steps


def test_if_they_cannot_get_any_the_job_ends():
    world, _ = with_idle_hosts(2, fits_on_all=False, joining=False)
    world.finish(8 * TIMEOUT)
    assert all("at least three hosts" in host.result.text for host in world.hosts)
    assert not world.promises.wrong_steps


def test_hosts_that_wait_to_join_find_out_which_is_wrong():
    world = checked(2)
    world.excuses.add(Diverged)
    bad = members(world)[0]
    world.write_seconds = 1.0  # The joiners wait for a save.
    world.launch(2, joining=True)
    assert world.run(TIMEOUT, lambda: all("admitted" in notices(x) for x in world.hosts[2:]))
    world.wrong[bad.address] = (bad.ranks.step + 1) % SWEEP
    assert world.run(8 * TIMEOUT, lambda: world.promises.barred)
    assert len(world.promises.faults[0].hosts) == 2 and world.promises.barred == {bad.address}


def test_so_do_hosts_that_got_ranks_before_the_difference_was_logged():
    state = state_of(checked(3))
    pair = tuple(Suspect(host.name, host.hostname, False) for host in state.current.hosts[:2])
    finding = Finding(state.generation - 1, state.step, pair, "They differed.")
    assert not void_for_finding(finding, state).fault.stops


def stopped_with_a_finding_in_an_outage():
    world = checked(3, checkpoint=Checkpoints(every=1000))
    world.excuses.add(Unavailable)
    world.wrong[members(world)[0].address] = world.hosts[0].ranks.step % SWEEP
    assert world.run(TIMEOUT, lambda: world.promises.wrong_steps)
    world.fail_store("down", 100 * TIMEOUT, None)
    world.run(TIMEOUT / 2)
    for host in world.hosts:
        host.terminate()
    world.finish(20 * TIMEOUT)
    return world


def test_hosts_that_end_before_a_finding_is_logged_tell_of_it():
    world = stopped_with_a_finding_in_an_outage()
    assert not world.promises.faults
    assert all("computes wrongly" in notices(host) for host in world.hosts)


def test_a_job_of_new_machines_bars_nobody_for_that_finding():
    world = stopped_with_a_finding_in_an_outage()
    world.run(100 * TIMEOUT)
    world.launch(3, joining=True)
    assert world.run(8 * TIMEOUT, lambda: not world.promises.wrong_steps)
    assert not world.promises.barred


def test_three_hosts_on_two_machines_end_if_the_lone_one_errs_and_passes_the_self_test():
    world = make_world(0)
    site = Site(world)
    site.add(2)
    world.promises.bad, world.promises.kind = site.add(1), 0
    world.run(4 * TIMEOUT, lambda: world.promises.faults)
    assert world.promises.faults[0].stops and not world.promises.barred
    assert state_of(world).ending.exit_code == Diverged.exit_code
    assert not wrong_steps_that_pass(world)


def test_a_host_that_finds_its_rows_changed_keeps_no_wrong_step():
    def read_changed_rows(ranks, step):
        misread(ranks, step)
        has_noticed = step >= 53 or ranks.plan.generation > 1
        if hit := has_noticed and ranks.plan.hosts[ranks.index].hostname == "bad":
            ranks.trouble("error", f"A row has changed.{ONLY_SAMPLED}", Refused.exit_code)
        return hit

    world = misreading([49], "bad")
    misread, world.sabotage = world.sabotage, read_changed_rows
    world.write_seconds = 0.001
    world.excuses.add(Refused)
    start(world, "bad a b c")
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150 and passes(world))
    assert not world.promises.wrong_steps


def test_the_next_leader_hears_of_changed_rows():
    def read_changed_rows(ranks, step):
        misread(ranks, step)
        is_bad = ranks.plan.hosts[ranks.index].hostname == "bad"
        if hit := is_bad and (step, ranks.plan.generation) == (53, 1):
            ranks.trouble("error", f"A row has changed.{ONLY_SAMPLED}", Refused.exit_code)
            assert world.leader is not ranks.host
            world.leader.kill()
            steps.clear()
        return hit

    world = misreading(steps := [49], "bad")
    misread, world.sabotage = world.sabotage, read_changed_rows
    world.write_seconds = 0.001
    world.excuses.add(Refused)
    start(world, "bad a b c")
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150 and passes(world))
    assert not world.promises.wrong_steps


def test_the_next_leader_hears_of_a_step_that_was_not_finite():
    def overflow_once(ranks, step):
        misread(ranks, step)
        if hit := step == 53 and ranks.plan.generation == 1:
            ranks.trouble("error", "The loss is not finite.", NonFinite.exit_code)
            if steps:
                world.leader.kill()
            steps.clear()
        return hit

    world = misreading(steps := [49], "bad")
    misread, world.sabotage = world.sabotage, overflow_once
    world.write_seconds = 0.001
    start(world, "bad a b c")
    assert world.run(20 * TIMEOUT, lambda: world.promises.step > 150)
    assert not wrong_steps_that_pass(world)
