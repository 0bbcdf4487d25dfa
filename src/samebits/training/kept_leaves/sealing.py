"""Turns what a host's dead ranks left in their accumulators into sums that any layout can use.

With a delay, the next step may have written over some of a step's sums. Those are in the ranks'
outboxes, as they were sent.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, compress
from typing import NamedTuple

import numpy as np

from samebits.arithmetic import _native, kernels
from samebits.arithmetic.kernels import Array
from samebits.graph.blocks import blocks_of
from samebits.graph.nodes import ParameterInfo
from samebits.layout.layout import Layout
from samebits.optim import quanta
from samebits.spec import Spec
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.sums import most_code_bytes
from samebits.system import machine
from samebits.system.tape import Tape
from samebits.training.host_memory import HostMemory
from samebits.training.kept_leaves import offers
from samebits.training.kept_leaves.ledger import NOT_OPENED, StepNotes
from samebits.training.kept_leaves.sealed import SealedSums
from samebits.zero.integer import parcels
from samebits.zero.integer.coding import AT_ONCE


class _Replica(NamedTuple):
    """One TP group's part in a step. Sets of uses have a bit for each."""

    ranks: range
    terms: dict[int, int]  # the uses that it added, by leaf
    lost: int  # the uses whose sums its accumulator no longer has
    passed: dict[int, offers.LeafResult | None]
    inputs: dict[int, tuple[int, ...]]


class _Run(NamedTuple):
    """The values of a parcel, as each replica has them."""

    label: parcels.Label
    addends: list[Array]


class Sealer:
    """`notes` has each rank's ledger."""

    def __init__(
        self, spec: Spec, layout: Layout, memory: HostMemory, notes: dict[int, dict[int, StepNotes]]
    ) -> None:
        self._graph, self._layout, self._memory, self._notes = spec.graph, layout, memory, notes
        self._numbers = {info.name: at for at, info in enumerate(spec.graph.parameters)}
        self._uses = defaultdict[str, int](int)
        for use in memory.stage.segment.uses:
            self._uses[spec.graph.uses[use].parameter] |= 1 << use

    def seal(self, step: int, generation: int, most_bytes: int) -> SealedSums | None:
        """The host's sums of `step`, or None if none are safe to keep or there is no room."""
        memory, layout, stage = self._memory, self._layout, self._memory.stage
        opened = [steps[step] for steps in self._notes.values() if step in steps]
        is_forgotten = any(step not in x and max(x, default=0) > step for x in self._notes.values())
        if is_forgotten or any(notes.is_overwritten for notes in opened):
            return None
        flags = self._flags(step)
        if any(each & quanta.NOT_FINITE for each in flags.values()):
            return None
        replicas = [self._replica(x, step) for x in layout.ranks_on(memory.host)[:: layout.tp]]
        passed = {leaf: result for each in replicas for leaf, result in each.passed.items()}
        outboxes = self._outboxes(step)
        terms, sent, runs = self._find_sums(step, replicas, chain(*outboxes.values()))
        inputs = {x: hashes for each in replicas for x, hashes in each.inputs.items() if x in terms}
        if not (terms or passed) or any(len(hashes) < layout.tp for hashes in inputs.values()):
            return None
        if (room := most_bytes - sum(map(len, sent))) < 0:
            return None
        kernels.configure(layout.isa)  # whose encoder the spot checks know
        tapes = _code(runs, room)
        coded = [parcel for tape in tapes for parcel in tape.records() or ()]
        if len(coded) < len(runs):
            return None
        blocks, copy = blocks_of(self._graph), memory.copies[memory.turn_of(step)]
        weights = sum(offers.weights_hash(copy, blocks[info.name]) for info in stage.held)
        offer = offers.Offer(
            source=(generation, memory.host),
            step=step,
            built_on=opened[0].built_on,
            stage=stage.number,
            stages=len(layout.pipeline),
            read=tuple(self._numbers[info.name] for info in stage.held),
            weights=weights % offers.HASHES,
            summed=tuple({parcels.label_of(each).parameter for each in (*sent, *coded)}),
            terms={leaf: offers.to_bytes(uses) for leaf, uses in terms.items()},
            passed=passed,
            inputs=inputs,
            saturated=quanta.flagged(flags, quanta.SATURATED),
            term_peaks=quanta.term_peaks(flags),
            seconds=max(notes.seconds for notes in opened),
        )
        return SealedSums(offer, [*sent, *coded], [*tapes, *outboxes])

    def _find_sums(
        self, step: int, replicas: list[_Replica], held: Iterable[memoryview]
    ) -> tuple[dict[int, int], list[memoryview], list[_Run]]:
        """The terms that the host still has, the parcels that were sent, and the runs to code."""
        terms, in_outboxes = defaultdict[int, int](int), defaultdict(list)
        for parcel in held:
            in_outboxes[parcels.label_of(parcel).parameter].append(parcel)
        sent: list[memoryview] = []
        runs: list[_Run] = []
        for info in self._memory.stage.summed:
            uses, found = self._uses[info.name], in_outboxes[self._numbers[info.name]]
            adders = [x for x in replicas if any(added & uses for added in x.terms.values())]
            if sum(parcels.label_of(each).size for each in found) == math.prod(info.shape):
                sent += found
            elif adders := [each for each in adders if not each.lost & uses]:
                runs += self._runs(step, info, adders)
            for replica in adders:
                for leaf, added in replica.terms.items():
                    terms[leaf] |= added & uses
        return {leaf: uses for leaf, uses in terms.items() if uses}, sent, runs

    def _replica(self, first: int, step: int) -> _Replica:
        ranks = self._layout.group_of(first)
        notes = {rank: self._notes[rank].get(step, NOT_OPENED) for rank in ranks}
        terms, inputs = defaultdict[int, int](int), defaultdict[int, tuple[int, ...]](tuple)
        lost = 0 if self._memory.integers.progress.is_between_terms(first) else ~0
        for rank in ranks:
            for began in notes[rank].began:
                reached = self._uses_reached(rank, began.position)
                terms[began.leaf] |= reached & ~offers.from_bytes(began.kept)
                if began.inputs is not None:
                    inputs[began.leaf] += (began.inputs,)
            for began in self._notes[rank].get(step + 1, NOT_OPENED).began:
                lost |= self._uses_reached(rank, began.position)
        passed = {
            leaf: result
            for leaf, result in notes[first].passed.items()
            if all(leaf in each.passed for each in notes.values())
        }
        return _Replica(ranks, terms, lost, passed, inputs)

    def _uses_reached(self, rank: int, position: int) -> int:
        """By the backward pass that began after so many of a rank's terms."""
        uses = self._memory.stage.segment.uses
        count = min(self._memory.integers.progress.done(rank) - position, len(uses))
        return ((1 << count) - 1) << uses.start

    def _flags(self, step: int) -> dict[str, int]:
        flags = defaultdict[str, int](int)
        for rank, steps in self._notes.items():
            if (noted := steps.get(step, NOT_OPENED).flags) is None:
                noted = self._memory.integers.sums[rank].raised_flags()
            for name, each in noted.items():
                flags[name] = quanta.merged([flags[name], each])
        return flags

    def _outboxes(self, step: int) -> dict[Tape, list[memoryview]]:
        """The outboxes that have intact parcels of `step`, each with those parcels."""
        found = {}
        for outbox in self._memory.integers.outboxes.values():
            held = outbox.records()
            if held and parcels.is_intact(held[0]) and parcels.label_of(held[0]).step == step:
                found[outbox] = list(compress(held, in_threads(parcels.is_intact, held)))
        return found

    def _runs(self, step: int, info: ParameterInfo, replicas: list[_Replica]) -> list[_Run]:
        runs, sums = [], self._memory.integers.sums
        for tp_rank in range(self._layout.tp if info.split else 1):
            slices = [sums[each.ranks[tp_rank]].of[info.name].reshape(-1) for each in replicas]
            for start in range(0, len(slices[0]), AT_ONCE):
                addends = [each[start : start + AT_ONCE] for each in slices]
                place = tp_rank * len(slices[0]) + start
                label = parcels.Label(step, self._numbers[info.name], place, len(addends[0]))
                runs.append(_Run(label, addends))
        return runs


def _code(runs: list[_Run], room: int) -> list[Tape]:
    """On all of the host's cores, which have nothing else to do."""
    cores = min(machine.core_count(), len(runs))
    return in_threads(lambda at: _code_share(runs[at::cores], room // cores), range(cores), cores)


def _code_share(runs: list[_Run], most_bytes: int) -> Tape:
    tape = Tape(min(sum(most_code_bytes(run.label.size) for run in runs), most_bytes))
    room, scratch = np.empty(most_code_bytes(AT_ONCE), np.uint8), np.empty(AT_ONCE, np.int32)
    for label, (values, *others) in runs:
        for more in others:
            values = np.add(values, more, out=scratch[: label.size])
        tape.append(*parcels.pack(label, room[: _native.encode_integers(values, room)].data))
    return tape
