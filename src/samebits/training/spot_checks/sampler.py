"""Picks pieces from the kernel calls that a rank really makes, in any of its threads."""

import threading
import time
from collections import deque
from collections.abc import Callable, Collection
from functools import partial
from random import Random

from samebits.arithmetic.kernels import Call, NativeCall
from samebits.state.spot_checks import Kind, Phase, Result
from samebits.training.spot_checks.pieces import PACK, Capture, Piece

Key = tuple[Phase, str]  # a `Kind` that is quick to make
# How many calls a kind has may depend on the data. One is drawn from the fewest in so many steps.
_STEPS_COUNTED = 8


class Sample:
    """What one step's calls gave."""

    def __init__(self, step: int, wanted: dict[Key, int], affordable: float) -> None:
        self.step, self.wanted = step, wanted  # for some kinds, the number of the call to take
        self.affordable = affordable
        self.counts: dict[Key, int] = {}
        self.pieces: list[Piece] = []
        self.seconds = 0.0

    def missed(self, kind: Kind) -> bool:
        """Whether it had calls of a wanted kind, but too few to reach the one to take."""
        key = kind.phase, kind.kernel
        return key in self.wanted and key in self.counts


class Sampler:
    """`phase` is that of the thread which made this. All other threads only reduce gradients."""

    def __init__(self, result: Callable[[str], Result]) -> None:
        self.phase: Phase = "forward"
        self._result, self._thread = result, threading.get_ident()
        self._sample: Sample | None = None
        self._counts = deque[dict[Key, int]](maxlen=_STEPS_COUNTED)

    def watched(self, described: NativeCall, call: Call) -> Call:
        """For `kernels.watch`."""
        return call if described.name == PACK else partial(self._run, described, call)

    def start(self, step: int, kinds: Collection[Kind], affordable: float) -> None:
        """The ranks of a TP group take the same call, so that they all lose the same moment."""
        random, wanted = Random(step), {}
        for kind in kinds:
            key = kind.phase, kind.kernel
            fewest = min(counts.get(key, 0) for counts in self._counts)
            wanted[key] = int(random.random() * fewest)
        self._sample = Sample(step, wanted, affordable)

    def stop(self) -> Sample | None:
        sample, self._sample = self._sample, None
        if sample:
            self._counts.append(dict(sample.counts))
        return sample

    @property
    def kinds(self) -> list[Kind]:
        """Those of the last step that was watched."""
        return [Kind(*key) for key in self._counts[-1]] if self._counts else []

    def _run(self, described: NativeCall, call: Call) -> None:
        if (sample := self._sample) is None:
            return call()
        key = self.phase if threading.get_ident() == self._thread else "reduction", described.name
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
