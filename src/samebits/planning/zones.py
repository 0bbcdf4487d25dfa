"""How much of a step's traffic crosses between zones, which clouds charge for."""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise

from samebits.planning.costs import CostModel
from samebits.runtime.crossing import frame_bytes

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


def zone_bytes(costs: CostModel, zones: Sequence[str]) -> int:
    """What all hosts send to other zones in a step. `zones` has each host's."""
    graph, ranks, total = costs.spec.graph, costs.layout.ranks, 0.0
    shares = []
    for stage in costs.stages:
        hosts = [host for host in stage.hosts if ranks[host]]
        shares.append(zone_shares((zones[host], ranks[host]) for host in hosts))
        # Apart from its leaves, a host sends alike to all others of its stage.
        sent = sum(map(costs.traffic, hosts)) - costs.sent_for_a_leaf(stage) * graph.leaves
        if (elsewhere := 1 - sum((ranks[host] / len(stage.ranks)) ** 2 for host in hosts)) > 0:
            total += sent * apart(shares[-1], shares[-1]) / elsewhere
    for stage, (before, own) in zip(costs.stages[1:], pairwise(shares), strict=True):
        cut = stage.segment.start
        total += graph.leaves * frame_bytes(graph, cut.values + cut.gradients) * apart(before, own)
    return round(total)
