"""How much of a step's traffic crosses between zones, which clouds charge for."""

from collections import Counter
from collections.abc import Iterable

ZoneShares = tuple[tuple[str, float], ...]  # each zone's part of a stage's ranks


def zone_shares(hosts: Iterable[tuple[str, int]]) -> ZoneShares:
    """Each host is a zone and a number of ranks."""
    ranks = Counter[str]()
    for zone, count in hosts:
        ranks[zone] += count
    return tuple((zone, count / ranks.total()) for zone, count in sorted(ranks.items()))


def apart(senders: ZoneShares, receivers: ZoneShares) -> float:
    """The part of the traffic between two stages, or within one, that changes zones."""
    there = dict(receivers)
    return 1 - sum(share * there.get(zone, 0) for zone, share in senders)
