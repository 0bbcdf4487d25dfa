"""The leader's account of where the hosts' time goes in one generation."""

from collections import deque
from collections.abc import Collection
from statistics import fmean, median
from typing import NamedTuple

from msgspec.structs import replace

from samebits.results.record import StepRecord
from samebits.results.times import Times

STEPS_TIMED = 15  # Their median counts, since a pause makes any one look slow.
FEWEST_TIMED = 3  # steps of a generation, before which those of earlier generations are used


class _Cost(NamedTuple):
    """A step's host-seconds of compute, which hosts share, and the seconds it takes besides."""

    compute: float
    overhead: float


class RecentTimes:
    """What the account needs from this leader's earlier generations."""

    def __init__(self) -> None:
        self.costs: deque[_Cost] = deque(maxlen=STEPS_TIMED)
        self.notice_ends: dict[str, float] = {}  # by host
        self.mean_hosts = 0.0  # of the whole run. A new leader takes it to be the present number.


class TimeKept:
    """All of the generation's time is lost, but for what its steps are worth.

    A restart slows the steps after it, and may have run the first one's passes during the load. So
    each of the first `STEPS_TIMED` is worth a usual step, and each later one the time that it took.
    """

    def __init__(self, before: Times, hosts: int, recent: RecentTimes, now: float) -> None:
        self._before, self._hosts, self._recent = before, hosts, recent
        self.times = before  # of the run, up to the last step
        self._hosts_before = recent.mean_hosts
        self._is_restart = before != Times()
        self._began = self._ready_at = self._stepped_at = self._counted_at = now
        self._idle_hosts = 0
        self._idle = 0.0  # host-seconds
        self._saving = 0.0
        self._early: list[float] = []  # the seconds of the steps that are worth a usual one
        self._later = 0.0  # and of all others
        self._timed: list[float] = []

    def on_hosts(
        self,
        members: Collection[str],
        planned: Collection[str],
        notices: dict[str, float],
        now: float,
    ) -> None:
        """A host that has left is still alive for the seconds of its notice."""
        self._count_idle(now)
        recent = self._recent
        ends = {name: now + seconds for name, seconds in notices.items()} | recent.notice_ends
        recent.notice_ends = {n: end for n, end in ends.items() if now < end or n in members}
        self._idle_hosts = len({*members, *recent.notice_ends}.difference(planned))

    def on_ready(self, now: float) -> None:
        self._ready_at = self._stepped_at = now
        if not self._is_restart:  # The first start is not a loss.
            self._began = self._counted_at = now
            self._idle = 0.0

    def on_save(self, stall: float) -> None:
        self._saving += stall

    def on_step(self, record: StepRecord, stalled: float, is_scored: bool, now: float) -> None:
        """A held-out pass is no loss, so a step that `is_scored` is worth the time that it took."""
        self._count_idle(now)
        if (self._early or self._later) and not is_scored:
            self._note_cost(record)
        seconds = max(now - self._stepped_at - stalled, 0.0)
        self._stepped_at = now
        if self._is_restart and not is_scored and len(self._early) < STEPS_TIMED:
            self._early.append(seconds)
        else:
            self._later += seconds
        if now > self._began:
            self._add_up(now - self._began)

    def _add_up(self, elapsed: float) -> None:
        spent = self._host_seconds(elapsed)
        before = {name: getattr(self._before, name) for name in spent}
        hosts = self._hosts_before or sum(spent.values()) / elapsed
        spent = {name: max(hosts * before[name] + spent[name], 0.0) for name in spent}
        mean = self._recent.mean_hosts = sum(spent.values()) / (sum(before.values()) + elapsed)
        self.times = replace(self._before, **{name: round(spent[name] / mean, 3) for name in spent})

    def _host_seconds(self, elapsed: float) -> dict[str, float]:
        """This generation's."""
        loading, early = self._ready_at - self._began, sum(self._early)
        worth = self._early_worth(most=loading + early)
        saving_early = min(max(early - worth, 0.0), self._saving)  # It must not be lost twice.
        kept = worth + self._later - (self._saving - saving_early)
        starting = max(loading + early - worth - saving_early, 0.0)
        return {
            "kept": self._hosts * kept,
            "redone": 0.0,
            "starting": self._hosts * starting,
            "saving": self._hosts * self._saving,
            "waiting": self._hosts * (elapsed - kept - starting - self._saving) + self._idle,
        }

    def _note_cost(self, record: StepRecord) -> None:
        compute = sum(record.compute) or self._hosts * record.seconds
        self._recent.costs.append(_Cost(compute, record.seconds - compute / self._hosts))
        if len(self._timed) < STEPS_TIMED:
            self._timed.append(record.seconds)

    def _early_worth(self, most: float) -> float:
        """Other generations' steps give only an estimate, which is capped at `most` seconds."""
        if len(self._timed) >= FEWEST_TIMED:
            return len(self._early) * min(median(self._timed), fmean(self._timed))
        if not self._recent.costs:
            return sum(self._early)
        usual = median(each.compute / self._hosts + each.overhead for each in self._recent.costs)
        return min(len(self._early) * usual, most)

    def _count_idle(self, now: float) -> None:
        self._idle += self._idle_hosts * (now - self._counted_at)
        self._counted_at = now
