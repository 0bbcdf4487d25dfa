"""The leader's account of where the time of a fleet's hosts goes, as they come and go."""

from collections import deque
from itertools import pairwise
from statistics import fmean, median

from samebits.cluster.protocol.time_kept import STEPS_TIMED, RecentTimes, TimeKept
from samebits.results.record import StepRecord
from samebits.results.times import Times

STEPS_DISTURBED = 3  # by a change: the two that are open, and one in which loads are evened out


class FleetTimeKept(TimeKept):
    """Every second of every live host is counted, and all is lost but what the steps are worth.

    A calm step is worth the host-seconds that it took, and any other as much as a calm one's rows.
    """

    def __init__(self, before: Times, recent: RecentTimes, now: float) -> None:
        super().__init__(before, 0, recent, now)
        self._starting_hosts = 0
        self._working = self._starting = 0.0  # host-seconds
        self._counted = self._kept = 0.0  # those of `_working` up to the last step, and its worth
        self._disturbed = STEPS_DISTURBED * self._is_restart  # of the next steps
        self._unvalued_rows = 0  # of disturbed steps, since the last calm one
        self._calm = deque[float](maxlen=STEPS_TIMED)  # host-seconds a row
        self._all = deque[float](maxlen=STEPS_TIMED)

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
        took, rows = self._working - self._counted, max(sum(record.rows), 1)
        self._counted = self._working
        self._all.append(took / rows)
        if self._disturbed or stalled or self._starting_hosts:
            self._unvalued_rows += rows
        else:
            self._calm.append(took / rows)
            self._kept += took + self._unvalued_rows * self._usual_row()
            self._unvalued_rows = 0
        self._disturbed = max(self._disturbed - 1, 0)
        if now > self._began and self._working + self._starting + self._idle > 0:
            self._add_up(now - self._began)

    def _usual_row(self) -> float:
        """With no calm step, the cheapest two in a row count, since their leaves overlap."""
        if self._calm:
            return median(self._calm)
        return min(map(fmean, pairwise(self._all)), default=self._all[0])

    def _host_seconds(self, elapsed: float) -> dict[str, float]:
        kept = min(self._kept + self._unvalued_rows * self._usual_row(), self._working)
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
