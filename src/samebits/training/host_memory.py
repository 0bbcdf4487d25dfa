"""All that the ranks of one host share: ZeRO's memory, and room for the other collectives."""

from functools import partial

from samebits.layout.assignment import BatchAssignment
from samebits.layout.layout import Layout
from samebits.runtime.program import PassBytes, activation_bytes
from samebits.spec import Spec
from samebits.store.checkpoints.snapshot import upload_slots
from samebits.system import shared
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.training.kept_memory import KeptMemory
from samebits.training.totals import TotalsMemory
from samebits.zero.integer.memory import IntegerMemory, accumulator_bytes
from samebits.zero.memory import ZeroMemory
from samebits.zero.summed_gradients import SummedGradients
from samebits.zero.tree.memory import TreeMemory
from samebits.zero.whole_matrices import MatrixMemory


class HostMemory(ZeroMemory):
    """Made once for each host, before its ranks are forked. Pages cost nothing until touched."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        host: int,
        kept: KeptMemory | None = None,
        keeps_state: bool = False,
        saves_sums: bool = True,
    ) -> None:
        graph, ranks = spec.graph, layout.ranks_on(host)
        self._graph = graph
        self.even_assignment = BatchAssignment.even(layout, graph.leaves)
        kept = kept or KeptMemory()
        self.speeds = kept.speeds
        self.board = shared.WorkBoard(len(ranks))
        with self.board.recording():
            weights = partial(kept.weights, whole=len(ranks) >= layout.tp, in_a_file=bool(spec.fed))
            super().__init__(spec, layout, host, weights)
            self.has_kept_weights = kept.take_over_copies(self.copies)
            if graph.integer_sums:
                nbytes = accumulator_bytes(graph, self.stage.summed, layout.tp)
                spaces = kept.accumulators(len(ranks), nbytes)
                buckets = len(self.buckets.buckets)
                self.integers = IntegerMemory(self.stage, layout, host, buckets, spaces)
            else:
                self.tree = TreeMemory(spec, layout, host, self.buckets)
            self._place_activations(layout, kept)
            self.matrices = MatrixMemory(spec, layout, self, kept.directions)
        self.weights_file = kept.weights_region.file if kept.weights_region else -1  # for a feeder
        self.state = None
        if keeps_state:
            self.state = kept.new_state(spec, self, ranks, may_run=self.has_kept_weights)
        self.left = kept.left
        self.spec_hash = spec.hash
        self.totals = TotalsMemory(graph, layout, host)
        self.upload_slots = upload_slots(len(layout.ranks), keeps_state and saves_sums)

    def summed_gradients(self, rank: int) -> SummedGradients:
        """Room for what `rank` owns of the batch's gradient. For that rank to ask."""
        pieces = self.partition.owned_by(rank)
        if self._graph.integer_sums:
            return SummedGradients(self._graph, pieces)
        return self.tree.summed_gradients(rank, pieces)

    def _place_activations(self, layout: Layout, kept: KeptMemory) -> None:
        """The room doesn't depend on the number of hosts, so that a resize can keep it."""
        graph, host, ranks = self._graph, self.host, layout.ranks_on(self.host)
        rows = min(layout.micro_batch, graph.leaves) * graph.leaf_rows
        stage, shares = self.stage, layout.groups_fit_on(host)
        room = activation_bytes(
            graph, rows, layout.tp, stage.recompute, shares, stage.segment, stage.slots
        )
        if graph.integer_sums:  # any replica may claim a leaf
            least = rows
        else:
            least = min((self._rows_at_once(rank // layout.tp) for rank in ranks), default=0)
        needed = PassBytes(*(size * least // rows for size in room))
        firsts = layout.local_groups_on(host)[:: layout.tp] if layout.tp > 1 else ()
        kept.prepare(len(ranks), len(firsts), room, needed)
        regions = zip(firsts, kept.regions, strict=True)
        self.groups = {first: GroupMemory(layout.tp, region) for first, region in regions}
        self.arenas = dict(zip(ranks, kept.arenas, strict=True))

    def _rows_at_once(self, replica: int) -> int:
        sizes = (each.leaves.size for each in self.even_assignment.micro_batches(replica))
        return max(sizes, default=0) * self._graph.leaf_rows
