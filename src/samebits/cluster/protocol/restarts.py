"""What restarts have cost lately, and so whether joiners are worth one of their own."""

from collections import deque
from itertools import pairwise
from statistics import fmean

KEPT = 4  # recent generations
LEAST_SEEN = 2  # restarts, before which a job is taken to be calm


class Restarts:
    """A restart idles every host, and takes in all joiners, whatever its cause.

    So joiners get their own only if they would add more work before the next than it wastes.
    """

    def __init__(self) -> None:
        self._begins: deque[float] = deque(maxlen=KEPT)
        self._costs: deque[float] = deque(maxlen=KEPT)
        self._step_seconds: float | None = None  # of the last step
        self._is_first_step = False
        self.unfinished_loads = 0  # of the last generations, in a row
        self.usual_step: float | None = None  # the seconds of the last that wasn't a first one

    @property
    def cost(self) -> float:
        """The seconds of the cheapest recent restart, since a pause can make any one look slow."""
        return min(self._costs, default=0.0)

    def on_begin(self, now: float) -> None:
        self._begins.append(now)
        self._is_first_step = True

    def on_end(self, has_loaded: bool) -> None:
        self.unfinished_loads = 0 if has_loaded else self.unfinished_loads + 1

    def on_step(self, now: float, seconds: float, is_scored: bool = False) -> None:
        """A restart costs the time to the end of its first step, less that of a usual step."""
        if self._is_first_step and self._step_seconds is not None:
            usual = min(self._step_seconds, seconds)
            self._costs.append(max(0.0, now - self._begins[-1] - usual))
        if not (self._is_first_step or is_scored):
            self.usual_step = seconds
        self._step_seconds, self._is_first_step = seconds, False

    def pays(self, joiners: int, workers: int, now: float) -> bool:
        """A generation that has outlasted the recent ones is expected to last as long again."""
        if len(self._costs) < LEAST_SEEN:
            return True
        usual = fmean(later - earlier for earlier, later in pairwise(self._begins))
        until_next = max(usual, now - self._begins[-1])
        return joiners * until_next >= workers * self.cost
