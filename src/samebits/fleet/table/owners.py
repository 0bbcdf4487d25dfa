"""Which host owns each shard. One moves only if its owner goes, or to even out the loads."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import product
from typing import NamedTuple

from samebits.fleet.messages import Ownership, Serial
from samebits.optim import matrices, newton_schulz, optimizer
from samebits.optim.state_shards import StateShard, shards_of
from samebits.spec import Spec

UNEVEN = 1.15  # times the mean load, above which a host gives shards away
INTAKE = 1 / 3  # of the mean load, which a host may take or give in a step to even out the loads
VALUE_FLOPS = 11_000  # that Muon's products would do while one value is updated, hashed and coded

Cores = Mapping[str, float]  # of the hosts that may get shards, times their paces


class Load(NamedTuple):
    """Shards take memory and traffic by their `values`, and an update's time by their `work`."""

    values: int = 0
    work: int = 0

    def plus(self, other: "Load", times: int = 1) -> "Load":
        return Load(self.values + times * other.values, self.work + times * other.work)


class Owners:
    """`of` has each shard's ownership. `handed` has the tenure that its donor had.

    A tenure ends with its host's stay, and the shard then has no owner until it fits somewhere.
    No move takes a host past its entry in `capacities`, in values. A shard's first owner is none of
    the hosts that are `shunned` for it, as far as they can be spared.
    """

    def __init__(self, spec: Spec, next_serial: Callable[[], Serial]) -> None:
        self._loads = [_load_of(spec, shard) for shard in shards_of(spec)]
        self._total = Load(*map(sum, zip(*self._loads, strict=True)))
        self._next_serial = next_serial
        self.of = [Ownership("", Serial())] * len(self._loads)
        self.handed: dict[int, Serial] = {}
        self.capacities: Mapping[str, int] = {}
        self.shunned: Sequence[Collection[str]] = ()
        numbers = range(len(self._loads))
        self._largest_first = sorted(numbers, key=lambda shard: -self._loads[shard].work)

    def adopt(self, owners: Sequence[Ownership]) -> None:
        """Takes over the latest tenures that an earlier leader gave."""
        pairs = zip(self.of, owners, strict=True)
        self.of = [max(pair, key=lambda each: each.tenure) for pair in pairs]

    def loads(self, shards: Iterable[int] | None = None) -> defaultdict[str, Load]:
        """Each host's, of all its shards or only of these."""
        loads = defaultdict[str, Load](Load)
        for shard in range(len(self.of)) if shards is None else shards:
            host = self.of[shard].host
            loads[host] = loads[host].plus(self._loads[shard])
        return loads

    def renew(self, shard: int, host: str) -> None:
        """Nothing that was said or sent in the shard's last tenure counts in the new one."""
        self.of[shard] = Ownership(host, self._next_serial(), self.of[shard].donor)

    def replace_the_gone(
        self, staying: Cores, is_here: Callable[[str], bool], has_state: Callable[[int], bool]
    ) -> bool:
        """Finds heirs among the `staying`. Returns False, and moves none, if a shard has none."""
        for shard, owner in enumerate(self.of):
            if owner.donor and (has_state(shard) or not is_here(owner.donor)):
                self.of[shard] = Ownership(owner.host, owner.tenure)
                self.handed.pop(shard, None)
            if owner.host and not is_here(owner.host):
                self.renew(shard, "")
        heirs = self.heirs(staying, has_state) if staying else {}
        if staying and self.shunned:
            self.shunned = ()
            heirs = heirs or self.heirs(staying, has_state)
        for shard, heir in (heirs or {}).items():
            self._move(shard, heir, hands_over=has_state(shard))
        return heirs is not None

    def heirs(self, staying: Cores, has_state: Callable[[int], bool]) -> dict[int, str] | None:
        """For the other hosts' shards, or None if one of those fits on no host.

        The largest goes to the host that has least to acquire, and so on. A commit waits for the
        slowest heir, and a hand-over that is cut short becomes a rebuild. So all hosts share that
        work, even if a joiner owns less.
        """
        orphans = [x for x in self._largest_first if self.of[x].host not in staying]
        if not orphans:
            return {}
        loads = self.loads()
        acquiring = self.loads(x for x in range(len(self.of)) if not has_state(x))
        heirs = {}
        for shard in orphans:
            load = self._loads[shard]
            burdens = [
                (self._part(acquiring[x].plus(load)) / cores, self._part(loads[x]) / cores, x)
                for x, cores in staying.items()
                if self._fits(x, loads[x].plus(load))
            ]
            if not burdens:
                return None
            shunned = self.shunned[shard] if shard < len(self.shunned) else ()
            *_, heir = min([each for each in burdens if each[-1] not in shunned] or burdens)
            loads[heir] = loads[heir].plus(load)
            acquiring[heir] = acquiring[heir].plus(load)
            heirs[shard] = heir
        return heirs

    def even_out(self, cores: Cores, can_move: Callable[[int], bool]) -> None:
        """Moves shards from the most loaded hosts, if that lowers the larger of the two loads.

        Those go first that overload no heir, which would have to give others away in turn.
        """
        loads, moved, all_cores = self.loads(), defaultdict[str, Load](Load), sum(cores.values())

        def burden(host: str, load: Load) -> float:
            return self._part(load) * all_cores / cores[host]

        def may_move(host: str) -> bool:
            return host in cores and self._part(moved[host]) < INTAKE / len(cores)

        for most, shard in product((UNEVEN, math.inf), self._largest_first):
            donor, load = self.of[shard].host, self._loads[shard]
            if not (may_move(donor) and burden(donor, loads[donor]) > UNEVEN and can_move(shard)):
                continue
            grown = ((x, loads[x].plus(load)) for x in cores if may_move(x))
            burdens = ((burden(x, more), x) for x, more in grown if self._fits(x, more))
            least, heir = min(burdens, default=(math.inf, ""))
            if least <= most and least * UNEVEN < burden(donor, loads[donor]):
                self._move(shard, heir, hands_over=True)
                loads[donor] = loads[donor].plus(load, times=-1)
                loads[heir] = loads[heir].plus(load)
                for host in donor, heir:
                    moved[host] = moved[host].plus(load)

    def _part(self, load: Load) -> float:
        """Of the whole state. By work alone, one host could get more embeddings than it holds."""
        return max(load.values / self._total.values, load.work / self._total.work)

    def _fits(self, host: str, load: Load) -> bool:
        return load.values <= self.capacities.get(host, math.inf)

    def _move(self, shard: int, heir: str, hands_over: bool) -> None:
        """An owner that has no state yet passes on its own donor."""
        last = self.of[shard]
        if hands_over:
            self.handed[shard] = last.tenure
        donor = last.host if hands_over else last.donor
        self.of[shard] = Ownership(heir, self._next_serial(), donor)


def _load_of(spec: Spec, shard: StateShard) -> Load:
    flops = 0
    if optimizer.is_muon(spec, shard.info):
        ours = range(shard.rows.start, shard.rows.stop)
        found = matrices.matrices_of(spec.graph, shard.info)
        flops = sum(newton_schulz.flops(x.shape) for x in found if x.start in ours)
    return Load(shard.size, VALUE_FLOPS * shard.size + flops)
