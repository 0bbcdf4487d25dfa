"""The layout: everything about a generation that decides its speed, and none of its bits."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate

import msgspec

from samebits.text import count

AMPLE_DISK = 64 * 10**9  # More changes no plan.


class HostShape(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a host offers: ranks, and the cores and bytes of memory that they share.

    A `diskless` one holds its shards for a recovery in that memory too. Any other can fill so
    many bytes of `disk`.
    """

    ranks: int
    cores: int
    memory: int
    diskless: bool = False
    zone: str = ""
    disk: int = AMPLE_DISK


class StageLayout(msgspec.Struct, frozen=True):
    """One pipeline stage. It has the graph's nodes from `first_node` up to the next stage's."""

    first_node: int
    hosts: tuple[int, ...]  # in rising order
    slots: int = 1  # how many leaves a replica can keep activations for
    recompute: float = 0.0  # from 0 to 1: see `runtime.recomputed_blocks`


class KnownSizes(msgspec.Struct, frozen=True):
    """Entries of `Graph.known_sizes`. `source` is a hash of their graph and release."""

    source: str
    sizes: tuple[tuple[tuple[int, ...], tuple[int, int]], ...]


NO_SEAT = -1


class Layout(msgspec.Struct, frozen=True, dict=True):
    """Ranks are numbered host by host, and every `tp` consecutive ranks are one replica.

    The ranks with the same `tp_rank` hold the same slice of the model: a data-parallel group.
    With `stages`, each host has only one stage's part of the model, and so its groups are those of
    that stage.
    """

    ranks: tuple[int, ...]  # in use on each host, which may be fewer than it offered
    tp: int
    threads: tuple[int, ...]  # for each rank, on each host
    micro_batch: int  # the most leaves in one pass
    recompute: bool | float = False  # as a stage's, for a layout without stages
    isa: str | None = None
    # The whole gradients that any replica has room for beside a full micro-batch, when rows move to
    # faster hosts. With None they don't move.
    stack_levels: int | None = None
    save_bytes: int | None = None  # for a host's copies of a slow save, if not all of it fits
    waves: bool = False  # whether a lone host's replicas take the micro-batches in turn
    stages: tuple[StageLayout, ...] = ()  # none, or at least two
    known_sizes: KnownSizes | None = None  # which make the next choice of stages quick
    # A number for each host, which it keeps through resizes. See `zero.partition.in_seat_order`.
    # A leaver that hands over its state has `NO_SEAT`. It computes, but owns no state.
    seats: tuple[int, ...] = ()

    @cached_property
    def pipeline(self) -> tuple[StageLayout, ...]:
        """The stages, or else one that has everything."""
        hosts = tuple(host for host, ranks in enumerate(self.ranks) if ranks)
        return self.stages or (StageLayout(0, hosts, recompute=float(self.recompute)),)

    @cached_property
    def _stage_numbers(self) -> dict[int, int]:
        return {host: number for number, each in enumerate(self.stages) for host in each.hosts}

    @cached_property
    def _first_ranks(self) -> list[int]:
        """Each host's, and then the number of ranks."""
        return list(accumulate(self.ranks, initial=0))

    @cached_property
    def on_one_host(self) -> bool:
        return max(self.ranks) == self.size

    @property
    def size(self) -> int:
        return self._first_ranks[-1]

    @property
    def replicas(self) -> int:
        return self.size // self.tp

    def ranks_on(self, host: int) -> range:
        return range(self._first_ranks[host], self._first_ranks[host + 1])

    def holds_whole_model(self, host: int) -> bool:
        """Whether the host's working copy has every slice of every parameter."""
        return not self.stages and self.ranks[host] >= self.tp

    def host_of(self, rank: int) -> int:
        return bisect_right(self._first_ranks, rank) - 1

    def owners_among(self, ranks: Sequence[int]) -> Sequence[int]:
        """The `ranks` whose hosts own state."""
        if NO_SEAT not in self.seats:
            return ranks
        return [rank for rank in ranks if self.seats[self.host_of(rank)] != NO_SEAT]

    def stage_of(self, host: int) -> int:
        return self._stage_numbers.get(host, 0)

    def replicas_in(self, stage: int) -> list[int]:
        firsts = (rank for host in self.pipeline[stage].hosts for rank in self.dp_group_on(host, 0))
        return [rank // self.tp for rank in firsts]

    def hosts_after(self, host: int) -> list[int]:
        """The other hosts in use, from the next one round. Sending in this order, hosts don't all
        send to the same one at once."""
        hosts = (*range(host + 1, len(self.ranks)), *range(host))
        return [other for other in hosts if self.ranks[other]]

    def group_of(self, rank: int) -> range:
        """The ranks of the replica that `rank` is part of."""
        first = rank - rank % self.tp
        return range(first, first + self.tp)

    def replica_hosts(self) -> list[range]:
        """For each replica, from the host of its first rank to that of its last."""
        return [
            range(self.host_of(first), self.host_of(first + self.tp - 1) + 1)
            for first in range(0, self.size, self.tp)
        ]

    def local_groups_on(self, host: int) -> range:
        """The ranks on `host` whose whole group is there, and so can share memory."""
        ranks = self.ranks_on(host)
        return range(ranks.start + -ranks.start % self.tp, ranks.stop - ranks.stop % self.tp)

    def groups_fit_on(self, host: int) -> bool:
        """Whether no group with a rank on `host` spans hosts."""
        return self.local_groups_on(host) == self.ranks_on(host)

    def dp_group_on(self, host: int, tp_rank: int) -> range:
        """The ranks on `host` of the data-parallel group of `tp_rank`."""
        ranks = self.ranks_on(host)
        return ranks[(tp_rank - ranks.start) % self.tp :: self.tp]

    def describe(self) -> str:
        stages = f"{len(self.stages)} stages, " if self.stages else ""
        recomputing = sum(each.recompute > 0 for each in self.stages)
        return (
            f"{count(self.size, 'rank')} on {count(sum(map(bool, self.ranks)), 'host')}: {stages}"
            f"TP {self.tp} x {count(self.replicas, 'replica')}, "
            f"{count(max(self.threads), 'thread')} a rank, micro-batch {self.micro_batch}"
            f"{', in waves' if self.waves else ''}{', recomputing' if self.recompute else ''}"
            f"{f', recomputing in {recomputing}' if recomputing else ''}"
        )
