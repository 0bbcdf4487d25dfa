"""A step's integer sums in one process, a leaf at a time."""

from collections.abc import Callable, Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.optim import quanta
from samebits.optim.optimizer import Floats
from samebits.reference.plain.interpreter import Take
from samebits.spec import Spec
from samebits.system.disk_arrays import Zeros, in_memory


def first_quanta(spec: Spec, run_leaf: Callable[[int, Take], object]) -> dict[str, float]:
    """Each parameter's first quantum, from as few of step 1's leaves as it takes."""

    def peaks_of(leaf: int) -> dict[str, float]:
        peaks: dict[str, float] = {}

        def note(use: int, gradient: Floats) -> None:
            name = spec.graph.uses[use].parameter
            peaks[name] = max(peaks.get(name, 0.0), quanta.peak(gradient))

        run_leaf(leaf, note)
        return peaks

    return quanta.first(spec, map(peaks_of, quanta.first_leaves(spec)))


class IntegerSums:
    """The integer sums of a step's batch. `sizes` has each parameter row's quantum."""

    def __init__(
        self, spec: Spec, sizes: Mapping[str, Floats], step: int, zeros: Zeros = in_memory
    ) -> None:
        self._graph = graph = spec.graph
        self._sizes = sizes
        self._caps, self._offsets = quanta.caps(graph), quanta.Offsets(spec, step)
        shapes = {info.name: info.shape for info in graph.parameters}
        self._sums = zeros({name: shapes[name] for name in self._caps}, np.int32)
        self._flags = {name: np.zeros(shapes[name][0], np.int32) for name in self._caps}

    def add(self, leaf: int, use: int, gradient: Floats) -> None:
        name = self._graph.uses[use].parameter
        offset = np.array([self._offsets.of(use, leaf)], np.float32)
        total, x = (each.reshape(len(each), -1) for each in (self._sums[name], gradient))
        flags, cap = self._flags[name], self._caps[name]
        kernels.add_rounded(total, flags, x, self._sizes[name], offset, cap, False)

    def flags(self) -> dict[str, int]:
        return {name: quanta.merged(rows) for name, rows in self._flags.items()}

    def into_gradients(self) -> dict[str, Floats]:
        """Turns the sums into gradients, in place. A row is NaN if some leaf's was not finite."""
        found = {name: sums.view(np.float32) for name, sums in self._sums.items()}
        for name, gradient in found.items():
            quanta.gradient(gradient, self._sums[name].copy(), self._sizes[name])
            gradient[self._flags[name] & quanta.NOT_FINITE != 0] = np.nan
        return found
