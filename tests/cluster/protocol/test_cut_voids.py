"""A leader that dies, or loses the store, at each request that its void makes."""

import errno
import itertools
from functools import partial

import pytest

from samebits.store.restores.intents import intent_names
from samebits.store.restores.void_notes import NOTES
from tests.cluster.protocol.test_wrong_hosts import checked
from tests.cluster.simulation.scenes import TIMEOUT, goes_on_undisturbed, pick


def strike_at(leader, request, strike):
    """Returns a list that is filled once the leader's void has come to that request."""
    client, requests, struck = leader.store_client, itertools.count(), []
    mount, append = client._store.backend, client._append

    def reach():
        if struck or next(requests) == request:
            struck.append(request)
            raise OSError(errno.EIO, "Input/output error")

    def append_until_struck(entry):
        if struck or not getattr(entry, "fault", None):
            return append(entry)
        mount._reach = reach
        try:
            return append(entry)
        finally:
            del mount._reach
            if struck:
                strike()

    client._append = append_until_struck
    return struck


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["it dies", "it loses the store", "it pauses"])
def test_the_job_logs_one_void_and_goes_on_without_the_host(fault):
    for request in itertools.count():
        world = checked(hosts=5)
        leader, bad = world.leader, pick(world, "member")
        strike = {
            "it dies": leader.kill,
            "it loses the store": partial(world.fail_store, "down", 2 * TIMEOUT, leader),
            "it pauses": partial(leader.pause, 2 * TIMEOUT),
        }[fault]
        struck = strike_at(leader, request, strike)
        world.wrong[bad.address] = 0
        world.run(6 * TIMEOUT)
        assert len(world.promises.faults) == 1 and world.promises.barred == {bad.address}
        assert not world.promises.wrong_steps and goes_on_undisturbed(world, TIMEOUT)
        assert len(world.store.files(NOTES)) == 1 and not intent_names(world.store)
        if not struck:
            break
    assert request > 10
