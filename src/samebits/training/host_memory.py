"""All that the ranks of one host share: ZeRO's memory, and room for the other collectives."""

import numpy as np

from samebits.graph.graph import Graph
from samebits.layout.layout import Layout
from samebits.layout.stages import MOST_LANES
from samebits.runtime.program import PassBytes, activation_bytes
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec
from samebits.state import metrics
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.training.kept_memory import KeptMemory
from samebits.zero.memory import ZeroMemory
from samebits.zero.snapshot import upload_slots
from samebits.zero.whole_matrices import MatrixMemory

# Room for a rank's totals: a partial digest, its subtrees' losses, times for each host, and stages.
TOTALS_BYTES = 8192
TOTALS_BYTES_A_HOST = 32
TOTALS_BYTES_A_REPLICA = 512
TOTALS_BYTES_A_NAME = 128  # and the name's own
# When work moves, a replica's lanes hardly come to more than this many of its usual passes.
MOST_PASSES_OPEN = 8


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
        passes = MOST_PASSES_OPEN if layout.replica_bytes else 1
        own = max(sizes.own, min(passes * sizes.own, layout.replica_bytes // layout.tp))
        kept = kept or KeptMemory()
        # One for whole passes, those of pipelines, and one in which a group agrees which is next.
        self.lanes = 2 + MOST_LANES if layout.replica_bytes else 1
        self.speeds = (speeds or RememberedSpeeds()).values
        self.board = shared.WorkBoard(len(ranks))
        with self.board.recording():
            weights = kept.weights(copy_bytes(graph), whole=len(ranks) >= layout.tp)
            super().__init__(graph, layout, host, weights, spec.ramp_leaves)
            # The room doesn't depend on the number of hosts, so that a resize can keep it.
            least = min((self._rows_at_once(graph, rank // layout.tp) for rank in ranks), default=0)
            needed = PassBytes(*(size * least // rows for size in sizes))
            addresses = PassBytes(*(size * passes for size in sizes))
            kept.prepare(len(ranks), len(firsts), addresses, needed)
            regions = zip(firsts, kept.regions, strict=True)
            self.groups = {first: GroupMemory(layout.tp, x, self.lanes) for first, x in regions}
            self.arenas = {rank: x[:own] for rank, x in zip(ranks, kept.arenas, strict=True)}
            self.matrices = MatrixMemory(spec, layout, self)
        self.spec_hash = spec.hash

        room = TOTALS_BYTES + TOTALS_BYTES_A_HOST * len(layout.ranks)
        room += TOTALS_BYTES_A_REPLICA * layout.replicas * bool(layout.replica_bytes)
        room += sum(TOTALS_BYTES_A_NAME + len(name.encode()) for name in metrics.names(graph))
        self.totals = shared.array((len(ranks) + 1, room), np.uint8)
        self.totals_in = Barriers([len(ranks)])
        self.result_out = Barriers([1])
        self.upload_slots = upload_slots(len(layout.ranks))

    def _rows_at_once(self, graph: Graph, replica: int) -> int:
        sizes = (each.leaves.size for each in self.even_assignment.micro_batches(replica))
        return max(sizes, default=0) * graph.leaf_rows
