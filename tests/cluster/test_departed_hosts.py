"""Neither a leader nor the store keeps something for every host that a run has ever had."""

import pytest

from samebits.cluster.host import writers
from samebits.cluster.protocol import membership
from samebits.store import open_store
from tests.cluster.simulation.scenes import last_hosts, members, training
from tests.cluster.simulation.world import Host


@pytest.mark.slow
def test_a_leader_forgets_old_hosts_and_takes_one_that_returns_for_a_newcomer(monkeypatch):
    monkeypatch.setattr(membership, "HOSTS_REMEMBERED", 2)
    world = training(hosts=3)
    leader, sleeper = world.leader, members(world)[0]
    sleeper.pause(200)
    assert world.run(60, lambda: len(last_hosts(world)) == 2)
    for _ in range(12):
        host = Host(world)
        assert world.run(60, lambda: len(last_hosts(world)) == 3)
        host.kill()
        assert world.run(60, lambda: len(last_hosts(world)) == 2)
    assert world.leader is leader and world.now < sleeper.asleep_until
    leading = leader.agent._election.leader
    known = [*vars(leading.membership).values(), *vars(leading._admission).values()]
    assert max(len(each) for each in known if isinstance(each, dict | set | list)) == 5
    assert world.run(300, lambda: len(last_hosts(world)) == 3)


def test_a_key_is_deleted_when_two_sweeps_have_found_it_unused(tmp_path):
    store = open_store(tmp_path)
    lost_keys = writers.LostKeys(store)
    working, joining, silent = (writers.enrol(store).public for _ in range(3))
    lost_keys.sweep([working])
    newcomer = writers.enrol(store).public
    lost_keys.sweep([working, joining])
    assert set(store.files(writers.KEYS)) == {working.hex(), joining.hex(), newcomer.hex()}
    writers.look_up(store, silent, [newcomer])
    lost_keys.sweep([working, joining, newcomer])
    assert len(store.files(writers.KEYS)) == 4
