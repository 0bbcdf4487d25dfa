"""Which host owns each shard. One moves only if its owner goes, or to even out the loads."""

import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from samebits.fleet.messages import Ownership, Serial

UNEVEN = 1.15  # times the mean load, above which a host gives shards away
INTAKE = 1 / 3  # of the mean load, which a host may take or give in a step to even out the loads

Cores = Mapping[str, float]  # of the hosts that may get shards


class Owners:
    """`of` has each shard's ownership. `handed` has the tenure that its donor had.

    No move takes a host past its entry in `capacities`, in values.
    """

    def __init__(self, sizes: Sequence[int], next_serial: Callable[[], Serial]) -> None:
        self._sizes, self._next_serial = sizes, next_serial
        self.of = [Ownership("", Serial())] * len(sizes)
        self.handed: dict[int, Serial] = {}
        self.capacities: Mapping[str, int] = {}
        self._largest_first = sorted(range(len(sizes)), key=lambda shard: -sizes[shard])

    def adopt(self, owners: Sequence[Ownership]) -> None:
        """Takes over the latest tenures that an earlier leader gave."""
        pairs = zip(self.of, owners, strict=True)
        self.of = [max(pair, key=lambda each: each.tenure) for pair in pairs]

    def loads(self) -> dict[str, int]:
        loads: dict[str, int] = {}
        for size, owner in zip(self._sizes, self.of, strict=True):
            loads[owner.host] = loads.get(owner.host, 0) + size
        return loads

    def replace_the_gone(
        self, staying: Cores, is_here: Callable[[str], bool], has_state: Callable[[int], bool]
    ) -> bool:
        """Gives the largest such shard to the host that has least to acquire, and so on.

        A commit waits for the slowest heir, and a hand-over that is cut short becomes a rebuild. So
        all hosts share that work, even if a joiner owns less.

        Returns False, and moves none, if some shard fits on no host.
        """
        for shard, owner in enumerate(self.of):
            if owner.donor and (has_state(shard) or not is_here(owner.donor)):
                self.of[shard] = Ownership(owner.host, owner.tenure)
                self.handed.pop(shard, None)
        orphans = [x for x in self._largest_first if self.of[x].host not in staying]
        if not (orphans and staying):
            return True
        loads, acquiring = Counter(self.loads()), Counter[str]()
        for shard, owner in enumerate(self.of):
            if not has_state(shard):
                acquiring[owner.host] += self._sizes[shard]

        def burden(size: int, host: str) -> tuple[float, float, str]:
            return (acquiring[host] + size) / staying[host], loads[host] / staying[host], host

        moves = []
        for shard in orphans:
            hands_over = is_here(self.of[shard].host) and has_state(shard)
            if not (able := [x for x in staying if self._fits(x, loads[x] + self._sizes[shard])]):
                return False
            heir = min(able, key=partial(burden, self._sizes[shard]))
            loads[heir] += self._sizes[shard]
            acquiring[heir] += self._sizes[shard]
            moves.append((shard, heir, hands_over))
        for move in moves:
            self._move(*move)
        return True

    def even_out(self, cores: Cores, can_move: Callable[[int], bool]) -> None:
        """Moves shards from the most loaded hosts, if that lowers the larger of the two loads."""
        held = Counter(self.loads())
        loads = {host: held[host] / count for host, count in cores.items()}
        mean = sum(self._sizes) / max(sum(cores.values()), 1)
        intake, given = dict.fromkeys(cores, INTAKE * mean), Counter[str]()
        most_given = INTAKE * sum(self._sizes) / max(len(cores), 1)
        for shard in self._largest_first:
            donor, size = self.of[shard].host, self._sizes[shard]
            is_loaded = loads.get(donor, 0) > UNEVEN * mean and given[donor] < most_given
            if not (intake and is_loaded and can_move(shard)):
                continue
            if not (able := [x for x in intake if self._fits(x, held[x] + size)]):
                continue
            heir = min(able, key=loads.__getitem__)
            gain = size / cores[heir]
            if (loads[heir] + gain) * UNEVEN < loads[donor]:
                self._move(shard, heir, hands_over=True)
                given[donor] += size
                loads[donor] -= size / cores[donor]
                loads[heir] += gain
                held[heir] += size
                intake[heir] -= gain
                if intake[heir] <= 0:
                    del intake[heir]

    def _fits(self, host: str, values: int) -> bool:
        return values <= self.capacities.get(host, math.inf)

    def _move(self, shard: int, heir: str, hands_over: bool) -> None:
        """An owner that has no state yet passes on its own donor."""
        last = self.of[shard]
        if hands_over:
            self.handed[shard] = last.tenure
        donor = last.host if hands_over else last.donor
        self.of[shard] = Ownership(heir, self._next_serial(), donor)
