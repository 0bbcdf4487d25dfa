"""The leader's account of where the time of a fleet's hosts goes, as they come and go."""

from collections import deque
from statistics import median

from samebits.cluster.protocol.time_kept import FEWEST_TIMED, STEPS_TIMED, RecentTimes, TimeKept
from samebits.results.record import StepRecord
from samebits.results.times import Times

STEPS_DISTURBED = 3  # by a change: the two that are open, and one in which loads are evened out
FIRST_STEPS = 2  # of a run, which have two tries and wait for the initial save


class FleetTimeKept(TimeKept):
    """Every second of every live host is counted, and all is lost but what the steps are worth.

    A calm step is worth the host-seconds that it took, and any other as much as a usual calm one of
    its size. One calm step may be slow, so until there are a few, others are worth their passes.
    """

    def __init__(self, before: Times, recent: RecentTimes, now: float) -> None:
        super().__init__(before, 0, recent, now)
        self._starting_hosts = 0
        self._working = self._starting = 0.0  # host-seconds
        self._counted = self._kept = 0.0  # those of `_working` up to the last step, and its worth
        self._disturbed = STEPS_DISTURBED if self._is_restart else FIRST_STEPS  # of the next steps
        self._rows = 0  # of the last step
        self._unvalued = 0  # disturbed steps whose worth may yet change
        self._passes = 0.0  # their leaves' host-seconds
        self._calm = deque[float](maxlen=STEPS_TIMED)  # host-seconds a step

    def on_workers(self, working: int, starting: int, now: float) -> None:
        """Those that are `starting` can't compute yet."""
        self._count_idle(now)
        self._hosts, self._starting_hosts = working, starting

    def on_change(self) -> None:
        self._disturbed = STEPS_DISTURBED

    def on_ready(self, now: float) -> None:
        self._count_idle(now)
        super().on_ready(now)
        if not self._is_restart:
            self._working = self._starting = 0.0

    def on_step(self, record: StepRecord, stalled: float, is_scored: bool, now: float) -> None:
        self._count_idle(now)
        took, self._counted = self._working - self._counted, self._working
        if sum(record.rows) != self._rows:  # A small step leaves hosts idle, so its rows cost more.
            self._value_the_disturbed()
            self._rows = sum(record.rows)
            self._calm.clear()
        if self._disturbed or stalled or self._starting_hosts:
            self._unvalued += 1
            self._passes += sum(record.compute)
        else:
            self._calm.append(took)
            self._kept += took
            if len(self._calm) >= FEWEST_TIMED:
                self._value_the_disturbed()
        self._disturbed = max(self._disturbed - 1, 0)
        if now > self._began and self._working + self._starting + self._idle > 0:
            self._add_up(now - self._began)

    def _worth_of_the_disturbed(self) -> float:
        usual = median(self._calm) if len(self._calm) >= FEWEST_TIMED else 0.0
        return max(self._unvalued * usual, self._passes)

    def _value_the_disturbed(self) -> None:
        self._kept += self._worth_of_the_disturbed()
        self._unvalued, self._passes = 0, 0.0

    def _host_seconds(self, elapsed: float) -> dict[str, float]:
        kept = min(self._kept + self._worth_of_the_disturbed(), self._working)
        return {
            "kept": kept,
            "redone": 0.0,
            "starting": self._starting,
            "saving": 0.0,
            "waiting": self._working - kept + self._idle,
        }

    def _count_idle(self, now: float) -> None:
        self._working += self._hosts * (now - self._counted_at)
        self._starting += self._starting_hosts * (now - self._counted_at)
        super()._count_idle(now)
