"""Takes pieces from one process's kernel calls. Make a giver before any kernel is bound."""

import threading
from collections.abc import Sequence
from functools import partial
from random import Random
from typing import NamedTuple

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Call, NativeCall
from samebits.results.spot_checks import HOST_PROCESS, Kind, Phase, Result
from samebits.system import machine
from samebits.training.spot_checks.pieces import PACK, Capture, Piece, Redo
from samebits.training.spot_checks.sampler import Sample, Sampler


class Wanted(NamedTuple):
    """The `kinds` that each rank is to give, from calls that come after step `turn` - 1's commit.

    The `seed` picks the calls, and `affordable` is as for `Capture`.
    """

    turn: int
    kinds: dict[int, list[Kind]]
    seed: int
    affordable: float


class Given(NamedTuple):
    """What a process gave, and the kinds that it has `called` meanwhile.

    The `absent` kinds have had their turn without a piece. Others may have old pieces `to_repeat`.
    """

    rank: int
    turn: int
    called: Sequence[Kind]
    pieces: Sequence[Piece]
    seconds: float
    absent: Sequence[Kind] = ()
    to_repeat: Sequence[Piece] = ()
    is_whole: bool = True  # unless its leaf was abandoned


def repeated(piece: Piece) -> Piece:
    """The piece, with the result that the host process gets for it now."""
    return piece._replace(result=_result(HOST_PROCESS, Redo(piece).hash))


def _result(rank: int, hash: str) -> Result:
    """Hosts get their numbers only after a difference."""
    return Result(0, rank, machine.current_cpu(), hash)


def _absent(sample: Sample) -> list[Kind]:
    return [kind for kind in sample.kinds if (kind.phase, kind.kernel) not in sample.counts]


class RankGiver:
    """A compute rank's `Observer`. It watches every leaf, so that no kind goes unnoticed."""

    def __init__(self, budget: float, rank: int) -> None:
        self._rank, self._sampler = rank, Sampler(partial(_result, rank))
        self._wanted: Wanted | None = None
        kernels.watch(self._sampler.watched if budget else None)

    def begin(self, step: int, request: object) -> None:
        self._wanted = wanted = request if isinstance(request, Wanted) else None
        if wanted:
            self._sampler.start(wanted.seed, wanted.kinds[self._rank], wanted.affordable)

    def enter(self, phase: Phase) -> None:
        self._sampler.place.phase = phase

    def end(self, is_whole: bool) -> Given | None:
        """A kind that a whole leaf doesn't call is none of this rank's any more."""
        wanted = self._wanted
        if not (wanted and (sample := self._sampler.stop(wanted.seed)) and sample.counts):
            return None
        absent = _absent(sample) if is_whole else []
        called = self._sampler.kinds
        given = Given(self._rank, wanted.turn, called, sample.pieces, sample.seconds, absent)
        return given._replace(is_whole=is_whole)


class _Entered(threading.local):
    is_watched = False


class OwnerGiver:
    """Watches the threads of the host process that have entered a phase, from commit to commit.

    An owner may lose the only shard for which it made some kind of call. So it keeps a piece of
    each kind that it has ever called, and computes that again if the kind's turn finds no call.
    """

    def __init__(self, budget: float) -> None:
        self._sampler = Sampler(partial(_result, HOST_PROCESS))
        self._entered = _Entered()
        self._kept: dict[Kind, Piece] = {}
        self._wanted: Wanted | None = None
        kernels.watch(self._watched if budget else None)

    @property
    def kinds(self) -> list[Kind]:
        return list(self._kept)

    def enter(self, phase: Phase) -> None:
        """All of this thread's calls are of that phase."""
        self._sampler.place.phase = phase
        self._entered.is_watched = True

    def begin(self, wanted: Wanted) -> None:
        self._wanted = wanted
        self._sampler.start(wanted.seed, wanted.kinds[HOST_PROCESS], wanted.affordable)

    def end(self) -> Given | None:
        wanted = self._wanted
        if not (wanted and (sample := self._sampler.stop(wanted.seed))):
            return None
        self._kept.update((piece.recipe.kind, piece) for piece in sample.pieces)
        given = Given(HOST_PROCESS, wanted.turn, self.kinds, sample.pieces, sample.seconds)
        return given._replace(to_repeat=[self._kept[kind] for kind in _absent(sample)])

    def _watched(self, described: NativeCall, call: Call) -> Call:
        if not self._entered.is_watched or described.name == PACK:
            return call
        return partial(self._run, described, self._sampler.watched(described, call))

    def _run(self, described: NativeCall, call: Call) -> None:
        kind = Kind(self._sampler.place.phase, described.name)
        if kind in self._kept:
            return call()
        capture = Capture(kind, described, Random(0), affordable=0)
        call()
        result = _result(HOST_PROCESS, capture.hash())
        self._kept[kind] = Piece(capture.recipe, result, capture.inputs)
        return None
