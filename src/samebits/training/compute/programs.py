"""One rank's programs, each made when it is first needed, and all in one arena."""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.calls.builder import UNCUT, Crossing
from samebits.calls.group import Alone
from samebits.data import Dataset
from samebits.graph.graph import Graph
from samebits.graph.padding import skippable
from samebits.graph.shortening import Extent
from samebits.layout.stages import Stage
from samebits.results import held_out, metrics, worst_rows
from samebits.runtime.padding import MOST_SHORTENED, Extents, shortest_covering
from samebits.runtime.passes.scheduling import Slot
from samebits.runtime.passes.spool_attention import ResultSpool
from samebits.runtime.program import Program, private_arena
from samebits.runtime.scoring import Scorer
from samebits.runtime.weights import ReadCounts
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.stopwatch import Stopwatch
from samebits.tensor_parallel.shared_memory import SharedGroup
from samebits.tensor_parallel.tcp import MeshGroup
from samebits.training.compute.weight_limit import WeightLimit

# With more threads for each core, one of them nearly always has work, and a thief only delays it.
_MOST_STEALING_LOAD = 2


def should_steal(ranks: int, load: float) -> bool:
    """Whether a host's ranks help each other while they wait, with `load` threads a core."""
    return load <= _MOST_STEALING_LOAD and ranks > 1


class PassResult(NamedTuple):
    """Of the pipeline stages, only the last has more than `leaves`."""

    leaves: Span
    loss: np.float32 | None = None  # summed
    targets: int = 0
    sums: Sequence[tuple[str, metrics.Total]] = ()
    worst: worst_rows.Worst = ()


class Programs:
    """`copies` are the working copies. Only a rank that `steals` works in the `shared_arena`."""

    def __init__(
        self,
        spec: Spec,
        stage: Stage,
        group: Alone | SharedGroup | MeshGroup,
        copies: Sequence[Mapping[str, Array]],
        shared_arena: Array,
        steals: bool,
        clock: Stopwatch,
        spool: ResultSpool | None = None,
        most_shortened: int = MOST_SHORTENED,
        reads: ReadCounts | None = None,
    ) -> None:
        self._most_shortened, self._reads = most_shortened, reads
        self._spec, self._stage, self._group, self._copies = spec, stage, group, copies
        self._steals, self._clock, self._spool = steals, clock, spool
        self.arena = shared_arena if steals else private_arena(len(shared_arena))
        self.made: dict[tuple[int, int, int, Extent | None], Program] = {}
        self._scorers: dict[tuple[int, int, Extent | None], Scorer] = {}
        self.share_computed: dict[Program, float] = {}  # of the products of whole rows
        # A pipeline stage can't check the other stages' weights, so it computes all padding.
        is_whole = stage.number == 0 and stage.segment.is_last
        found = skippable(spec.graph) if is_whole else None
        self._extents = Extents(spec.graph, found) if found else None
        self._weight_limit = WeightLimit(spec.graph, group)

    def get(self, copy: int, leaves: int, slot: int = 0, extent: Extent | None = None) -> Program:
        """For passes of so many leaves, on that working copy."""
        if extent and sum(bool(key[-1]) for key in self.made) >= self._most_shortened:
            alike = (key[-1] for key in self.made if key[:-1] == (copy, leaves, slot))
            extent = shortest_covering(extent, alike)
        if (key := (copy, leaves, slot, extent)) not in self.made:
            self.made[key] = self._make(*key)
        return self.made[key]

    def suiting(
        self,
        batch: Mapping[str, Array],
        step: int,
        copy: int,
        leaves: int,
        slot: int = 0,
        wait: Callable[[str], None] = lambda parameter: None,
    ) -> Program:
        """The shortest for these rows. `wait` returns once a parameter is in the working copy."""
        extent = self.extent_of(batch, leaves * self._spec.graph.leaf_rows)
        if extent and self._extents:
            limit = self._extents.weight_limit
            if not self._weight_limit.holds(limit, step, self._copies[copy], wait):
                extent = None
        return self.get(copy, leaves, slot, extent)

    def extent_of(self, batch: Mapping[str, Array], rows: int) -> Extent | None:
        return self._extents.of(batch, rows) if self._extents else None

    def graph_for(self, extent: Extent | None) -> Graph:
        return self._extents.graph(extent) if self._extents and extent else self._spec.graph

    def result_of(self, program: Program, leaves: Span) -> PassResult:
        """Of the pass that has just ended."""
        if not self._stage.segment.is_last:
            return PassResult(leaves)
        worst = worst_rows.of_pass(leaves.lo * self._spec.graph.leaf_rows, *program.by_row())
        return PassResult(leaves, *program.loss(), metrics.of_pass(program.metrics()), worst)

    def score(
        self,
        dataset: Dataset,
        rows: Span,
        copy: int,
        wait: Callable[[str], None] | None = None,
        crossing: Crossing = UNCUT,
    ) -> list[metrics.Total]:
        """The totals of some held-out rows, for `held_out.names`."""
        batch, size = held_out.whole_leaves(dataset, rows, self._spec.graph.leaf_rows)
        # With no gradients, nothing reads the padding even if it isn't finite.
        scorer = self._scorer(copy, size, self.extent_of(batch, size))
        if self._reads and not wait:
            wait = self._reads.note
        return held_out.totals(scorer.run(batch, wait, crossing), rows)

    def _scorer(self, copy: int, rows: int, extent: Extent | None) -> Scorer:
        if extent and 2 * sum(bool(key[-1]) for key in self._scorers) >= self._most_shortened:
            alike = (key[-1] for key in self._scorers if key[:-1] == (copy, rows))
            extent = shortest_covering(extent, alike)
        if (key := (copy, rows, extent)) not in self._scorers:
            self._scorers[key] = Scorer(
                self.graph_for(extent),
                rows,
                self._group,
                self._copies[copy],
                self.arena,
                metrics=True,
                segment=None if extent else self._stage.segment,
            )
        return self._scorers[key]

    def _make(self, copy: int, leaves: int, slot: int, extent: Extent | None) -> Program:
        spec, stage = self._spec, self._stage
        with self._clock.paused("lower"):
            graph = self.graph_for(extent)
            program = Program(
                graph,
                leaves * spec.graph.leaf_rows,
                self._group,
                self._copies[copy],
                spec.train.seed,
                stage.recompute,
                arena=self.arena,
                segment=None if extent else stage.segment,
                slot=Slot(slot, stage.slots),
                spool=self._spool,
                reads=self._reads,
            )
        # A model may have no products.
        self.share_computed[program] = (graph.flops + 1) / (spec.graph.flops + 1)
        if self._steals:
            with self._clock.paused("first touch"):
                shared.will_use(self.arena[: program.arena_bytes])
        return program
