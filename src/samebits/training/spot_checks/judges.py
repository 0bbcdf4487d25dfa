"""Who redoes whose pieces, and who settles a difference. Hosts of one machine may err alike."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from random import Random

from samebits.layout.layout import Layout
from samebits.results.spot_checks import Difference
from samebits.zero.partition import relay_for


class Judges:
    """`machines` has the number of each host's machine. With none, all are on one."""

    def __init__(self, layout: Layout, machines: Sequence[int] = ()) -> None:
        self._layout = layout
        self.machines = machines or [0] * len(layout.ranks)
        ring = [machine for machine, used in zip(self.machines, layout.ranks, strict=True) if used]

        def leaves_every_machine(skipped: int) -> bool:
            pairs = zip(ring, ring[skipped + 1 :] + ring[: skipped + 1], strict=True)
            return {giver for giver, checker in pairs if giver != checker} == set(ring)

        # In a round, all pieces pass over the same number of hosts.
        skips = range(max(len(ring) - 1, 1))
        self._skips = [skipped for skipped in skips if leaves_every_machine(skipped)] or skips

    def checker(self, rank: int, step: int) -> int:
        """A peer that `rank` already has on another host, or else another rank of its own."""
        layout = self._layout
        if hosts := layout.hosts_after(layout.host_of(rank)):
            return relay_for(layout, rank, hosts[self._skipped(step)])
        return (rank + 1 + turn_of(step) % max(1, layout.size - 1)) % layout.size

    def givers(self, checker: int, step: int) -> list[int]:
        layout, host = self._layout, self._layout.host_of(checker)
        hosts = layout.hosts_after(host)[::-1] or [host]
        ranks = layout.ranks_on(hosts[self._skipped(step)])
        return [rank for rank in ranks if self.checker(rank, step) == checker]

    def thirds(self, difference: Difference) -> list[int]:
        """The ranks to ask in turn."""
        ring = self._layout.hosts_after(difference.checker.host)
        hosts = third_hosts(ring, self.machines, difference)
        return [relay_for(self._layout, difference.original.rank, host) for host in hosts]

    def _skipped(self, step: int) -> int:
        return self._skips[turn_of(step) % len(self._skips)]


def third_hosts(hosts: Iterable[int], machines: Sequence[int], difference: Difference) -> list[int]:
    """Which of the `hosts` to ask: one on a third machine, or else one on each of the two."""
    original, checker = difference.original, difference.checker
    firsts: dict[int, int] = {}
    for host in hosts:
        if host not in (original.host, checker.host):
            firsts.setdefault(machines[host], host)
    parties = original.machine, checker.machine
    apart = [host for machine, host in firsts.items() if machine not in parties]
    return apart[:1] or list(firsts.values())


@lru_cache(maxsize=1)  # asked for each rank of a host, and seeding is slow
def turn_of(step: int) -> int:
    return Random(step).getrandbits(30)
