"""What a step's passes read: a host's copy of the weights and, for integer sums, the quanta.

With `train.delay` a host has two. Steps use them in turn, and one fills while the other is read.
"""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.floats import to_bf16, widened
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.selftest import WrongAnswer
from samebits.errors import Diverged
from samebits.graph.nodes import ParameterInfo
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.spec import Spec
from samebits.system.shared import Barriers, Counters

Parameters = Sequence[ParameterInfo]

ROUNDINGS_CHECKED = 1024  # of a stretch's values, roughly


class WorkingCopy:
    """`arrived` has a barrier for each bucket, and `used` one for the host's `ranks`.

    While a kept copy `is_read_early`, passes don't wait for its all-gather, and nothing writes it.
    Each rank sets that for itself.
    """

    _STEP, _ROUNDS, _TOUCHED = range(3)

    def __init__(
        self, weights: dict[str, Array], quanta: dict[str, Array], owners: list[int], ranks: int
    ) -> None:
        self.weights, self.quanta = weights, quanta
        self.arrived, self.used = Barriers(owners), Barriers([ranks])
        self.is_read_early = False
        self._trainable = range(len(owners) - 1)  # buckets
        self._label = Counters(3)

    def label(self, step: int, rounds: int = 0) -> None:
        """Say that it has what `step` reads, once so many all-gathers have arrived."""
        self._label.set(self._ROUNDS, rounds)
        self._label.set(self._STEP, step)

    def touch(self, rounds: int) -> None:
        """Say that another host's rows of that all-gather are about to enter it.

        Hosts learn one by one that an update is due, so those may come before its `label`.
        """
        if not self.is_read_early:
            self._label.set(self._TOUCHED, rounds)

    @property
    def rounds(self) -> int:
        """How many all-gathers have begun to write it."""
        return self._label.get(self._ROUNDS)

    def has_all_of(self, rounds: int) -> bool:
        return all(self.arrived.has_opened(bucket, rounds) for bucket in self._trainable)

    @property
    def whole_for(self) -> int:
        """The step whose weights have all arrived, or 0. It is a hint, and proves nothing."""
        is_whole = self._label.get(self._TOUCHED) <= self.rounds and self.has_all_of(self.rounds)
        return self._label.get(self._STEP) if is_whole else 0

    def reject(self, what: str) -> Diverged:
        """Keep later generations from reading it early, and return the error that ends this one."""
        self.label(0)
        return Diverged(
            f"This host began a step with a kept copy of {what} that is not the checkpoint's. "
            "Nothing of that step was committed. If this happens again, test that host's memory."
        )


def check_rounding(rounded: Array, source: Array, who: str, name: str) -> None:
    """No spot check draws a call that is in no step, so NumPy redoes a sample of it."""
    sample = slice(None, None, source.size // ROUNDINGS_CHECKED | 1)  # odd, to meet every lane
    written = widened(rounded.flat[sample])
    if not np.array_equal(written, widened(to_bf16(source.flat[sample])), equal_nan=True):
        raise WrongAnswer(
            f"{who} rounded its weights of {name} wrongly as it made their working copy. No "
            "committed step used that copy. Test that host's processor, then resume."
        )


def bytes_of_quanta(spec: Spec, held: Parameters) -> int:
    """For all copies together."""
    return 4 * (1 + spec.train.delay) * sum(info.shape[0] for info in _with_quanta(spec, held))


def bytes_of_copies(held: Parameters, delay: int) -> int:
    """Frozen weights are held once."""
    return copy_bytes(held) + delay * copy_bytes(_trainable(held))


def working_copies(
    spec: Spec, held: Parameters, memory: Array, owners: list[int], ranks: int
) -> list[WorkingCopy]:
    """The shared `memory` has room for the weights, and then the quanta.

    So many `owners` send the host each bucket.
    """
    weights = [lay_out(held, memory)]
    if spec.train.delay:
        weights.append(weights[0] | lay_out(_trainable(held), memory[copy_bytes(held) :]))
    rest = memory[bytes_of_copies(held, spec.train.delay) :].view(np.float32)
    copies = []
    for each in weights:
        quanta = {}
        for info in _with_quanta(spec, held):
            quanta[info.name], rest = np.split(rest, [info.shape[0]])
        copies.append(WorkingCopy(each, quanta, owners, ranks))
    return copies


def _with_quanta(spec: Spec, held: Parameters) -> Parameters:
    return _trainable(held) if spec.graph.integer_sums else ()


def _trainable(parameters: Parameters) -> Parameters:
    return [info for info in parameters if info.trainable]
