"""What a host is cleared of, and is told, when it or its leader has been away."""

from samebits.cluster.protocol import messages as m
from samebits.config import Cluster
from tests.cluster.protocol.test_wrong_hosts import caught, checked
from tests.cluster.simulation.scenes import TIMEOUT, members


def test_hosts_hear_of_a_void_though_its_leader_dies_at_once():
    def voids(host):
        return {news.step for news in host.shown if isinstance(news, m.Voided)}

    world = checked(5, cluster=Cluster(min_hosts=5))
    leader, (bad, *others) = world.leader, members(world)
    fault = caught(world, bad)
    leader.kill()
    world.run(3 * TIMEOUT)
    assert [voids(host) for host in others] == [{fault.kept}] * 3
