"""Whether a held-out pass may outlast a leaver's notice, so that ranks must save before it."""

from samebits.cluster.protocol.context import SHORTEST_NOTICE

LONG_PASS = 5.0  # seconds
FORWARD = 1 / 3  # of a step's time


class PassTimer:
    """One generation's. A pass has so many `batches`, in all held-out sets."""

    def __init__(self, batches: float) -> None:
        self._batches = batches
        self._step: float | None = None  # the seconds of the quickest
        self._pass: float | None = None  # and of the last pass
        self._trained = 0.0

    def on_step(self, seconds: float) -> None:
        self._step = min(seconds, self._step or seconds)
        self._trained += seconds

    def on_pass(self, seconds: float) -> None:
        self._pass = seconds

    def is_long(self, step_so_far: float) -> bool:
        """A first pass is estimated from the steps. With much work to lose, that isn't trusted."""
        step = self._step or step_so_far
        if self._pass is None and self._trained > SHORTEST_NOTICE:
            return True
        seconds = self._batches * FORWARD * step if self._pass is None else self._pass
        return seconds > max(LONG_PASS, step)
