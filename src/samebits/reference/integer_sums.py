"""A step's integer sums in one process, a leaf at a time."""

from collections.abc import Iterable, Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.optim import quanta
from samebits.optim.optimizer import Floats
from samebits.spec import Spec


def first_quanta(spec: Spec, by_leaf: Iterable[Iterable[Floats]]) -> dict[str, float]:
    """Each parameter's, from the gradients of as few of step 1's leaves as it takes."""

    def peaks_of(by_use: Iterable[Floats]) -> dict[str, float]:
        peaks: dict[str, float] = {}
        for use, gradient in zip(spec.graph.uses, by_use, strict=True):
            peaks[use.parameter] = max(peaks.get(use.parameter, 0.0), quanta.peak(gradient))
        return peaks

    return quanta.first(spec, map(peaks_of, by_leaf))


class IntegerSums:
    """Of a batch of so many `leaves`. `sizes` has the quantum of each row of each parameter."""

    def __init__(self, spec: Spec, sizes: Mapping[str, Floats], leaves: int) -> None:
        self._graph = graph = spec.graph
        self._sizes, self._leaves = sizes, leaves
        self._caps, self._offsets = quanta.caps(graph), quanta.Offsets(spec)
        shapes = {info.name: info.shape for info in graph.parameters}
        self._sums = {name: np.zeros(shapes[name], np.int32) for name in self._caps}
        self._flags = {name: np.zeros(shapes[name][0], np.int32) for name in self._caps}

    def add(self, leaf: int, by_use: Iterable[Floats]) -> None:
        for index, (use, gradient) in enumerate(zip(self._graph.uses, by_use, strict=True)):
            name = use.parameter
            offset = np.array([self._offsets.of(index, leaf, self._leaves)], np.float32)
            total, x = (each.reshape(len(each), -1) for each in (self._sums[name], gradient))
            flags, cap = self._flags[name], self._caps[name]
            kernels.add_rounded(total, flags, x, self._sizes[name], offset, cap, False)

    def saturated(self) -> set[str]:
        return {name for name, flags in self._flags.items() if (flags & quanta.SATURATED).any()}

    def gradients(self) -> dict[str, Floats]:
        """A row is NaN if some leaf's was not finite."""
        found = {name: np.empty(sums.shape, np.float32) for name, sums in self._sums.items()}
        for name, gradient in found.items():
            quanta.gradient(gradient, self._sums[name], self._sizes[name])
            gradient[self._flags[name] & quanta.NOT_FINITE != 0] = np.nan
        return found
