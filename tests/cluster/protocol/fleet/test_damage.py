"""No one machine has a checkpoint called damaged, and the verdict is on the part that was read."""

import pytest
from msgspec.structs import replace

from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints
from samebits.errors import Damaged, Diverged
from tests.cluster.protocol.fleet.scenes import go_on, state_of, training
from tests.cluster.simulation import fleet_hosts, scenes
from tests.cluster.simulation.schedules import ILLNESSES
from tests.cluster.simulation.world import Host

NO_FULL_SAVES = Checkpoints(seconds=1e6, keep_every=0)


def resumed_on(world, machines):
    """Each letter is a host's machine. It returns the hosts of x, which is the bad one."""
    for host in world.hosts:
        host.kill()
    for machine in machines:
        name = f"h{len(world.hosts):03d}"
        Host(world, joining=True, me=Peer(name, f"at-{name}", (1,), hostname=machine))
    hosts = zip(world.hosts[-len(machines) :], machines, strict=True)
    return [host for host, machine in hosts if machine == "x"]


def rebuilds_wrongly(bad, monkeypatch):
    def rebuild(self, shard, step, real=fleet_hosts.OwningHost._rebuild):
        commit = self.table.commit  # Once that has its `states`, a real heir checks its own.
        errs = self.world.host in bad and len(commit.chain) > 1 and not commit.states
        return {id: value ^ errs for id, value in real(self, shard, step).items()}

    monkeypatch.setattr(fleet_hosts.OwningHost, "_rebuild", rebuild)


@pytest.mark.parametrize("machines", ["xab", "xxab", "xxxab"])
def test_a_machine_that_goes_through_a_chain_wrongly_is_left_out(machines, monkeypatch):
    world = training(checkpoint=NO_FULL_SAVES, min_hosts=2)
    rebuilds_wrongly(resumed_on(world, machines), monkeypatch)
    go_on(world, 3, seconds=120)
    assert not state_of(world).damaged and not world.promises.redone


@pytest.mark.parametrize("machines", ["xa", "xab", "abx", "axbcd"])
def test_if_the_job_cannot_spare_it_other_hosts_load_all_shards(machines, monkeypatch):
    world = training(len(machines), checkpoint=NO_FULL_SAVES, min_hosts=len(machines))
    rebuilds_wrongly(resumed_on(world, machines), monkeypatch)
    go_on(world, 3, seconds=120)
    assert not state_of(world).damaged and not world.promises.redone


def test_loads_that_never_agree_blame_no_file(monkeypatch):
    def read_part(store, part, blocks, real=fleet_hosts.read_part):
        error = len(world.promises.generations) * part.is_increment
        return {id: value + error for id, value in real(store, part, blocks).items()}

    world = training(3, checkpoint=NO_FULL_SAVES, min_hosts=3)
    world.excuses.add(Diverged)
    resumed_on(world, "xab")
    monkeypatch.setattr(fleet_hosts, "read_part", read_part)
    world.finish()
    ((kind, text),) = scenes.errors(world.hosts[-3:])
    assert kind is Diverged and "several digests" in text and not state_of(world).damaged


@pytest.mark.parametrize("training", [training, scenes.training], ids=["fleet", "lockstep"])
def test_hosts_of_one_machine_that_misread_are_one_witness(training):
    world = training(4, checkpoint=replace(NO_FULL_SAVES, every=2, keep=9))
    world.excuses.add(Damaged)
    world.run(2)
    saved, step = state_of(world).latest, world.promises.step
    for host in resumed_on(world, "xxab"):
        host.illness = ILLNESSES["misreads"]
    assert world.run(60, lambda: world.promises.step > step + 3)
    assert min(each.checkpoint.step for each in world.promises.generations[1:]) >= saved.step


@pytest.mark.parametrize("part", [0, -1], ids=["base", "increment"])
def test_damage_in_an_old_chain_is_not_pinned_on_the_full_save_after_it(part):
    world = training(5, checkpoint=replace(NO_FULL_SAVES, every=8))
    old = world.leader.ranks.toy.table.commit.chain[part]
    assert world.run(30, lambda: state_of(world).full_checkpoints)
    world.step_seconds = 40.0  # A commit between the two reports would end their case.
    for host in world.hosts:
        host.ranks.toy.leaf_seconds = 20.0
    world.run(3)
    for heir in scenes.members(world)[:2]:
        heir.ranks.finds_damaged(old, Damaged("A shard is missing."))
        world.run(3)
    go_on(world, 2, seconds=90)
    assert len(world.promises.generations) == 1 and not state_of(world).damaged


@pytest.mark.parametrize("min_hosts", [2, 3])
def test_a_machine_that_has_loaded_to_another_digest_trains_only_in_doubt(min_hosts, monkeypatch):
    world = training(checkpoint=NO_FULL_SAVES, min_hosts=min_hosts)
    rebuilds_wrongly(resumed_on(world, "xab"), monkeypatch)
    go_on(world, 1, seconds=120)
    assert "x" in state_of(world).rechecks.doubted


def test_so_does_one_whose_next_load_passes(monkeypatch):
    world = training(checkpoint=NO_FULL_SAVES, min_hosts=3)
    rebuilds_wrongly(bad := resumed_on(world, "xab"), monkeypatch)
    assert world.run(60, lambda: len(world.promises.generations) == 3)
    bad.clear()
    go_on(world, 1, seconds=120)
    assert "x" in state_of(world).rechecks.doubted


def test_the_log_has_two_digests_before_any_host_is_left_out(monkeypatch):
    """A leader that is left out may step down, and the next has only the log."""
    world = training(checkpoint=NO_FULL_SAVES, min_hosts=2)
    rebuilds_wrongly(resumed_on(world, "xab"), monkeypatch)
    assert world.run(120, lambda: world.promises.generations[-1].quarantined)
    assert "x" in state_of(world).rechecks.doubted


def test_the_other_hosts_keep_a_miss_that_its_leader_had_no_time_to_log(monkeypatch):
    def has_missed():
        leader = world.leader and world.leader.agent._election.leader
        return leader and leader._monitor and leader._monitor.tracker.trouble

    world = training(checkpoint=NO_FULL_SAVES, min_hosts=2)
    rebuilds_wrongly(bad := resumed_on(world, "abcx"), monkeypatch)
    assert world.run(60, has_missed)
    world.fail_store("down", 1.0)
    world.leader.kill()
    for host in bad:
        host.kill()
    go_on(world, 1, seconds=120)
    assert "x" in state_of(world).rechecks.doubted


def test_a_load_that_missed_its_digest_outlasts_its_leader(monkeypatch):
    world = training(checkpoint=NO_FULL_SAVES, min_hosts=2)
    rebuilds_wrongly(bad := resumed_on(world, "abcx"), monkeypatch)
    assert world.run(60, lambda: len(world.promises.generations) == 3)
    bad.clear()
    world.leader.kill()
    go_on(world, 1, seconds=120)
    assert "x" in state_of(world).rechecks.doubted
