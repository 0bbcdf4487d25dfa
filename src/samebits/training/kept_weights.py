"""Uses the working copies that hosts have kept from the last generation.

They are a cache. Once the state is loaded, each owner compares its rows' checksums with every
host's, and sends only the rows that differ.

With integer sums, passes need nothing but the working copy. So hosts whose copies are equal begin
the next step during the load, as early readers. If an owner then finds a difference, the generation
fails before that step's totals, and so before anything of it can be committed.
"""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce
from samebits.zero.all_gather import WeightAllGather

CHECKSUMS = 2**52  # so that the parts of 4,096 ranks add up within 64 bits


class KeptWeights:
    """One rank's part. `early_readers` has hosts of every pipeline stage, or none at all."""

    def __init__(
        self,
        memory: HostMemory,
        rank: int,
        all_gathers: Sequence[WeightAllGather],
        totals: TotalsAllReduce,
    ) -> None:
        self._memory, self._rank = memory, rank
        self._all_gathers, self._totals = all_gathers, totals
        self.early_readers: list[int] = []

    def compare(self, step: int, may_read_early: bool) -> None:
        """For every rank, before it loads the state after `step`."""
        memory, part = self._memory, Totals("the kept weights", self._rank)
        if memory.has_kept_weights:
            checksum = sum(each.offer_kept(step) for each in self._all_gathers) % CHECKSUMS
            steps = range(step + 1, step + 1 + len(memory.copies))
            is_whole = all(memory.copies[memory.turn_of(x)].whole_for == x for x in steps)
            whole = frozenset([memory.host] if is_whole else [])
            part = replace(part, kept_copies={memory.host: checksum}, whole_copies=whole)
        total = self._totals.all_reduce(part)
        for each in self._all_gathers:
            each.take_offers(step, total.kept_copies)
        by_stage = [_with_equal_copies(stage.hosts, total) for stage in memory.buckets.stages]
        if may_read_early and all(len(hosts) > 1 for hosts in by_stage):
            self.early_readers = [host for hosts in by_stage for host in hosts]
        for copy in memory.copies:
            copy.is_read_early = memory.host in self.early_readers

    def bytes_kept_and_sent(self) -> tuple[int, int]:
        """How much of this owner's weights other hosts have kept, and how much they were sent."""
        kept = sum(each.kept_bytes for each in self._all_gathers)
        return kept, sum(each.sent_bytes for each in self._all_gathers)


def _with_equal_copies(hosts: Sequence[int], total: Totals) -> list[int]:
    """The largest group of these hosts whose copies seem whole, and have one checksum."""
    groups = defaultdict(list)
    for host in sorted(total.whole_copies.intersection(hosts)):
        groups[total.kept_copies[host] % CHECKSUMS].append(host)
    return max(groups.values(), key=len, default=[])
