"""Simulated hosts whose terms or store differ from the others'."""

import copy
from types import SimpleNamespace

import pytest

from samebits.cluster.host.store_client import PROOFS
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.admission import PROOF_SECONDS
from samebits.cluster.protocol.follower import Follower
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.cluster.protocol.terms import PROTOCOL, with_given
from samebits.config import Checkpoints, Settings
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.rewind import rewind
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.commands import command
from tests.cluster.simulation.disk import Disk
from tests.cluster.simulation.scenes import (
    ENDLESS,
    TIMEOUT,
    errors,
    goes_on_undisturbed,
    last_hosts,
    members,
    names,
    recovery_time,
    seeds,
    training,
)
from tests.cluster.simulation.world import Host, World, place

UNWATCHED = SimpleNamespace(on_create=lambda _: None, on_delete=lambda _: None)
DIFFERENCES = {
    "samebits protocol": m.Terms("99-next"),
    "held-out data": m.Terms(PROTOCOL, {"held-out data": "abc"}),
    "layout.tp": m.Terms(PROTOCOL, given={"layout.tp": 4}),
}
differences = pytest.mark.parametrize("field", DIFFERENCES)


def giving(**settings):
    given = {key.replace("__", "."): value for key, value in settings.items()}
    return {"terms": m.Terms(PROTOCOL, given=given), "settings": with_given(Settings(), given)}


def copy_of(disk):
    other = Disk(UNWATCHED)
    other.files, other.folders = dict(disk.files), copy.deepcopy(disk.folders)
    return other


def refusal_of(world, host):
    world.excuses.add(Refused)
    assert world.run(4 * TIMEOUT, lambda: host.result)
    assert isinstance(host.result.error(), Refused)
    return host.result.text


def greetings(host):
    return [news for news in host.shown if isinstance(news, m.Notice) and "admitted" in news.text]


@seeds
def test_a_joiner_alone_is_told_that_it_is_admitted_before_its_generation_starts(seed):
    world = training(3, seed)
    world.excuses.add(Refused)
    old, joiner, refused = [*world.hosts], Host(world), Host(world, terms=DIFFERENCES["layout.tp"])
    assert world.run(4 * TIMEOUT, lambda: greetings(joiner))
    assert not any(isinstance(news, GenerationPlan) for news in joiner.shown)
    refusal_of(world, refused)
    assert world.run(4 * TIMEOUT, lambda: len(last_hosts(world)) == 4)
    assert [len(greetings(host)) for host in (*old, refused, joiner)] == [0, 0, 0, 0, 1]


@seeds
@differences
def test_a_joiner_that_differs_is_refused_alone(seed, field):
    world = training(3, seed)
    joiner = Host(world, terms=DIFFERENCES[field])
    text = refusal_of(world, joiner)
    assert field in text and joiner.name in text and world.leader.name in text
    assert len(world.promises.generations) == 1 and goes_on_undisturbed(world, 10)


@seeds
@differences
def test_starting_hosts_that_differ_are_all_refused(seed, field):
    world = World(seed)
    world.excuses.add(Refused)
    hosts = [Host(world, 3, **giving(layout__tp=2)) for _ in range(2)]
    hosts.append(odd := Host(world, 3, terms=DIFFERENCES[field]))
    world.finish()
    assert all(kind is Refused and field in t and odd.name in t for kind, t in errors(hosts))
    assert not world.promises.entries


@seeds
@differences
def test_a_newcomer_that_differs_and_wins_the_lease_does_not_drive_the_job_out(seed, field):
    world = training(4, seed)
    world.excuses.add(Refused)
    leader = world.leader
    others = [host for host in world.hosts if host is not leader]
    for host in others:
        host.pause(0.7)
    leader.kill()
    newcomer = Host(world, terms=DIFFERENCES[field])
    assert field in refusal_of(world, newcomer)
    world.run(2 * TIMEOUT)
    assert last_hosts(world) == names(others) and goes_on_undisturbed(world, 10)


@seeds
def test_a_setting_that_one_starting_host_gave_is_the_jobs_under_every_leader(seed):
    world = World(seed, ENDLESS)
    Host(world, 3), Host(world, 3)
    giver = Host(world, 3, **giving(checkpoint__every=7))
    world.run(10)
    for victim in (giver, None):
        (victim or world.leader).kill()
        world.run(20)
    later = {step for generation, step in world.promises.saved if generation == 3}
    assert later and all(step % 7 == 0 for _, step in world.promises.saved)


def test_a_joiner_may_leave_a_setting_out_or_repeat_it_but_not_change_it():
    world = World(0, ENDLESS)
    hosts = world.launch(2, **giving(layout__tp=2))
    world.run(5)
    hosts += [Host(world), Host(world, **giving(layout__tp=2, eval__every=100))]
    text = refusal_of(world, Host(world, **giving(cluster__min_hosts=9)))
    assert "cluster.min_hosts: 1 against 9" in text
    world.run(10)
    assert last_hosts(world) == names(hosts)
    assert not world.store.list(PROOFS)


@seeds
def test_a_joiner_on_a_copy_of_the_store_is_not_admitted(seed):
    world = training(3, seed)
    joiner = Host(world, joining=True)
    joiner.store.backend.disk = copy_of(world.disk)
    text = refusal_of(world, joiner)
    assert "don't share a store" in text and joiner.name in text and world.leader.name in text
    assert len(world.promises.generations) == 1 and goes_on_undisturbed(world, 10)


@seeds
def test_a_host_whose_folder_becomes_a_copy_in_mid_run_leaves_alone(seed):
    world = training(4, seed)
    world.excuses.add(Unavailable)
    odd = members(world)[0]
    odd.store.backend.disk = copy_of(world.disk)
    world.run(TIMEOUT)
    assert isinstance(odd.result.error(), Unavailable) and "don't share" in odd.result.text
    assert last_hosts(world) == names(world.hosts) - {odd.name} and goes_on_undisturbed(world, 10)
    assert max(world.promises.saved)[1] > world.promises.step - 10


def test_a_joiner_that_can_only_read_the_store_is_not_admitted():
    world = training(3)
    joiner = Host(world)
    world.fail_store("full", 10 * TIMEOUT, joiner)
    assert goes_on_undisturbed(world, 5 * TIMEOUT)
    assert isinstance(joiner.result.error(), Unavailable)


@pytest.mark.slow
@pytest.mark.parametrize("change_of_hosts", [False, True])
def test_a_member_that_no_longer_writes_is_put_out(monkeypatch, change_of_hosts):
    world = training(3)
    world.excuses.add(Unavailable)
    world.step_seconds = 5
    revoked, other = (host for host in world.hosts if host is not world.leader)
    prove = Follower._prove
    monkeypatch.setattr(
        Follower, "_prove", lambda it, proof: it._context.name == revoked.name or prove(it, proof)
    )
    if change_of_hosts:
        other.kill()
    seconds = 8 * TIMEOUT + PROOF_SECONDS + world.settings.cluster.watchdog
    assert world.run(seconds, lambda: revoked.result)
    recovery_time(world)
    assert revoked.name not in last_hosts(world) and "no longer write" in revoked.result.text


def test_one_lost_proof_does_not_refuse_a_host():
    world = training(2)
    joiner = Host(world, joining=True)
    assert world.run(5, lambda: world.store.list(PROOFS))
    world.store.delete(f"{PROOFS}/{world.store.list(PROOFS)[0]}")
    recovery_time(world)
    assert joiner.name in last_hosts(world)


@seeds
@pytest.mark.parametrize("how", ["restored", "deleted"])
def test_hosts_leave_a_store_that_has_gone_back_and_write_no_entry_to_it(seed, how):
    world = training(3, seed)
    world.excuses.add(Unavailable)
    backup = copy_of(world.disk) if how == "restored" else Disk(UNWATCHED)
    log = {name for name in backup.files if name.startswith("log/")}
    world.run(10)
    world.disk.files, world.disk.folders = backup.files, backup.folders
    world.finish()
    assert all(kind is Unavailable and "restored, deleted" in t for kind, t in errors(world.hosts))
    assert {name for name in world.disk.files if name.startswith("log/")} == log
    assert len(list(RunLog(world.store).history())) == len(log)


@seeds
@pytest.mark.parametrize("is_restored", [True, False])
def test_a_file_that_a_layout_needs_is_called_damaged_only_if_the_log_is_whole(seed, is_restored):
    missing = []

    def place_by_a_stored_spec(hosts, resize):
        if missing:
            raise Damaged(f"{missing[0]} is missing.")
        return place(hosts, resize)

    world = training(3, seed, place=place_by_a_stored_spec)
    world.excuses |= {Unavailable, Damaged}
    backup, leader = copy_of(world.disk), world.leader
    world.run(10)
    members(world)[0].destroy()
    world.run(2)  # The last commit ends, so the leader chooses a layout before it next writes.
    missing.append("An amended spec")
    if is_restored:
        world.disk.files, world.disk.folders = backup.files, backup.folders
    assert world.run(2 * TIMEOUT, lambda: leader.result)
    [(kind, text)] = errors([leader])
    assert kind is (Unavailable if is_restored else Damaged)
    assert ("restored, deleted" if is_restored else "spec is missing") in text


@pytest.mark.parametrize("others_call", [True, False])
def test_a_host_that_has_missed_a_restart_is_refused_though_it_gets_the_lease(others_call):
    world = World(0, ENDLESS)
    stale, other = world.launch(2, joining=True, **giving(checkpoint__keep=2))
    world.run(5)
    stale.pause(3 * TIMEOUT)
    wakes_at = stale.asleep_until
    other.kill()
    hosts = world.launch(3, joining=True, **giving(checkpoint__keep=8))
    assert world.run(2 * TIMEOUT, lambda: last_hosts(world) == names(hosts))
    world.run(wakes_at - world.now - 0.1)
    (lost := world.leader).kill()
    hosts.remove(lost)
    for host in hosts:
        host.pause(3 if others_call else 2 * TIMEOUT)
    assert "checkpoint.keep: 8 against 2" in refusal_of(world, stale)
    assert world.run(4 * TIMEOUT, lambda: last_hosts(world) == names(hosts))
    assert all(stale.name not in names(each.hosts) for each in world.promises.generations[1:])


def test_a_newcomer_that_leads_after_a_rewind_adds_no_setting():
    world = training(3, checkpoint=Checkpoints(every=2))
    hosts = list(world.hosts)
    command(world, rewind, world.promises.kept[-1].step)
    world.leader.kill()
    for host in hosts:
        host.pause(0.5)
    newcomer = Host(world, joining=True, **giving(checkpoint__keep=8))
    assert "checkpoint.keep" in refusal_of(world, newcomer)
