"""Which kinds one process has yet to give, and how far its checks have got. No I/O."""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from samebits.fleet.checks.givers import Given
from samebits.results.spot_checks import Kind, Turns
from samebits.training.spot_checks.schedule import MOST_KINDS
from samebits.trust.faults import STEPS_REMEMBERED
from samebits.trust.sweeps import Coverage

MOST_BATCHES = 2  # that await their judges, which bounds the memory that pieces take
STEPS_AHEAD = 2  # of its turn, for which a call may be
IDLE_STEPS = 3  # without a leaf, after which a rank asks for one


@dataclass
class Batch:
    """The `kinds` have had that `turn` once no piece is `awaited`."""

    turn: int
    kinds: list[Kind]
    awaited: int


class ProcessChecks:
    """For a process that began at `turn`, and goes on from the `earlier` turns.

    Before turn `others` it made no call of a kind that `turns` lacks. What it hasn't done for
    `STEPS_REMEMBERED` steps is given up, with its work up to step `lapsed`, or it could hold the
    sweeps back for ever.
    """

    def __init__(self, earlier: Turns, turn: int) -> None:
        self._coverage = Coverage(earlier)
        self._called: dict[Kind, int] = {}  # the last turn with a call of each
        self._due: dict[Kind, None] = {}
        self._batches = deque[Batch]()
        self._worked = turn
        self._turns: Turns | None = None  # Every report needs them, and they seldom change.
        self.others = self.lapsed = 0

    @property
    def kinds(self) -> Iterable[Kind]:
        return self._called.keys()

    @property
    def turns(self) -> Turns:
        if self._turns is None:
            self._turns = self._coverage.turns(self._called)
        return self._turns

    def owes(self, turn: int) -> bool:
        """Whether it holds the sweeps back for want of work."""
        return turn - self._worked >= IDLE_STEPS and (bool(self._due) or not self.others)

    def note_calls(self, kinds: Iterable[Kind], turn: int) -> None:
        known = len(self._called)
        self._called |= dict.fromkeys(kinds, turn)
        if len(self._called) > known:
            self._turns = None

    def begin_step(self, turn: int, chosen: Iterable[Kind]) -> None:
        self._due |= dict.fromkeys(kind for kind in chosen if kind in self._called)
        oldest = turn - STEPS_REMEMBERED
        for kind in [each for each in self._due if self._called[each] < oldest]:
            del self._due[kind]
            self.lapsed = max(self.lapsed, self._called.pop(kind) + STEPS_AHEAD)
            self._turns = None
        if self._worked < oldest:
            self.lapsed = max(self.lapsed, self._worked + STEPS_AHEAD)
            self.others = turn

    def wanted(self) -> list[Kind]:
        return list(self._due)[:MOST_KINDS] if len(self._batches) < MOST_BATCHES else []

    def take(self, given: Given) -> Batch:
        """Call `note_pass` for each of its pieces that has passed."""
        self.note_calls([*given.called, *given.absent], given.turn)
        # Its machine may answer for earlier leaves, whose kinds only a whole one shows.
        if given.is_whole or self.others:
            self.others = self._worked = given.turn
        pieces = [*given.pieces, *given.to_repeat]
        kinds = [*(piece.recipe.kind for piece in pieces), *given.absent]
        self._due = {kind: None for kind in self._due if kind not in kinds}
        batch = Batch(given.turn, kinds, len(pieces))
        if kinds:
            self._batches.append(batch)
            self._count_turns()
        return batch

    def note_pass(self, batch: Batch) -> None:
        batch.awaited -= 1
        self._count_turns()

    def _count_turns(self) -> None:
        while self._batches and not self._batches[0].awaited:
            batch = self._batches.popleft()
            self._coverage.add(batch.turn, batch.kinds)
            self._turns = None
