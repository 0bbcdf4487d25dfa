"""What an agent hears of its ranks' progress, by which it knows how long Ctrl-C may wait."""

import math
import time

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Orders

INTERRUPT_SECONDS = 4.0
MOVE_DELAY = 1.0  # seconds in which the agent hears of a move of its ranks


class Progress:
    def __init__(self) -> None:
        self.step = 0  # the last that the ranks have taken
        self.is_stepping = False
        self._last_step = self._slowest_step = 0.0  # in seconds
        self._activity, self._moved_at = m.Activity(), 0.0
        self._rescued_until = 0.0  # Moves up to then may be those of a hung step's save.

    def begin(self, plan: GenerationPlan) -> None:
        self.step = plan.step
        self.is_stepping = not plan.fleet  # A fleet's stop waits for no step.

    def on_orders(self, orders: Orders) -> None:
        ended = min(self._rescued_until, time.monotonic() + MOVE_DELAY)
        self._rescued_until = math.inf if orders.rescue else ended

    def on_report(self, report: object) -> None:
        if isinstance(report, m.Activity):
            if report.moves != self._activity.moves:
                self._moved_at = time.monotonic()
            self._activity = report
        if isinstance(report, m.Stepped):
            self.step, self._last_step = report.record.step, report.record.seconds
            self._slowest_step = max(self._slowest_step, self._last_step)

    def patience(self) -> float:
        """For how many seconds ranks may get nothing done, while someone is waiting."""
        return max(INTERRUPT_SECONDS, 10 * self._last_step, 3 * self._slowest_step)

    def is_getting_on(self, patience: float) -> bool:
        is_saving = self._activity.held_up or self._activity.upload_wait
        has_moved = time.monotonic() - self._moved_at < patience - MOVE_DELAY
        only_rescued = self._moved_at < self._rescued_until < math.inf
        return bool(is_saving) or (has_moved and not only_rescued)
