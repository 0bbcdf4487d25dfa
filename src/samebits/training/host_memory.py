"""All that the ranks of one host share: ZeRO's memory, and room for the other collectives."""

import numpy as np

from samebits.graph.graph import Graph
from samebits.layout.assignment import BatchAssignment
from samebits.layout.layout import Layout
from samebits.results import metrics
from samebits.runtime.program import PassBytes, activation_bytes
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.training.kept_memory import KeptMemory
from samebits.zero.integer.memory import IntegerMemory, accumulator_bytes
from samebits.zero.memory import ZeroMemory
from samebits.zero.snapshot import upload_slots
from samebits.zero.summed_gradients import SummedGradients
from samebits.zero.tree.memory import TreeMemory
from samebits.zero.whole_matrices import MatrixMemory
from samebits.zero.working_copy import bytes_of_copies

# Room for a rank's totals: a partial digest, its losses, times for each host, and an assignment.
TOTALS_BYTES = 8192
TOTALS_BYTES_A_HOST = 48
TOTALS_BYTES_A_REPLICA = 512
TOTALS_BYTES_A_NAME = 128  # and the name's own
TOTALS_BYTES_A_LEAF = 32  # for integer sums, whose losses come one by one


class RememberedSpeeds:
    """This host's speed and its link's. Whoever forks ranks keeps them between generations."""

    def __init__(self) -> None:
        self.values = shared.array(2, np.float64)  # a leaf's seconds for one rank, and a byte's


class HostMemory(ZeroMemory):
    """Made once for each host, before its ranks are forked. Pages cost nothing until touched."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        host: int,
        speeds: RememberedSpeeds | None = None,
        kept: KeptMemory | None = None,
    ) -> None:
        graph, ranks = spec.graph, layout.ranks_on(host)
        rows = min(layout.micro_batch, graph.leaves) * graph.leaf_rows
        firsts = layout.local_groups_on(host)[:: layout.tp] if layout.tp > 1 else ()
        sizes = activation_bytes(
            graph, rows, layout.tp, layout.recompute, layout.groups_fit_on(host)
        )
        self._graph = graph
        self.even_assignment = BatchAssignment.even(layout, graph.leaves)
        kept = kept or KeptMemory()
        self.speeds = (speeds or RememberedSpeeds()).values
        self.board = shared.WorkBoard(len(ranks))
        with self.board.recording():
            nbytes = bytes_of_copies(graph, spec.train.delay)
            weights = kept.weights(nbytes, whole=len(ranks) >= layout.tp)
            super().__init__(spec, layout, host, weights)
            if graph.integer_sums:
                spaces = kept.accumulators(len(ranks), accumulator_bytes(graph, layout.tp))
                buckets = len(self.buckets.buckets)
                self.integers = IntegerMemory(graph, layout, host, buckets, spaces)
            else:
                self.tree = TreeMemory(spec, layout, host, self.buckets)
            # The room doesn't depend on the number of hosts, so that a resize can keep it.
            least = min((self._rows_at_once(graph, rank // layout.tp) for rank in ranks), default=0)
            least = rows if graph.integer_sums else least  # since any replica may claim a leaf
            needed = PassBytes(*(size * least // rows for size in sizes))
            kept.prepare(len(ranks), len(firsts), sizes, needed)
            regions = zip(firsts, kept.regions, strict=True)
            self.groups = {first: GroupMemory(layout.tp, x) for first, x in regions}
            self.arenas = dict(zip(ranks, kept.arenas, strict=True))
            self.matrices = MatrixMemory(spec, layout, self)
        self.spec_hash = spec.hash

        room = TOTALS_BYTES + TOTALS_BYTES_A_HOST * len(layout.ranks)
        room += 0 if layout.stack_levels is None else TOTALS_BYTES_A_REPLICA * layout.replicas
        names = metrics.names(graph)
        if graph.integer_sums:  # Each parameter has a peak, and may have saturated.
            names += [use.parameter for use in graph.uses] * 2
            room += TOTALS_BYTES_A_LEAF * graph.leaves
        room += sum(TOTALS_BYTES_A_NAME + len(name.encode()) for name in names)
        self.totals = shared.array((len(ranks) + 1, room), np.uint8)
        self.totals_in = Barriers([len(ranks)])
        self.result_out = Barriers([1])
        self.upload_slots = upload_slots(len(layout.ranks))

    def summed_gradients(self, rank: int) -> SummedGradients:
        """Room for what `rank` owns of the batch's gradient. For that rank to ask."""
        pieces = self.partition.owned_by(rank)
        if self._graph.integer_sums:
            return SummedGradients(self._graph, pieces)
        return self.tree.summed_gradients(rank, pieces)

    def _rows_at_once(self, graph: Graph, replica: int) -> int:
        sizes = (each.leaves.size for each in self.even_assignment.micro_batches(replica))
        return max(sizes, default=0) * graph.leaf_rows
