"""All that the ranks of one host share: ZeRO's memory, and room for the other collectives."""

import numpy as np

from samebits.layout.layout import Layout
from samebits.runtime.program import activation_bytes
from samebits.spec import Spec
from samebits.system import shared
from samebits.system.shared import Barriers
from samebits.tensor_parallel.shared_memory import GroupMemory
from samebits.zero.memory import ZeroMemory

# Room for a rank's totals: a partial digest, its subtrees' losses, and a time for each host.
TOTALS_BYTES = 8192
TOTALS_BYTES_A_HOST = 16


class HostMemory(ZeroMemory):
    """Made once for each host, before its ranks are forked. Pages cost nothing until touched."""

    def __init__(self, spec: Spec, layout: Layout, host: int) -> None:
        graph, ranks = spec.graph, layout.ranks_on(host)
        rows = min(layout.micro_batch, graph.leaves) * graph.leaf_rows
        firsts = layout.local_groups_on(host)[:: layout.tp] if layout.tp > 1 else ()
        sizes = activation_bytes(
            graph, rows, layout.tp, layout.recompute, layout.groups_fit_on(host)
        )
        self.arena_bytes = sizes.own
        self.board = shared.WorkBoard(len(ranks))
        with self.board.recording():
            super().__init__(graph, layout, host)
            self.groups = {first: GroupMemory(layout.tp, sizes.shared) for first in firsts}
            self.arenas = {rank: shared.array(sizes.own, np.uint8) for rank in ranks}
        self.spec_hash = spec.hash

        room = TOTALS_BYTES + TOTALS_BYTES_A_HOST * len(layout.ranks)
        self.totals = shared.array((len(ranks) + 1, room), np.uint8)
        self.totals_in = Barriers([len(ranks)])
        self.result_out = Barriers([1])
