"""Picks pieces from the kernel calls that a rank really makes, in any of its threads."""

import copy
import threading
import time
from collections import deque
from collections.abc import Callable, Collection
from functools import partial
from random import Random

from samebits.arithmetic.kernels import Call, NativeCall
from samebits.results.spot_checks import Kind, Phase, Result
from samebits.training.spot_checks.pieces import PACK, Capture, Piece
from samebits.zero.integer.operations import OPERATIONS

Key = tuple[Phase, str]  # a `Kind` that is quick to make
# How many calls a kind has may depend on the data. One is drawn from the fewest in so many steps.
_STEPS_COUNTED = 8
_OLDEST = -1


class Sample:
    """What one step's calls gave."""

    def __init__(self, step: int, wanted: dict[Key, int], affordable: float) -> None:
        self.kinds = [Kind(*key) for key in wanted]
        self.step, self.wanted = step, wanted  # for some kinds, the number of the call to take
        self.affordable = affordable
        self.counts: dict[Key, int] = {}
        self.pieces: list[Piece] = []
        self.seconds = 0.0

    def as_it_is(self) -> "Sample":
        """A copy that no call changes which another thread is still in."""
        fixed = copy.copy(self)
        fixed.pieces, fixed.counts = list(self.pieces), dict(self.counts)
        return fixed

    def missed(self, kind: Kind) -> bool:
        """Whether a wanted kind had calls, but the one to take didn't come, or hasn't ended."""
        drawn = any(piece.recipe.kind == kind for piece in self.pieces)
        return kind in self.kinds and not drawn and (kind.phase, kind.kernel) in self.counts

    def sat_out(self, kind: Kind) -> bool:
        """Whether the kind had no calls because of who had rows in this step."""
        if kind.kernel in OPERATIONS:
            return (kind.phase, kind.kernel) not in self.counts
        idle = not any(phase == "forward" for phase, _ in self.counts)
        return idle and kind.phase in ("forward", "backward")


class Place(threading.local):
    """Where a thread is. One that has never said only reduces the oldest open step's gradients."""

    phase: Phase = "reduction"
    step: int | None = _OLDEST


class Sampler:
    """With `train.delay`, two steps are open at once."""

    def __init__(self, result: Callable[[str], Result]) -> None:
        self.place, self._result = Place(), result
        self._samples: dict[int | None, Sample] = {}
        self._oldest = 0
        self.last_summed: dict[str, int] = {}  # the step of each one's last call, of `OPERATIONS`
        self._counts = deque[dict[Key, int]](maxlen=_STEPS_COUNTED)

    def watched(self, described: NativeCall, call: Call) -> Call:
        """For `kernels.watch`."""
        if described.name in OPERATIONS:  # Each is bound for one call.
            self.last_summed[described.name] = self._oldest
        return call if described.name == PACK else partial(self._run, described, call)

    def start(self, step: int, kinds: Collection[Kind], affordable: float) -> None:
        """The ranks of a TP group take the same call, so that they all lose the same moment."""
        random, wanted = Random(step), {}
        for kind in kinds:
            key = kind.phase, kind.kernel
            fewest = min((counts[key] for counts in self._counts if key in counts), default=0)
            wanted[key] = int(random.random() * fewest)
        self._samples[step] = Sample(step, wanted, affordable)
        self._oldest = min(each.step for each in self._samples.values())

    def stop(self, step: int) -> Sample | None:
        self._oldest = step + 1
        if sample := self._samples.pop(step, None):
            sample = sample.as_it_is()
            self._counts.append(sample.counts)
        return sample

    @property
    def kinds(self) -> list[Kind]:
        """The kinds of piece in the last step that was watched."""
        return [Kind(*key) for key in self._counts[-1]] if self._counts else []

    def kinds_so_far(self, step: int) -> list[Kind]:
        """The kinds of piece in a step that is still open, if it is watched."""
        sample = self._samples.get(step)
        return [Kind(*key) for key in sample.as_it_is().counts] if sample else []

    def _run(self, described: NativeCall, call: Call) -> None:
        if not self._samples:
            return call()
        step = self._oldest if self.place.step == _OLDEST else self.place.step
        if (sample := self._samples.get(step)) is None:
            return call()
        key = self.place.phase, described.name
        number = sample.counts.get(key, 0)
        sample.counts[key] = number + 1
        if sample.wanted.get(key) != number or sample.wanted.pop(key, None) is None:
            return call()
        began = time.thread_time()
        capture = Capture(Kind(*key), described, Random(f"{sample.step} {key}"), sample.affordable)
        seconds = time.thread_time() - began
        call()
        began = time.thread_time()
        sample.pieces.append(Piece(capture.recipe, self._result(capture.hash()), capture.inputs))
        sample.seconds += seconds + time.thread_time() - began
        return None
