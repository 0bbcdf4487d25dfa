"""Neither a leader nor the store keeps something for every host that a run has ever had."""

import os

import pytest

import samebits
from samebits.cluster.host import writers
from samebits.cluster.protocol import membership
from samebits.store import open_store
from tests import jobs
from tests.cluster.simulation.scenes import last_hosts, members, training
from tests.cluster.simulation.world import Host
from tests.processes import wait_for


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


@pytest.mark.slow
def test_a_lost_key_is_deleted_within_a_generation(tmp_path, tmp_path_factory, monkeypatch):
    """A fleet's can last for weeks."""
    monkeypatch.setattr(writers, "SWEEP_SECONDS", 0.1)
    # A process that has threads or PyTorch starts its host in a new interpreter.
    hook = tmp_path_factory.mktemp("hook")
    (hook / "sitecustomize.py").write_text(
        "from samebits.cluster.host import writers\nwriters.SWEEP_SECONDS = 0.1\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(hook), prepend=os.pathsep)

    def lose_a_key(record):
        store = open_store(tmp_path)
        own, lost = store.files(writers.KEYS), writers.enrol(store).public.hex()
        wait_for(lambda: lost not in store.files(writers.KEYS), "the key to go")
        assert own and store.files(writers.KEYS) == own
        raise EOFError

    with pytest.raises(EOFError):
        samebits.train(jobs.small_job(train__steps=10**6), tmp_path, ranks=1, on_step=lose_a_key)
    assert len(samebits.status(tmp_path).generations) == 1
