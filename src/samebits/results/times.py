"""Where a run's time has gone, and how fast each host is."""

from collections.abc import Sequence
from statistics import median_high

from msgspec import Struct
from msgspec.structs import replace

_SHARED = "kept", "redone", "waiting", "starting", "saving"


class Times(Struct, frozen=True, array_like=True):
    """Seconds since the run's first step. The leader keeps them, and logs them with each step.

    - `kept`: the steps that count;
    - `redone`: those that a fault or a rewind undid;
    - `waiting`: from a generation's last step to the start of the next, and in a step that stalled;
      also the share of hosts that were up, but waited to join, were left out or had left early;
    - `starting`: from there until the ranks have loaded, and what the first steps take longer;
    - `saving`: saves held up training;
    - `stopped`: no job was meant to run. This is no part of any share.

    The first five add up to the time that the job has run. Each second is weighted by the hosts
    that were up in it, against their mean number, `hosts`. That is 0 where it was not recorded.

    `left` is a projection: the steps to go, at the present speed and the share kept so far.
    """

    kept: float = 0.0
    redone: float = 0.0
    waiting: float = 0.0
    starting: float = 0.0
    saving: float = 0.0
    stopped: float = 0.0
    left: float = 0.0
    hosts: float = 0.0

    @property
    def total(self) -> float:
        return self.kept + self.redone + self.waiting + self.starting + self.saving

    def shares(self) -> dict[str, float]:
        total = self.total
        return {name: getattr(self, name) / total for name in _SHARED} if total > 0 else {}

    def host_seconds(self) -> dict[str, float]:
        return {name: getattr(self, name) * (self.hosts or 1.0) for name in _SHARED}

    def plus_host_seconds(self, elapsed: float, **spent: float) -> "Times":
        """After `elapsed` more seconds, in which the hosts together have `spent` so many."""
        if elapsed <= 0:
            return self
        before = replace(self, hosts=self.hosts or sum(spent.values()) / elapsed).host_seconds()
        sums = {name: max(before[name] + spent.get(name, 0.0), 0.0) for name in _SHARED}
        hosts = sum(sums.values()) / (self.total + elapsed)
        seconds = {name: round(each / hosts, 3) for name, each in sums.items()}
        return replace(self, hosts=round(hosts, 6), **seconds)

    def plus(self, **seconds: float) -> "Times":
        sums = {name: getattr(self, name) + more for name, more in seconds.items()}
        return replace(self, **{name: round(max(sum, 0.0), 3) for name, sum in sums.items()})


def against_median(speeds: Sequence[float | None]) -> list[float | None]:
    """Each speed as a multiple of the median one. None stands for a host that computed nothing."""
    usual = median_high([speed for speed in speeds if speed] or [1.0])
    return [speed / usual if speed else None for speed in speeds]
