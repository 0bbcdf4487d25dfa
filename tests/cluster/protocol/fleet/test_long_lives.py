"""A fleet's generation can last for weeks, so its leader must forget the hosts that have gone."""

import gc
from types import FunctionType, ModuleType

import pytest

from samebits.cluster.protocol import membership, quarantine, silence_limit
from tests.cluster.protocol.fleet.scenes import fleets, go_on, training
from tests.cluster.simulation.disk import Mount
from tests.cluster.simulation.world import Host

LOSSES = Host.kill, Host.terminate, lambda host: host.pause(10**6)


def attributes_with(names, root):
    """Those through which `root` leads to any of these strings, each as `Class.attribute`."""
    found, seen, left = set(), {}, [(root, "")]
    while left:
        each, where = left.pop()
        if isinstance(each, str):
            found.update([where] * (each in names))
        elif id(each) not in seen and not isinstance(each, type | ModuleType | Mount):
            seen[id(each)] = each
            if isinstance(each, FunctionType):
                left += [(cell, where) for cell in each.__closure__ or ()]
            elif hasattr(each, "__dict__"):
                left += [(x, f"{type(each).__name__}.{name}") for name, x in vars(each).items()]
            else:
                keys = list(each) if isinstance(each, dict) else []
                left += [(x, where) for x in keys + gc.get_referents(each)]
    return found


@pytest.mark.slow
def test_no_agent_keeps_the_name_of_a_host_that_went_long_ago(monkeypatch):
    monkeypatch.setattr(membership, "HOSTS_REMEMBERED", 1)
    for module in quarantine, silence_limit:
        monkeypatch.setattr(module, "MEMORY", 0)
    world = training(2, timeout=3)
    lasting = list(world.hosts)

    def come_and_go(lose, steps):
        host = Host(world, joining=True)
        assert world.run(30, lambda: host.ranks)
        go_on(world, steps)
        lose(host)
        assert world.run(60, lambda: host.name not in world.promises.at_work)
        return host.name

    old = {come_and_go(lose, steps) for lose in LOSSES for steps in (0, 4)}
    go_on(world, 20)
    for _ in range(3):
        come_and_go(Host.kill, 1)
    assert fleets(world) == [1]
    assert attributes_with({lasting[1].name}, world.leader.agent) > {"Membership.members"}
    assert not attributes_with(old, [host.agent for host in lasting])
