"""What all of a host's ranks share for ZeRO: the partition, and the working copy of the weights."""

from collections.abc import Callable

from samebits.arithmetic.kernels import Array
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.zero.buckets import Buckets
from samebits.zero.partition import Partition, relay_for
from samebits.zero.working_copy import Parameters, bytes_of_copies, bytes_of_quanta, working_copies


class ZeroMemory:
    """`room(held, count)` gives shared bytes for the working copies of the host's `stage`."""

    def __init__(
        self, spec: Spec, layout: Layout, host: int, room: Callable[[Parameters, int], Array]
    ) -> None:
        graph = spec.graph
        graph.check_degree(layout.tp)
        ranks = layout.ranks_on(host)
        self.host = host
        self.buckets = Buckets(graph, layout)
        self.stage = stage = self.buckets.stages[layout.stage_of(host)]
        self.partition = Partition(graph, layout, self.buckets)
        self.relayed: dict[int, list[int]] = {rank: [] for rank in ranks}
        owners = {owner for runs in self.partition.runs for owner in runs}
        for other in layout.hosts_after(host) if ranks else ():
            for owner in sorted(owners.intersection(layout.ranks_on(other))):
                self.relayed[relay_for(layout, owner, host)].append(owner)

        # A host touches only the slices of its own ranks' `tp_rank`s.
        nbytes = bytes_of_copies(stage.held, spec.train.delay) + bytes_of_quanta(spec, stage.held)
        self.weight_bytes = room(stage.held, nbytes)
        senders = [
            sum(bool(self.partition.needed_on(host, bucket, owner)) for owner in runs)
            for bucket, runs in enumerate(self.partition.runs)
        ]
        self.copies = working_copies(spec, stage.held, self.weight_bytes, senders, len(ranks))

    def turn_of(self, step: int) -> int:
        """Which of the working copies a step reads."""
        return step % len(self.copies)
