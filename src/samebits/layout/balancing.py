"""Fewer rows for a slow host. Rank 0 times the hosts, and decides each step's assignment."""

from collections import deque
from collections.abc import Mapping
from statistics import median

from samebits.layout.assignment import BatchAssignment, by_pace
from samebits.layout.layout import Layout
from samebits.layout.timing import Speeds, Traffic, step_seconds

SAMPLES = 7  # a speed is the median of so many steps', so that a late step changes nothing
# Each subtree costs its host a whole gradient on the link. These counts are tried.
SUBTREES_A_HOST = (1, 2, 3)
# Another assignment must promise to save this part of a step, since the speeds are uncertain.
LEAST_GAIN = 0.03
# Steps run this long between two searches, which keeps those to a few hundredths of the time.
REST_SECONDS_A_REPLICA = 0.2
RETRY = 64  # after so many steps, a host that was left with no work is tried again


def fastest(current: BatchAssignment, traffic: Traffic, speeds: Speeds) -> BatchAssignment:
    """The assignment for the next step: the even one if it is as fast, and else `current`, unless
    one that fits in memory is clearly faster."""
    layout, leaves = current.layout, current.root.size
    if layout.stack_levels is None:
        return current
    best = min(
        (BatchAssignment.even(layout, leaves), current),
        key=lambda each: step_seconds(each, traffic, speeds),
    )
    least = step_seconds(best, traffic, speeds)
    for most in SUBTREES_A_HOST:
        other = BatchAssignment(layout, leaves, by_pace(layout, leaves, speeds.paces, most))
        seconds = step_seconds(other, traffic, speeds)
        if seconds < least * (1 - LEAST_GAIN) and other.stack_levels() <= layout.stack_levels:
            best, least = other, seconds
    return best


class LoadBalancer:
    """Moves rows to faster hosts, for batches of one size. It begins with the even assignment."""

    def __init__(self, layout: Layout, leaves: int, traffic: Traffic) -> None:
        self.assignment = BatchAssignment.even(layout, leaves)
        self._layout, self._traffic = layout, traffic
        self._paces = [deque[float](maxlen=SAMPLES) for _ in layout.ranks]
        self._bytes = deque[float](maxlen=SAMPLES)
        self._last_timed = [0] * len(layout.ranks)
        self._steps = 0
        self._since_search = 0.0

    def remember(self, paces: Mapping[int, float], byte: float) -> None:
        """Start from the speeds that hosts had in an earlier generation."""
        self._record(paces, byte)
        self._search()

    def observe(self, compute: Mapping[int, float], seconds: float, byte: float) -> None:
        """Take in a step's `seconds`, each host's `compute` seconds, and a byte's on a link."""
        self._steps += 1
        if self._steps == 2:  # the first step also faulted memory in
            self._bytes.clear()
            for host in compute:
                self._paces[host].clear()
        busiest = self._busiest_replicas()
        self._record({host: compute[host] / busiest[host] for host in compute}, byte)
        self._since_search += seconds
        if self._since_search >= REST_SECONDS_A_REPLICA * self._layout.replicas:
            self._search()

    def speeds(self) -> Speeds | None:
        """A host that hasn't been timed is taken to be like the others."""
        known = [median(samples) for samples in self._paces if samples]
        if not known:
            return None
        paces = (median(samples or known) for samples in self._paces)
        return Speeds(tuple(paces), median(self._bytes or [0.0]))

    def _busiest_replicas(self) -> list[int]:
        """For each host, the most leaves that one of its replicas has."""
        most = [0] * len(self._paces)
        for replica, hosts in enumerate(self._layout.replica_hosts()):
            for host in hosts:
                most[host] = max(most[host], self.assignment.leaves_of(replica))
        return most

    def _record(self, paces: Mapping[int, float], byte: float) -> None:
        for host, samples in enumerate(self._paces):
            if host in paces:
                samples.append(paces[host])
                self._last_timed[host] = self._steps
            elif self._steps - self._last_timed[host] >= RETRY:
                samples.clear()
        if byte:
            self._bytes.append(byte)

    def _search(self) -> None:
        self._since_search = 0.0
        if speeds := self.speeds():
            self.assignment = fastest(self.assignment, self._traffic, speeds)
