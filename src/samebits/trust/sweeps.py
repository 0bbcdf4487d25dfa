"""The turns that each kind of piece has had, and how far they clear a run. No I/O."""

from collections.abc import Iterable, Sequence

from samebits.results.spot_checks import Kind, Turns

NEVER = 0, 0, 0


class Coverage:
    """When one rank's kinds were last checked."""

    def __init__(self, earlier: Turns | None = None) -> None:
        self._turns = dict(earlier or {})

    def add(self, step: int, kinds: Iterable[Kind]) -> None:
        for name, (_, before, last) in self.turns(kinds).items():
            self._turns[name] = before, last, step

    def turns(self, kinds: Iterable[Kind]) -> Turns:
        return {name: self._turns.get(name, NEVER) for name in map(str, kinds)}


def cleared_by(turns: Turns) -> int:
    return min((steps[0] for steps in turns.values()), default=0)


class Clearing:
    """How far the turns of all ranks have `cleared` the run.

    A kind of the `earlier` turns that this layout doesn't compute can't be checked any more. It
    holds the sweeps back until they have passed its last turn, and then it has lapsed.
    """

    def __init__(self, earlier: Turns | None = None) -> None:
        self._earlier = earlier or {}
        self.cleared = 0
        self.lapsed: list[str] = []

    def add(self, turns: Turns) -> None:
        absent = {kind: steps for kind, steps in self._earlier.items() if kind not in turns}
        if absent and cleared_by(turns) > max(steps[-1] for steps in absent.values()):
            self.lapsed, absent = list(absent), {}
        self.cleared = max(self.cleared, cleared_by(absent | turns))

    def for_the_log(self, turns: Turns, lapsed: int, loaded: int) -> tuple[Turns, int]:
        """These turns and lapsed steps, with those of the kinds that have lapsed.

        Nothing up to the `loaded` step awaits their turns any longer.
        """
        given_up = dict.fromkeys(self.lapsed, (loaded, loaded, loaded))
        return given_up | turns, max(lapsed, loaded if given_up else 0)


def oldest_of(parts: Sequence[Turns]) -> Turns:
    """A kind has had a turn once it has had one on every rank."""
    oldest: Turns = {}
    for part in parts:
        if part != oldest:  # Most ranks have the same.
            for kind, (a, b, c) in part.items():
                x, y, z = oldest.get(kind, (a, b, c))
                oldest[kind] = min(a, x), min(b, y), min(c, z)
    return oldest


def on_all(parts: Sequence[tuple[Turns, int]]) -> Turns:
    """`oldest_of`, where each part has a step before which it called no kind that it lacks."""
    kinds = dict.fromkeys(kind for turns, _ in parts for kind in turns)
    return oldest_of([dict.fromkeys(kinds, (step,) * 3) | turns for turns, step in parts])
