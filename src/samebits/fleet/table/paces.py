"""How long each owner takes from a step's decision until its shards are ready to commit.

A slower owner hands some shards over, which costs little. Leaving one out costs a rebuild, and its
heirs may be slower still, so that is only for one that is far slower. See journal/real-2b-fleet.md.
"""

from collections.abc import Collection, Mapping
from statistics import median_low

SLOWER, FAR_SLOWER = 1.3, 4  # times the usual owner's seconds
NOISE_SECONDS = 2.0  # by which an owner may be late, and keep its part
LEAST_PART, RECOVERY = 0.25, 1.05  # A part grows by that factor with each step that is on time.


class Paces:
    """`parts` has how much of an equal load each of the slower hosts is to own."""

    def __init__(self, patience: float) -> None:
        self._patience = patience
        self.parts: dict[str, float] = {}
        self._loads: Mapping[str, int] = {}
        self._since: dict[str, float] = {}  # for those at work
        self._seconds: dict[str, float] = {}  # for the others, in the step under way
        self._named: set[str] = set()  # as too slow, in that step
        self._done = 0

    def note(
        self, updating: Collection[str], done: Collection[str], loads: Mapping[str, int], now: float
    ) -> None:
        """Only an update that was seen from its beginning says how long one takes."""
        for name in sorted(self._since.keys() & done):
            self._seconds[name] = max(self._seconds.get(name, 0), now - self._since[name])
        self._since = {name: self._since.get(name, now) for name in sorted(updating)}
        self._loads, self._done = loads, len(done)

    def too_slow(self, now: float) -> list[str]:
        """Each owner that was left out in this step doubles the time, so the step must end."""
        if not self._seconds or self._done <= len(self._since):
            return []
        factor = 2 ** len(self._named - self._loads.keys())
        late = [
            name
            for name, since in self._since.items()
            if now - since > factor * (FAR_SLOWER * self._expected(name) + self._patience)
        ]
        self._named.update(late)
        return late

    def on_committed(self) -> None:
        parts = {name: part * RECOVERY for name, part in self.parts.items()}
        for name, seconds in self._seconds.items():
            if seconds > SLOWER * (expected := self._expected(name)) + NOISE_SECONDS:
                parts[name] = max(self.parts.get(name, 1) * expected / seconds, LEAST_PART)
        self.parts = {name: part for name, part in parts.items() if part < 1}
        self._since, self._seconds, self._named = {}, {}, set()

    def _expected(self, name: str) -> float:
        usual_load = median_low(self._loads.values())
        return median_low(self._seconds.values()) * max(self._loads.get(name, 0) / usual_load, 1)
