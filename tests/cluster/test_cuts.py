"""Network cuts between hosts whose names resolve to loopback, and that are given no --address."""

import re
import time
from pathlib import Path

import pytest

from samebits.transport.addresses import Address
from tests.cluster.network import Network

pytestmark = pytest.mark.slow

# The packets that are lost, as (sender, receiver), and the hosts that may go on. Host 0 leads.
CUTS = {
    "a member": ([(2, 0), (0, 2), (2, 1), (1, 2)], [{0, 1}]),
    "the leader": ([(0, 1), (1, 0), (0, 2), (2, 0)], [{1, 2}]),
    "all that a member sends": ([(2, 0), (2, 1)], [{0, 1}]),
    "all that the leader hears": ([(1, 0), (2, 0)], [{1, 2}]),
    "between two members": ([(1, 2), (2, 1)], [{0, 1}, {0, 2}]),
    "from one member to another": ([(1, 2)], [{0, 1}, {0, 2}]),
}


@pytest.mark.parametrize("cut", CUTS)
def test_the_larger_side_trains_through_a_cut_and_all_do_once_it_heals(run, tmp_path, cut):
    lost, sides = CUTS[cut]

    def join(host):
        run.start("join", "--ranks=2", prefix=network.inside(host), cluster__timeout=2)

    def ips(state):
        return {Address.parse(host.address).ip for host in state.current.hosts}

    with Network(tmp_path, 3) as network:
        join(0)
        run.goes_on(1)
        join(1)
        join(2)
        state = run.goes_on(3)
        assert ips(state) == set(map(network.ip, range(3)))
        assert state.current.leader.startswith("host0-")
        for sender, receiver in lost:
            network.cut(sender, receiver)
        state = run.goes_on(2, after=state.generation)
        assert ips(state) in [set(map(network.ip, side)) for side in sides]
        network.heal()
        run.goes_on(3, after=state.generation)
        run.stop()


def test_a_cut_shorter_than_the_time_out_is_waited_for(run, tmp_path):
    # Left to itself, TCP tries again after 13 s and then after 26. Before Linux 6.15 that can't be
    # changed, and only a cut of under half the time-out is sure to be waited for.
    seconds = 15 if Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists() else 9
    with Network(tmp_path, 2) as network:
        for host in range(2):
            run.start(
                "join",
                "--ranks=1",
                "--min-hosts=2",
                prefix=network.inside(host),
                cluster__timeout=20,
            )
        generation = run.goes_on(2).generation
        network.cut(0, 1)
        network.cut(1, 0)
        time.sleep(seconds)
        network.heal()
        run.goes_on(2)
        assert run.goes_on(2).generation == generation, run.causes
        run.stop()


def test_hosts_that_cant_dial_each_other_name_the_address_and_the_option(run, tmp_path):
    with Network(tmp_path, 2) as network:
        hosts = [
            run.join(1, "--min-hosts=2", prefix=network.inside(host), cluster__timeout=2)
            for host in range(2)
        ]
        advice = r"can't connect to 127\.0\.0\.1:\d+: .* give it an --address"
        run.wait(lambda: any(re.search(advice, host.output) for host in hosts), "the advice")
