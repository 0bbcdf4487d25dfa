"""Which hosts' processes a new generation can go on with, and how the log then names them all."""

from collections import Counter
from collections.abc import Iterable, Sequence

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import Peer
from samebits.store.log.entries import Generation, RunState
from samebits.store.log.fleets import is_ended_by_amendments


def survivors(fleet: int, pongs: Sequence[m.Pong], state: RunState) -> list[m.Pong]:
    """The hosts that still have processes of that fleet, unless their work must be dropped."""
    current = state.current
    if not (fleet and state.live and current and current.fleet == fleet):
        return []
    is_amended = is_ended_by_amendments(state)
    was_halted = any(pong.ran.generation >= fleet and not pong.ran.was_dropped for pong in pongs)
    has_failed_test = any(not test.idle for test in state.self_tests.failed)
    if is_amended or was_halted or has_failed_test or wrong_results(fleet, pongs):
        return []
    present = {host.name for host in current.hosts if host.address}
    return [pong for pong in pongs if pong.fleet == fleet and pong.host.name in present]


def wrong_results(fleet: int, pongs: Iterable[m.Pong]) -> dict[str, m.Trouble]:
    """By host. Any total may have frames of those hosts, even if they have been dropped since."""
    return {
        pong.host.name: trouble
        for pong in pongs
        if (trouble := pong.trouble) and trouble.generation >= fleet and trouble.is_wrong_result
    }


def named_hosts(last: Generation, present: Iterable[Peer]) -> tuple[Peer, ...]:
    """All of the last generation's hosts. The missing are as the log has them, with no address."""
    by_name = {peer.name: peer for peer in present}
    seen = Counter[str]()
    peers = []
    for host in last.hosts:
        computer = last.cores[host.hostname][seen[host.hostname]] if host.hostname else ""
        seen[host.hostname] += 1
        missing = Peer(
            host.name, "", (0,) * host.ranks, 1, 0, host.machine, computer, host.hostname
        )
        peers.append(by_name.get(host.name, missing))
    return tuple(peers)
