"""A rank's notes of the leaves in its accumulator, which its host reads once the rank is dead."""

from typing import NamedTuple

import msgspec
from msgspec import Struct

from samebits.graph.graph import Graph
from samebits.results import metrics
from samebits.system.tape import Tape
from samebits.training.kept_leaves.offers import LeafResult, Source
from samebits.training.totals import ROOM_A_NAME

_ROOM = 1 << 20
_ROOM_A_LEAF = 256  # and its metrics', and a bit for each use


class Opened(Struct, frozen=True, array_like=True, tag=0):
    step: int
    built_on: tuple[Source, ...]


class Began(Struct, frozen=True, array_like=True, tag=1):
    """A leaf's backward pass, after `position` terms in all. It adds none of the `kept` uses."""

    leaf: int
    position: int
    kept: bytes
    inputs: int | None


class Passed(Struct, frozen=True, array_like=True, tag=2):
    """A leaf is done, after `seconds` of compute in this step."""

    leaf: int
    result: LeafResult | None
    seconds: float


class Closed(Struct, frozen=True, array_like=True, tag=3):
    """The step's passes are done, with these flags for each parameter."""

    flags: dict[str, int]


class Overwritten(Struct, frozen=True, array_like=True, tag=4):
    """A second try of some step has taken the accumulator, and nothing is noted of that."""


Note = Opened | Began | Passed | Closed | Overwritten
_DECODER = msgspec.msgpack.Decoder(Note)


class StepNotes(NamedTuple):
    built_on: tuple[Source, ...]
    began: list[Began]
    passed: dict[int, LeafResult | None]
    flags: dict[str, int] | None  # unless the accumulator still has them
    seconds: float = 0.0
    is_overwritten: bool = False


NOT_OPENED = StepNotes((), [], {}, {})


class Ledger:
    """A rank's notes on its last two steps."""

    def __init__(self, graph: Graph) -> None:
        named = sum(ROOM_A_NAME + len(name.encode()) for name in metrics.names(graph))
        room = _ROOM + graph.leaves * (_ROOM_A_LEAF + len(graph.uses) // 8 + named)
        self._tapes = [Tape(room), Tape(room)]
        self._tape = self._tapes[0]

    def note(self, note: Note) -> None:
        if isinstance(note, Opened):
            self._tape = self._tapes[note.step % 2]
            self._tape.clear()
        self._tape.append(msgspec.msgpack.encode(note))

    def note_overwriting(self) -> None:
        for tape in self._tapes:
            if tape.records():
                tape.append(msgspec.msgpack.encode(Overwritten()))

    def read(self) -> dict[int, StepNotes] | None:
        """By step, or None if any notes are missing."""
        steps = {}
        for tape in self._tapes:
            if (records := tape.records()) is None:
                return None
            if records:
                opened = msgspec.msgpack.decode(records[0], type=Opened)
                notes = [_DECODER.decode(record) for record in records[1:]]
                steps[opened.step] = StepNotes(
                    opened.built_on,
                    [note for note in notes if isinstance(note, Began)],
                    {note.leaf: note.result for note in notes if isinstance(note, Passed)},
                    next((note.flags for note in notes if isinstance(note, Closed)), None),
                    max((note.seconds for note in notes if isinstance(note, Passed)), default=0.0),
                    Overwritten() in notes,
                )
        return steps
