"""Where a run's time has gone, and how fast each host is."""

from collections.abc import Sequence
from statistics import median_high

from msgspec import Struct
from msgspec.structs import replace


class Times(Struct, frozen=True, array_like=True):
    """Seconds since the run's first step. The leader keeps them, and logs them with each step.

    - `kept`: the steps that count;
    - `redone`: those that a fault or a rewind undid;
    - `waiting`: from a generation's last step to the start of the next, and in a step that stalled;
      also the share of hosts that were up, but waited to join, were left out or had left early;
    - `starting`: from there until the ranks have loaded, and what the first steps take longer;
    - `saving`: saves held up training;
    - `stopped`: no job was meant to run. This is no part of any share.

    The first five add up to the time that the job has run. They divide it as the seconds of all
    hosts were divided, so a second weighs more when more hosts were up.

    `left` is a projection: the steps to go, at the present speed and the share kept so far.
    """

    kept: float = 0.0
    redone: float = 0.0
    waiting: float = 0.0
    starting: float = 0.0
    saving: float = 0.0
    stopped: float = 0.0
    left: float = 0.0

    def shares(self) -> dict[str, float]:
        names = "kept", "redone", "waiting", "starting", "saving"
        total = sum(getattr(self, name) for name in names)
        return {name: getattr(self, name) / total for name in names} if total > 0 else {}

    def plus(self, **seconds: float) -> "Times":
        sums = {name: getattr(self, name) + more for name, more in seconds.items()}
        return replace(self, **{name: round(max(sum, 0.0), 3) for name, sum in sums.items()})


def against_median(speeds: Sequence[float | None]) -> list[float | None]:
    """Each speed as a multiple of the median one. None stands for a host that computed nothing."""
    usual = median_high([speed for speed in speeds if speed] or [1.0])
    return [speed / usual if speed else None for speed in speeds]
