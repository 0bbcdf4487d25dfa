"""What a user does after a wrong result: amend, rewind, or go on with other hosts."""

import pytest

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.store.log.entries import Amended, Rewound
from samebits.store.log.run_log import RunLog
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import SWEEP, caught, checked
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.scenes import ENDLESS, TIMEOUT, goes_on_undisturbed, members, pick
from tests.cluster.simulation.world import Host, World

EVERY_STEP = Checkpoints(every=1, keep=300)


def waiting_for_a_host():
    """A void has landed on a checkpoint, and too few hosts are left to go on."""
    world = checked(3, checkpoint=EVERY_STEP, cluster=Cluster(min_hosts=3))
    run_to(world, 60)
    fault = caught(world, pick(world, "member"))
    world.run(TIMEOUT)
    assert RunLog(world.store).state.saved == fault.kept
    return world, fault


def waiting_for_a_host_after_an_old_fault():
    """The barred host had passed its checks by luck, so the void has left wrong steps."""

    def flip_a_bit(ranks, step):
        if ranks.host is bad and step > 42:
            ranks.blocks = {id: value ^ 1 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(3, seconds=2, checkpoint=EVERY_STEP, cluster=Cluster(min_hosts=3))
    amend(world)
    bad, world.sabotage = pick(world, "member"), flip_a_bit
    world.wrong |= {"nowhere": 0, bad.address: None}
    run_to(world, 80)
    kept = caught(world, bad).kept
    world.run(TIMEOUT)
    assert world.promises.wrong_steps
    return world, kept


def kill_all(world):
    for host in world.hosts:
        host.kill()


@pytest.mark.slow
def test_an_amended_step_is_not_compared_with_its_voided_try():
    world, fault = waiting_for_a_host()
    assert amend(world).after == fault.kept
    Host(world, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
def test_nor_is_it_after_a_rewind_to_the_step_that_the_void_kept():
    world, fault = waiting_for_a_host()
    Host(world, joining=True)
    run_to(world, fault.last + 20)
    kill_all(world)
    assert RunLog(world.store).append(Rewound(fault.kept, settles=True, reopens_voids=False))
    amend(world)
    world.launch(3, joining=True)
    world.run(4 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
@pytest.mark.parametrize("same_spec", [False, True])
def test_an_amendment_that_leaves_the_step_alone_does_not_end_the_search(same_spec):
    world, kept = waiting_for_a_host_after_an_old_fault()
    if same_spec:
        log = RunLog(world.store)
        spec = log.state.amendments[-1].spec
        assert log.append(Amended(kept, spec, spec, ENDLESS))
    else:
        amend(world, ahead=10 * SWEEP)
    Host(world, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps


@pytest.mark.slow
def test_a_second_bad_host_just_before_an_amendment_costs_few_steps():
    world, fault = waiting_for_a_host()
    amend(world, ahead=1)
    world.launch(joining=True)
    second = Host(world, joining=True)
    world.wrong[second.address] = SWEEP // 2
    world.run(10 * TIMEOUT)
    assert second.address in world.promises.barred and not world.promises.wrong_steps
    assert min(each.kept for each in world.promises.faults) > fault.kept - 3 * SWEEP


def test_a_crash_just_after_a_newcomer_is_barred_voids_nothing_more():
    world = checked(3, checkpoint=Checkpoints(every=50), seconds=30)
    fault = caught(world, Host(world, joining=True))
    assert world.run(TIMEOUT, lambda: world.promises.generations[-1].number > fault.ended)
    kill_all(world)
    assert RunLog(world.store).state.step == fault.kept < fault.last
    world.launch(3, joining=True)
    world.run(5 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


def test_a_rewind_to_where_a_barred_newcomer_joined_keeps_that_checkpoint():
    world = checked(3, checkpoint=Checkpoints(every=50, keep=50), seconds=30)
    fault = caught(world, Host(world, joining=True))
    run_to(world, fault.last + 20)
    kill_all(world)
    assert RunLog(world.store).append(Rewound(fault.kept, settles=True, reopens_voids=False))
    world.launch(3, joining=True)
    world.run(5 * TIMEOUT)
    assert world.promises.faults == [fault] and goes_on_undisturbed(world, TIMEOUT)


@pytest.mark.slow
def test_a_step_is_not_compared_with_a_wrong_try_that_the_user_had_rewound():
    def flip_a_bit(ranks, step):
        if (ranks.plan.generation, step) == (1, 61):
            ranks.blocks = {id: value ^ 1 for id, value in ranks.blocks.items()}
            ranks.erred[step] = None  # in no kind of piece
        return False

    world = checked(checkpoint=EVERY_STEP, seconds=2)
    world.sabotage, world.wrong["nowhere"] = flip_a_bit, 0
    run_to(world, 100)
    kill_all(world)
    assert world.promises.wrong_steps[0] == 61
    assert RunLog(world.store).append(Rewound(60, settles=True, reopens_voids=False))
    bad, *_ = [Host(world, address=host.address, joining=True) for host in world.hosts[:4]]
    assert world.run(4 * TIMEOUT, lambda: RunLog(world.store).state.step > 61)
    caught(world, bad)
    world.run(5 * TIMEOUT)
    assert [fault.kept for fault in world.promises.faults] == [60]
    assert not world.promises.wrong_steps


@pytest.mark.slow
def test_the_search_voids_only_steps_that_are_wrong():
    world, _ = waiting_for_a_host_after_an_old_fault()
    first = min(world.promises.wrong_steps)
    Host(world, joining=True)
    world.run(10 * TIMEOUT)
    assert min(fault.kept for fault in world.promises.faults) == first - 1
    assert not world.promises.wrong_steps


@pytest.mark.parametrize("spot_checks", [0.01, 0])
def test_a_fault_that_began_just_after_a_checkpoint_does_not_strand_the_run(spot_checks):
    world = checked(3, steps=90, seconds=0, checkpoint=EVERY_STEP)
    run_to(world, 78)
    kill_all(world)
    assert RunLog(world.store).append(Rewound(58, settles=True, reopens_voids=False))
    bad, *sound = (host.address for host in world.hosts)
    world.wrong[bad] = 0
    for address in (bad, *sound):
        Host(world, address=address, joining=True)
    world.run(4 * TIMEOUT, lambda: world.promises.faults)
    kill_all(world)
    assert world.promises.faults[0].kept == 58
    world.settings = World(checkpoint=EVERY_STEP, cluster=Cluster(spot_checks=spot_checks)).settings
    world.sweep = 5 * SWEEP if spot_checks else 0
    hosts = [Host(world, address=address, joining=True) for address in sound]
    world.finish(10 * TIMEOUT)
    assert {host.result for host in hosts} == {m.Outcome(90, 90, "finished")}
    assert not world.promises.wrong_steps


@pytest.mark.slow
def test_a_bad_replacement_does_not_end_the_search():
    world, kept = waiting_for_a_host_after_an_old_fault()
    assert kept in world.promises.wrong_steps
    assert caught(world, Host(world, joining=True)).kept == kept - 1  # The other two decide.
    Host(world, joining=True)
    world.run(10 * TIMEOUT)
    assert not world.promises.wrong_steps


def test_a_second_try_writes_no_checkpoints_that_nothing_would_commit():
    def note_the_folders():
        folders.update(name.split("/")[1] for name in world.disk.files if "-gen-000003/" in name)
        return len(world.promises.faults) > 1

    world, _ = waiting_for_a_host_after_an_old_fault()
    world.sweep, folders = 5 * SWEEP, set()
    Host(world, joining=True)
    assert world.run(10 * TIMEOUT, note_the_folders)
    assert 0 < len(folders) <= 3


MACHINES = pytest.mark.parametrize(
    ("doubted", "swept"),
    [
        (("a/0", "a/1"), ("a", "b", "c")),
        (("a",), ("a/0", "a/1", "b")),
        (("a",), ("a/0", "a/1", "a/2", "b")),
    ],
)


@MACHINES
def test_planted_bug_only_a_hosts_own_sweep_lifts_its_doubt(doubted, swept, monkeypatch):
    monkeypatch.setattr("samebits.cluster.protocol.wrong_hosts.lifted_doubts", lambda *_: None)
    with pytest.raises(AssertionError, match=r"assert not .*Suspect"):
        test_a_sweep_lifts_a_doubt_whether_a_machine_is_one_host_or_several(doubted, swept)


def restarted_in_doubt(doubted, swept):
    def host_on(hostname):
        name = f"h{len(world.hosts):03d}"
        me = Peer(name, f"at-{name}", (1,), hostname=hostname)
        return Host(world, joining=True, me=me)

    world = World(0, ENDLESS)
    world.sweep = SWEEP
    world.excuses.add(Diverged)
    first = [host_on(hostname) for hostname in doubted]
    run_to(world, 40)
    caught(world, first[0])
    world.finish(TIMEOUT)
    hosts = [host_on(hostname) for hostname in swept]
    assert world.run(4 * TIMEOUT, lambda: len(world.promises.generations[-1].hosts) == len(swept))
    assert RunLog(world.store).state.checks.suspects
    return world, hosts


@MACHINES
def test_no_sweep_lifts_the_doubt_about_another_machine(doubted, swept):
    world, _ = restarted_in_doubt(doubted, [name.replace("a", "z") for name in swept])
    before = RunLog(world.store).state
    world.run(3 * TIMEOUT)
    checks = RunLog(world.store).state.checks
    assert checks.cleared > before.step and checks.suspects == before.checks.suspects


@MACHINES
def test_a_sweep_lifts_a_doubt_whether_a_machine_is_one_host_or_several(doubted, swept):
    world, hosts = restarted_in_doubt(doubted, swept)
    began = RunLog(world.store).state
    world.run(3 * TIMEOUT)
    assert not RunLog(world.store).state.checks.suspects
    since = (each.state for each in RunLog(world.store).history() if each.index >= began.entries)
    lifted = next(state for state in since if state and not state.checks.suspects)
    assert lifted.checks.cleared >= began.position and lifted.step >= began.position + SWEEP
    hosts[-1].terminate()
    world.run(3 * TIMEOUT)
    assert goes_on_undisturbed(world, TIMEOUT)


def restart(world, addresses, spot_checks):
    for host in world.hosts:
        host.terminate()
    world.finish(2 * TIMEOUT)
    cluster = Cluster(spot_checks=spot_checks)
    world.settings = World(checkpoint=world.settings.checkpoint, cluster=cluster).settings
    world.sweep = SWEEP if spot_checks else 0
    return [Host(world, address=address, joining=True) for address in addresses]


@pytest.mark.parametrize("unchecked", [1, 2])
def test_a_host_answers_for_its_last_steps_after_a_generation_with_no_spot_checks(unchecked):
    world = checked(seconds=30, checkpoint=Checkpoints(every=5, keep=2, keep_every=0))
    bad, *sound = (host.address for host in members(world))
    world.run(TIMEOUT, lambda: world.promises.step % SWEEP == 2)
    world.wrong |= {"nowhere": 0, bad: 0}
    for _ in range(unchecked):
        restart(world, sound, 0)
        world.run(2 * TIMEOUT)
    restart(world, [*sound, bad], 0.01)
    world.run(10 * TIMEOUT)
    assert world.promises.barred == {bad} and not world.promises.wrong_steps
    assert world.promises.generations[-1].checkpoint.step > 4 * SWEEP
    assert not RunLog(world.store).state.checks.earlier


def test_its_checkpoint_is_let_go_though_no_sweep_comes():
    world = checked(seconds=30, checkpoint=Checkpoints(every=20, keep=2, keep_every=0))
    restart(world, [members(world)[0].address], 0)
    run_to(world, 500)
    assert sum(checkpoint.step < 70 for checkpoint in world.promises.kept) == 1
    run_to(world, 1200)
    assert not any(checkpoint.step < 70 for checkpoint in world.promises.kept)
