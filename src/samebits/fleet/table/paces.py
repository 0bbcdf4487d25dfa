"""How long each owner takes from a step's decision until its shards are ready to commit.

A slower owner hands some shards over, which costs little. Leaving one out costs a rebuild, and its
heirs may be slower still, so that is only for one that is far slower. See journal/calm-step.md.
"""

import math
from collections.abc import Collection, Mapping
from statistics import median_low

# Added to every update's time, so that no shard moves for what a step would hardly notice.
NOISE_SECONDS, NOISE_OF_PASSES = 2.0, 0.05
LEAST_PACE, MOST_PACE = 0.2, 1.2  # A faster host has no more memory.


class Paces:
    """`of` has each host's speed in its last few steps, where the usual one's is 1.

    It also falls with the seconds by which a host's leaf is `behind` the usual one. That keeps a
    slow host from getting back what it gave away, when no update shows its speed any more.
    """

    def __init__(self) -> None:
        self.of: dict[str, float] = {}
        self.behind: Mapping[str, float] = {}
        self.usual_seconds = math.inf  # of the last step's updates
        self._loads: Mapping[str, int] = {}  # in work
        self._since: dict[str, float] = {}  # for those at work
        self._seconds: dict[str, float] = {}  # for the others, in the step under way

    def note(
        self, updating: Collection[str], done: Collection[str], loads: Mapping[str, int], now: float
    ) -> None:
        """Only an update that was seen from its beginning says how long one takes."""
        for name in sorted(self._since.keys() & done):
            self._seconds[name] = max(self._seconds.get(name, 0), now - self._since[name])
        self._since = {name: self._since.get(name, now) for name in sorted(updating)}
        self._loads = loads

    def on_committed(self, seconds_of_passes: float) -> None:
        """A pace goes halfway to this step's, since half of a host's slowness soon passes."""
        timed = {name: x for name, x in self._seconds.items() if name in self._loads}
        usual = median_low([x / self._loads[name] for name, x in timed.items()] or [0.0])
        noise = NOISE_SECONDS + NOISE_OF_PASSES * seconds_of_passes
        self.usual_seconds = median_low(timed.values() or [math.inf])
        before, self.of = self.of, {}
        for name in timed.keys() | self.behind.keys():
            pace = 1 / (1 + self.behind.get(name, 0) / (seconds_of_passes + noise))
            if name in timed:
                pace *= (usual * self._loads[name] + noise) / (timed[name] + noise)
            self.of[name] = min(max(math.sqrt(before.get(name, 1) * pace), LEAST_PACE), MOST_PACE)
        self._since, self._seconds = {}, {}
