"""A machine's cores and link, as other tenants leave them. See journal/who-computes.md."""

import math
from random import Random

CORES, LINK_RATE = 8, 330e6  # bytes a second each way, with nothing stolen
SLOWNESS, SKEW = 0.16, 0.2  # of the logarithm of a leaf's time, with nothing stolen
LEAST_STOLEN, MOST_STOLEN = 0.02, 0.68
# Powers of the part that isn't stolen. Threads that sleep, or wait for each other, lose more.
IN_PASSES, IN_UPDATES, IN_SENDING, IN_RECEIVING = 1.1, 1.35, 1.5, 0.7
QUICK_SPAN = 15.0  # seconds


class _Drift:
    """A normal variable. A `quick` part of it changes within a leaf, and the rest over a `span`."""

    def __init__(self, random: Random, quick: float, span: float) -> None:
        self._random, self._spans = random, (QUICK_SPAN, span)
        self._weights = quick, math.sqrt(1 - quick**2)
        self._parts = [random.gauss(0, 1) for _ in self._spans]

    def after(self, seconds: float) -> float:
        for index, span in enumerate(self._spans):
            kept = math.exp(-seconds / span)
            fresh = self._random.gauss(0, math.sqrt(1 - kept**2))
            self._parts[index] = kept * self._parts[index] + fresh
        return self._weights[0] * self._parts[0] + self._weights[1] * self._parts[1]


class Machine:
    """Its speeds are 1 on a usual machine with nothing stolen."""

    def __init__(self, seed: str) -> None:
        random = Random(seed)
        self._slowness = _Drift(random, 0.3, 600)
        self._cores, self._link = _Drift(random, 0.6, 1000), _Drift(random, 0.6, 300)
        self.go_on(0)

    def go_on(self, seconds: float) -> None:
        slowness = self._slowness.after(seconds)
        speed = math.exp(-SLOWNESS * (slowness + SKEW * slowness**2))
        left = _left_by(self._cores.after(seconds))
        self.in_passes = speed * left**IN_PASSES
        self.in_updates = speed * left**IN_UPDATES
        self.sending = LINK_RATE * _left_by(self._link.after(seconds)) ** IN_SENDING
        self.receiving = LINK_RATE * left**IN_RECEIVING


def _left_by(tenants: float) -> float:
    """One machine in ten loses a quarter, and one in twenty almost half."""
    return 1 - LEAST_STOLEN - (MOST_STOLEN - LEAST_STOLEN) / (1 + math.exp(5 - 3.3 * tenants))
