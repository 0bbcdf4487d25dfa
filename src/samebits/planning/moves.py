"""What it costs a running job to give its surviving hosts other pipeline stages."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from samebits.layout.layout import Layout
from samebits.planning.divisions import Division
from samebits.planning.segment_costs import SegmentCosts

CALM_SECONDS = 900.0  # until the next change of hosts, if nothing is known
RECENT_CHANGES = 16
# Without layout.link_gbit. Virtual machines of 8 vCPUs loaded their weights about this fast.
MOVED_BYTES_A_SECOND = 3e8
CUTTING_SECONDS = 2.0  # to work out the sizes of new segments
# A smaller gain than this may be the estimate's error. A move also leaves a machine's last steps
# uncleared by spot checks.
LEAST_GAIN = 1.04
_NEVER = 100  # a handicap that only a division which doesn't fit is worse than


class Earlier(NamedTuple):
    """The last generation's `layout`, and each present host's index in it, or None for a joiner.

    The next change of hosts is expected in so many `seconds`. With 0, survivors move only if
    the job doesn't fit otherwise.
    """

    layout: Layout
    places: tuple[int | None, ...]
    seconds: float = CALM_SECONDS


def until_next_change(starts: Sequence[float], now: float) -> float:
    """The mean length of the recent generations, which began at `starts`, and of one calm one.

    So a burst of changes doesn't leave a slow layout to a fleet that then stays as it is.
    """
    recent = starts[-RECENT_CHANGES:]
    return (now - min(recent, default=now) + CALM_SECONDS) / (len(recent) + 1)


class Moves:
    """`survivors` has those of the `offered` hosts in their stages, if the job had any."""

    def __init__(
        self,
        costs: SegmentCosts,
        earlier: Earlier | None,
        offered: Sequence[int],
        link_gbit: float | None,
    ) -> None:
        self._costs = costs
        self._link = MOVED_BYTES_A_SECOND if link_gbit is None else link_gbit * 1e9 / 8
        self._seconds = earlier.seconds if earlier else CALM_SECONDS
        self.survivors = _survivors(costs, earlier, offered) if earlier else None
        self.stayers = self.survivors.groups if self.survivors else ()
        self._segments = _segments_by_host(self.survivors) if self.survivors else {}

    def handicap(self, division: Division) -> float:
        """How many times faster its steps must be, to repay its moves before the next change.

        A host with another segment loads all its weights and state again. Hosts do so side by side,
        so the slowest counts. So does their mean, since others must send what they load.
        """
        costs, loads = self._costs, []
        for hosts, at in zip(division.groups, pairwise(division.cuts), strict=True):
            if moved := sum(self._segments.get(host, at) != at for host in hosts):
                loads += [float(costs.of_a_host[at] + costs.state[at] / len(hosts))] * moved
        if not self.survivors or not loads:
            return 1.0
        seconds = (max(loads) + sum(loads) / len(self._segments)) / self._link
        seconds += CUTTING_SECONDS * (division.cuts != self.survivors.cuts)
        return LEAST_GAIN + (seconds / self._seconds if self._seconds else _NEVER)


def _survivors(costs: SegmentCosts, earlier: Earlier, offered: Sequence[int]) -> Division | None:
    stages, indices = earlier.layout.stages, {cut.node: at for at, cut in enumerate(costs.cuts)}
    hosts = {earlier.places[host]: host for host in offered}
    groups = tuple(tuple(sorted(hosts[x] for x in each.hosts if x in hosts)) for each in stages)
    if not any(groups) or any(stage.first_node not in indices for stage in stages):
        return None
    return Division((*(indices[stage.first_node] for stage in stages), len(indices) - 1), groups)


def _segments_by_host(division: Division) -> dict[int, tuple[int, int]]:
    stages = zip(division.groups, pairwise(division.cuts), strict=True)
    return {host: at for hosts, at in stages for host in hosts}
