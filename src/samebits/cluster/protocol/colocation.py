"""How hosts that run on one computer share its cores, memory and disk."""

from collections import Counter
from collections.abc import Sequence

from samebits.cluster.protocol.plans import Peer
from samebits.layout.layout import AMPLE_DISK, HostShape, Layout
from samebits.trust.faults import machine_of


def host_shapes(hosts: Sequence[Peer]) -> list[HostShape]:
    """What each host may use: a part of its computer, by the ranks that it offers."""
    offered = Counter[str]()
    for peer in hosts:
        offered[peer.computer] += len(peer.ports)

    def shape(peer: Peer) -> HostShape:
        ranks, total = len(peer.ports), offered[peer.computer]
        cores = max(peer.cores * ranks // total, 1)
        disk = min(peer.disk * ranks // total, AMPLE_DISK)
        disk -= disk % 10**9  # so that hosts of one kind get one shape
        return HostShape(ranks, cores, peer.memory * ranks // total, peer.diskless, peer.zone, disk)

    return [shape(peer) for peer in hosts]


def machines_of(hosts: Sequence[Peer]) -> list[int]:
    """A number for each host's machine."""
    names = [machine_of(peer.hostname) for peer in hosts]
    return [names.index(name) for name in names]


def ranks_beside(hosts: Sequence[Peer], layout: Layout, host: int) -> dict[int, int]:
    """The ranks on `host`'s computer, and how many threads each has."""
    return {
        rank: layout.threads[index]
        for index, peer in enumerate(hosts)
        if peer.computer == hosts[host].computer
        for rank in layout.ranks_on(index)
    }
