"""A long chain takes seconds to check, so the leader begins while the last owners update."""

import pytest

from samebits.cluster.protocol.requests import CheckAhead, WriteManifest
from samebits.config import Checkpoints
from tests.cluster.protocol.fleet.scenes import fleets, go_on, state_of, training
from tests.cluster.simulation.fleet_hosts import OwningHost

CHECK_SECONDS = 1.0


def with_a_late_owner(monkeypatch, lag, write_seconds=0.0):
    """Returns the world, and the leader's requests that check a chain."""

    def prepare(host, shard, owned, decided, real=OwningHost._prepare):
        if shard or world.now >= heard.setdefault(decided.id, world.now) + lag:
            real(host, shard, owned, decided)

    def slowly(request):
        is_increment = isinstance(request, WriteManifest) and bool(request.manifest.chain)
        is_check = isinstance(request, CheckAhead) or (is_increment and request.checks_chain)
        checks.extend([request] * is_check)
        reply = world.leader.store_client.perform(request)
        seconds = CHECK_SECONDS * is_check + write_seconds * is_increment
        world.after(seconds, world.leader.deliver, reply)

    world, heard, checks = training(checkpoint=Checkpoints(seconds=1e6)), {}, []
    world.leader._perform = slowly
    monkeypatch.setattr(OwningHost, "_prepare", prepare)
    go_on(world, 2, seconds=60)
    checks.clear()
    return world, checks


def test_no_commit_checks_the_chain_again_just_afterwards(monkeypatch):
    world, checks = with_a_late_owner(monkeypatch, lag=2.0)
    go_on(world, 3)
    assert [type(each) for each in checks] == [CheckAhead] * 3


@pytest.mark.parametrize(("lag", "write_seconds"), [(6.0, 0.0), (2.0, 4.0)])
def test_a_check_that_has_grown_old_is_repeated(monkeypatch, lag, write_seconds):
    world, checks = with_a_late_owner(monkeypatch, lag, write_seconds)
    go_on(world, 1)
    assert [type(each) for each in checks] == [CheckAhead, WriteManifest]


def test_nothing_is_committed_on_a_chain_that_failed_that_check(monkeypatch):
    world, checks = with_a_late_owner(monkeypatch, lag=2.0)
    world.damage(latest := state_of(world).latest)
    assert world.run(30, lambda: len(fleets(world)) == 2)
    assert isinstance(checks[0], CheckAhead) and state_of(world).saved == latest.step
    go_on(world, 2, seconds=60)
