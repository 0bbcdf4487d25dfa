"""A shard's total for one try of a step. It names its terms, so that none is counted twice."""

import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import groupby

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Diverged
from samebits.fleet import coding, hashes, weight_coding
from samebits.fleet.host.memory import Memory, Sums
from samebits.fleet.host.state import State
from samebits.fleet.host.update import Gradient
from samebits.fleet.host.wrong_sums import WrongSums, is_sound
from samebits.fleet.messages import Serial, Summed, TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim import clipping, noise, quanta
from samebits.optim.state_shards import StateShard
from samebits.results import metrics
from samebits.spec import Spec
from samebits.zero.integer import operations


class ChangedFrame(Diverged):
    """A payload hasn't its frame's checksum. The total is as it was."""


class Total:
    """Any thread may use it. `leaves` has a bit for each leaf of which it has every term.

    One that `tests_frames` decodes each by itself first, so that no sender can be the cause if it
    fails its check.
    """

    def __init__(
        self, spec: Spec, shard: StateShard, id: TryId, memory: Memory, tests_frames: bool = False
    ) -> None:
        self._spec, self.shard, self.id = spec, shard, id
        self._count = spec.leaves(id.step)
        self._memory, self._tests_frames = memory, tests_frames
        self.leaves = 0
        self._terms: set[Term] = set()
        self._uses = Counter[int]()  # by leaf
        self._flags = self._sum = 0
        self._lock = threading.Lock()
        self._error: Diverged | None = None

    @cached_property
    def sums(self) -> Sums:
        """Made under the lock at the first use."""
        return self._memory.sums(self.shard.shape)

    def rows(self, rows: slice) -> Array:
        try:
            return self.sums[rows]
        except ValueError:
            raise self._changed() from None

    @property
    def is_whole(self) -> bool:
        return self.leaves.bit_count() == self._count

    @property
    def terms(self) -> frozenset[Term]:
        """It takes no lock, so a frame that is being added may or may not count."""
        return frozenset(self._terms.copy())

    def lacking(self, terms: Iterable[Term]) -> tuple[Term, ...]:
        return tuple(term for term in terms if term not in self._terms)

    def add(self, frame: Frame, payload: coding.Payload, sender: str) -> None:
        """Adds all of the frame, or none if the total has any of its terms.

        After an error in between, the total is of no more use.
        """
        if coding.checksum(payload) != frame.checksum:
            raise ChangedFrame(str(self._misfit(sender, "it has changed since it was made")))
        if problem := self._problem_with(frame):
            raise self._misfit(sender, problem)
        if self._tests_frames and not is_sound(frame, payload, self.shard):
            if is_sound(frame, payload, self.shard):
                raise self._changed()
            self._tests_frames = False  # Its sender may be the wrong one.
        with self._lock:
            if self._error:
                raise self._error
            if not self._terms.isdisjoint(frame.terms):
                return
            try:
                coding.add(self.sums, self.shard.rows.start, frame.parts, payload)
            except ValueError as error:
                self._error = self._misfit(sender, str(error))
                raise self._error from None
            self._flags = quanta.merged([self._flags, frame.flags])
            self._sum = (self._sum + sum(part.sum for part in frame.parts)) % 2**32
            self._terms.update(frame.terms)
            for leaf, _ in frame.terms:
                self._uses[leaf] += 1
                if self._uses[leaf] == len(self.shard.uses):
                    self.leaves |= 1 << leaf

    def check(self) -> None:
        """Call it after a use, so that whatever had changed by then is found."""
        first, runs = self.shard.rows.start, weight_coding.runs(self.shard.shape)
        found = (hashes.of_sums(self.rows(run), first + run.start) for run in runs)
        if self._error or sum(found) % 2**32 != self._sum:
            raise self._error or self._changed()

    def as_frame(self) -> tuple[Frame, bytes]:
        """For an heir."""
        with self._lock:
            first, runs = self.shard.rows.start, weight_coding.runs(self.shard.shape)
            coded = [coding.encode(self.rows(run), first + run.start) for run in runs]
            parts, code = tuple(part for part, _ in coded), b"".join(code for _, code in coded)
            checksum, terms = coding.checksum(code), tuple(self._terms)
            self.check()
            return Frame(self.id, self.shard.number, terms, self._flags, parts, checksum), code

    def gradient(self, sizes: Array) -> Gradient:
        """What the sums stand for, with these quanta."""

        def of_rows(rows: slice) -> Array:
            sums = self.rows(rows)
            operations.scale(values := np.empty(sums.shape, np.float32), sums, sizes[rows])
            return values

        return of_rows

    def summed(self, state: State, sizes: Array, with_norms: bool) -> Summed:
        """What the whole total adds to the step's decision and metrics. It names no tenure."""
        name, gradient = self.shard.info.name, self.gradient(sizes)
        is_bias = name in self._spec.graph.router_biases  # which has counts in place of a gradient
        squares: list[int | None] = []
        peak, named = 0.0, list[tuple[str, metrics.Total]]()
        noises, terms = [], self._count * len(self.shard.uses)
        for rows, blocks in _equal_blocks(state):
            values = gradient(rows)
            noises.append(noise.of_rows(values, sizes[rows], terms))
            peak = max(peak, quanta.peak(values))
            squares.append(0 if is_bias else clipping.squares_of_blocks(values, blocks))
            if with_norms and not is_bias:
                pairs = (np.split(each, blocks) for each in (values, state.arrays[0][rows]))
                for pair in zip(*pairs, strict=True):
                    named += metrics.of_block(name, *pair)
        if is_bias:
            named.append(metrics.of_loads(name, gradient(slice(None))))
        elif self._flags & quanta.NOT_FINITE:  # Integer sums are finite even then.
            squares, peak = [None], np.inf
            named += [(f"grad_norm/{metrics.layer_of(name)}", metrics.Total(None))] * with_norms
        sums = metrics.add_by_name(named)
        return Summed(
            self.shard.number,
            Serial(),
            self.id,
            _decimal(clipping.add_squares(squares)),
            peak,
            float(sizes.max()),
            self._flags,
            {key: (_decimal(each.units), each.targets) for key, each in sums.items()},
            noise.add(noises),
        )

    def _problem_with(self, frame: Frame) -> str | None:
        if len(set(frame.terms)) < len(frame.terms):
            return "it names a term twice"
        for leaf, use in frame.terms:
            if not (0 <= leaf < self._count and use in self.shard.uses):
                return f"the step has no term for leaf {leaf} and use {use}"
        return None

    def _changed(self) -> Diverged:
        error = WrongSums(
            f"This host's sums of {self.shard.info.name} in step {self.id.step} are not those of "
            "the frames that it was sent. Nothing of that step was committed. If this happens "
            "again, test that host's memory and processor."
        )
        error.adds_wrongly = self._tests_frames
        return error

    def _misfit(self, sender: str, problem: str) -> Diverged:
        return Diverged(
            f"A frame of {self.shard.info.name} in step {self.id.step} from {sender} can't be "
            f"added: {problem}. Nothing of that step was committed. If this happens again, test "
            "the memory of that host and of this one."
        )


def _equal_blocks(state: State) -> Iterator[tuple[slice, int]]:
    """The rows of each run of equal blocks within a stretch, and how many it has."""
    for stretch in state.stretches:
        for _, run in groupby(stretch, lambda block: block.stop - block.start):
            blocks = list(run)
            yield state.shard.within(blocks[0].start, blocks[-1].stop), len(blocks)


def _decimal(exact: int | None) -> str | None:
    return None if exact is None else str(exact)
