"""A rank's lanes: the memory, barriers and programs of the passes that it has open at once."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.graph.nodes import padded_size
from samebits.layout.assignment import MicroBatch
from samebits.layout.layout import Layout
from samebits.runtime.program import Arena, Loan
from samebits.runtime.stage import StageProgram
from samebits.spec import Spec
from samebits.system import shared
from samebits.tensor_parallel.group import Alone, Group
from samebits.tensor_parallel.shared_memory import SharedGroup
from samebits.tensor_parallel.tcp import MeshGroup
from samebits.training.host_memory import HostMemory
from samebits.transport.mesh import Mesh

_PAGE = 4096


class Lanes:
    """Lanes lie end to end in the rank's arena, and in its group's memory. Lane 0 comes first.

    If the rank `steals`, its arena is one that the host's other ranks can see.
    """

    def __init__(
        self, spec: Spec, layout: Layout, memory: HostMemory, mesh: Mesh, steals: bool
    ) -> None:
        self._spec, self._layout, self._memory = spec, layout, memory
        self._rank, self._steals, self._span = mesh.rank, steals, mesh.timeline.span
        ranks = layout.group_of(mesh.rank)
        self._shared = memory.groups.get(ranks[0])
        self._groups: Sequence[Group]
        if self._shared:
            self._groups = [
                SharedGroup(self._shared, mesh.rank % layout.tp, mesh.spin, mesh.timeline, lane)
                for lane in range(self._shared.lanes)
            ]
        else:
            self._groups = [Alone() if layout.tp == 1 else MeshGroup(mesh, ranks)] * memory.lanes
        self.group = self._groups[0]
        self._programs: dict[tuple[object, ...], StageProgram] = {}
        self._used = 0, 0

    @cached_property
    def arena(self) -> Arena:
        if self._steals:
            return Arena(self._memory.arenas[self._rank])
        return Arena.private(len(self._memory.arenas[self._rank]))

    def programs(
        self, lanes: Sequence[Sequence[MicroBatch]], loan_to: Callable[[MicroBatch], Loan | None]
    ) -> list[list[StageProgram]]:
        """One for each micro-batch of each lane. They replace all that were given before."""
        known, self._programs = self._programs, {}
        found: list[list[StageProgram]] = []
        own = common = 0  # where the next lane starts
        for lane, micro_batches in enumerate(lanes):
            found.append(programs := [])
            for each in micro_batches:
                shape = each.stage.segments, each.leaves.size
                arena = Arena(self.arena.memory[own:], loan_to(each))
                if (key := (*shape, lane, own, common, arena.loan is None)) not in known:
                    known[key] = self._program(*shape, self._groups[lane], arena, common)
                programs.append(self._programs.setdefault(key, known[key]))
            own += _whole_pages(max((each.bound.arena_bytes for each in programs), default=0))
            common += _whole_pages(max((each.bound.shared_bytes for each in programs), default=0))
        with self._span("first touch"):
            self._keep(own, common)
        return found

    def _program(
        self, segments: Span, leaves: int, group: Group, arena: Arena, common: int
    ) -> StageProgram:
        graph = self._spec.graph
        if isinstance(group, SharedGroup):
            group.offset = common
        with self._span("lower"):
            return StageProgram(
                graph,
                self._memory.buckets.cuts[segments.lo : segments.hi + 1],
                leaves * graph.leaf_rows,
                group,
                self._memory.weights,
                self._spec.train.seed,
                self._layout.recompute,
                arena,
            )

    def _keep(self, own: int, common: int) -> None:
        """What earlier lanes took beyond this goes back, since gradients may need it now."""
        (own_before, common_before), self._used = self._used, (own, common)
        if self._steals:
            shared.will_use(self.arena.memory[:own])
        shared.release(self.arena.memory[own:own_before])
        if self._shared and not self.group.index and common < common_before:
            shared.release(self._shared.activations.array(common_before)[common:])

    def agree(self, choose: Callable[[], int]) -> int:
        """What `choose` returns on the group's first rank. No other rank calls it."""
        group = self._groups[-1]
        choice = 0 if group.index else choose()
        if isinstance(group, SharedGroup):
            return group.broadcast(choice)
        if isinstance(group, MeshGroup):
            choices = np.empty((group.size, 1), np.int32)
            group.all_gather("the next lane", np.array([choice], np.int32), choices)
            return int(choices[0, 0])
        return choice


def _whole_pages(nbytes: int) -> int:
    return padded_size(nbytes, _PAGE)
