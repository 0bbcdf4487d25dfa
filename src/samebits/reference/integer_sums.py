"""A step's integer sums in one process, a leaf at a time."""

from collections.abc import Callable, Mapping
from typing import TypeVar

import numpy as np

from samebits.arithmetic import kernels
from samebits.compat import capped_quanta
from samebits.optim import noise, quanta
from samebits.optim.optimizer import Floats
from samebits.reference.plain.interpreter import Take
from samebits.spec import Spec
from samebits.system.disk_arrays import Zeros, in_memory

Result = TypeVar("Result")


def first_quanta(spec: Spec, run_leaf: Callable[[int, Take], object]) -> dict[str, float]:
    """`capped_quanta.first`, from as few of step 1's leaves as it takes."""

    def peaks_of(leaf: int) -> dict[str, float]:
        peaks: dict[str, float] = {}

        def note(use: int, gradient: Floats) -> None:
            name = spec.graph.uses[use].parameter
            peaks[name] = max(peaks.get(name, 0.0), quanta.peak(gradient))

        run_leaf(leaf, note)
        return peaks

    return capped_quanta.first(spec, map(peaks_of, capped_quanta.first_leaves(spec)))


class IntegerSums:
    """The integer sums of a step's batch. `sizes` has each row's quantum in the state."""

    def __init__(
        self, spec: Spec, sizes: Mapping[str, Floats], step: int, attempt: quanta.Try, zeros: Zeros
    ) -> None:
        self._graph = graph = spec.graph
        self._attempt = attempt
        self._sizes = {name: attempt.quanta(name, each) for name, each in sizes.items()}
        self._caps, self._offsets = quanta.caps(graph), quanta.Offsets(spec, step)
        self._counts = quanta.term_counts(spec, step)
        shapes = {info.name: info.shape for info in graph.parameters}
        self._sums = zeros({name: shapes[name] for name in self._caps}, np.int32)
        self._flags = {name: np.zeros(shapes[name][0], np.int32) for name in self._caps}

    def add(self, leaf: int, use: int, gradient: Floats) -> None:
        name = self._graph.uses[use].parameter
        offset = np.array([self._offsets.of(use, leaf)], np.float32)
        total, x = (each.reshape(len(each), -1) for each in (self._sums[name], gradient))
        flags, cap = self._flags[name], self._caps[name]
        kernels.add_rounded(total, flags, x, self._sizes[name], offset, cap, False)

    def summary(self) -> quanta.Summary:
        flags = {name: quanta.merged(rows) for name, rows in self._flags.items()}
        saturated = quanta.flagged(flags, quanta.SATURATED)
        coarsest = {name: float(each.max()) for name, each in self._sizes.items()}
        noises = {name: self._noise(name) for name in self._sums}
        terms = quanta.term_peaks(flags)
        return quanta.Summary(self._attempt, saturated, terms, coarsest, noise=noises)

    def _noise(self, name: str) -> noise.Noise:
        sums, sizes = self._sums[name], self._sizes[name]
        gradient = np.empty(sums.shape, np.float32)
        quanta.gradient(gradient, sums, sizes)
        return noise.of_rows(gradient, sizes, self._counts[name])

    def into_gradients(self) -> dict[str, Floats]:
        """Turns the sums into gradients, in place. A row is NaN if some leaf's was not finite."""
        found = {name: sums.view(np.float32) for name, sums in self._sums.items()}
        for name, gradient in found.items():
            quanta.gradient(gradient, self._sums[name].copy(), self._sizes[name])
            gradient[self._flags[name] & quanta.NOT_FINITE != 0] = np.nan
        return found


def sum_until_it_fits(
    spec: Spec,
    sizes: Mapping[str, Floats],
    step: int,
    add_leaves: Callable[[IntegerSums], Result],
    zeros: Zeros = in_memory,
) -> tuple[Result, IntegerSums]:
    """What `add_leaves` returned in a step's last try, and the sums of that try."""
    attempt = quanta.first_try(spec, step)
    while True:
        sums = IntegerSums(spec, sizes, step, attempt, zeros)
        result = add_leaves(sums)
        if not (again := quanta.next_try(spec, step, sums.summary())):
            return result, sums
        attempt = again
        del sums  # before the next try's take as much memory again
