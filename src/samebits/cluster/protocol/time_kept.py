"""The leader's account of where one generation's time goes."""

from collections import deque
from statistics import median_low

from samebits.results.times import Times

STEPS_TIMED = 15  # Their median counts, since a pause makes any one look slow.


class TimeKept:
    """Each second is divided among the hosts that are up, so one that waits to join costs time too.

    `calm_costs` has the host-seconds of recent steps that followed no restart, and outlasts the
    generation. `idle_hosts` are members that are no part of it.
    """

    def __init__(self, times: Times, hosts: int, calm_costs: deque[float]) -> None:
        self.times, self._hosts, self._calm_costs = times, hosts, calm_costs
        self.idle_hosts = 0
        self._is_first_step = True

    def on_ready(self, seconds: float) -> None:
        if self.times != Times():  # The first start is not a loss.
            self.times = self.times.plus(starting=seconds)

    def on_save(self, stall: float) -> None:
        self.times = self.times.plus(saving=stall, kept=-stall)

    def on_step(self, seconds: float, stalled: float, is_scored: bool) -> None:
        worth = seconds - stalled
        self.times = self.times.plus(waiting=stalled)
        if not (is_scored or self._is_first_step):
            self._calm_costs.append(worth * self._hosts)
        elif not is_scored and self._calm_costs:
            worth = self._settle_restart(worth)
        self._is_first_step = False
        idle = worth * self.idle_hosts / (self._hosts + self.idle_hosts)
        self.times = self.times.plus(kept=worth - idle, waiting=idle)

    def _settle_restart(self, seconds: float) -> float:
        """A first step is worth a calm one. It may be slower, or have begun before the restart."""
        times = self.times
        calm = median_low(self._calm_costs) / self._hosts
        worth = min(calm, seconds + times.starting + times.waiting)
        during_load = min(worth - seconds, times.starting)
        self.times = times.plus(starting=-during_load, waiting=seconds + during_load - worth)
        return worth
