"""How far each shard has got. Reports bring only the facts that changed, so this adds them up."""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple, TypeVar

from samebits.fleet import hashes
from samebits.fleet import messages as m
from samebits.fleet.table.owners import Owners
from samebits.fleet.table.saves import are_of
from samebits.fleet.table.steps import Steps
from samebits.optim.state_shards import StateShard
from samebits.spec import Spec
from samebits.store.checkpoints.shards import Shard

Kind = TypeVar("Kind", bound=m.Fact)
OfTry = TypeVar("OfTry", m.Added, m.Summed, m.Stored, m.Prepared)


class Work(NamedTuple):
    """The hosts that are `owing` work on a shard, and could do it now.

    Of those that have all that a decided step needs, some are still `updating` and the rest `done`.
    Others are `acquiring` a state, or `summing`, which includes applying the last commit. Of the
    former, some are `rebuilding`, and the rest are `handing_over` together with their donors.
    Some of those that are updating are also still `storing` the step's sums.
    `totals` has, for each owner, a bit for each leaf of the next step that all its totals have.
    """

    owing: set[str]
    updating: set[str]
    done: set[str]
    acquiring: set[str]
    summing: set[str]
    rebuilding: set[str]
    handing_over: set[str]
    totals: dict[str, int]
    storing: Collection[str] = ()


class Status:
    """Only what the present owner has said of its present tenure counts."""

    def __init__(
        self,
        spec: Spec,
        shards: Sequence[StateShard],
        generation: int,
        owners: Owners,
        steps: Steps,
    ) -> None:
        self._spec, self._shards, self._generation = spec, shards, generation
        self._owners, self._steps = owners, steps
        self._facts: dict[tuple[type, int, m.Serial, int], m.Fact] = {}

    def add(self, facts: Iterable[m.Fact]) -> None:
        for fact in facts:
            step = fact.step if isinstance(fact, m.Settled | m.Written) else fact.id.step
            self._facts[type(fact), fact.shard, fact.tenure, step] = fact

    def forget_older_steps(self) -> None:
        oldest = self._steps.commit.step - 1
        self._facts = {key: fact for key, fact in self._facts.items() if key[-1] >= oldest}

    def has_state(self, shard: int) -> bool:
        """Just after a commit, an owner has yet to say that it has applied it."""
        step = self._steps.commit.step
        return any(self._get(m.Settled, shard, each) for each in (step, step - 1))

    def settled(self, shard: int) -> m.Settled | None:
        commit = self._steps.commit
        fact = self._get(m.Settled, shard, commit.step)
        if fact and commit.states and hashes.of_state(fact.hashes.digest) != commit.states[shard]:
            return None
        return fact

    def of_try(self, kind: type[OfTry], shard: int, id: m.TryId) -> OfTry | None:
        fact = self._get(kind, shard, id.step)
        return fact if fact and fact.id == id else None

    def added(self, shard: int, id: m.TryId) -> int:
        """The leaves that a shard's total has, or will have once its donor has handed it over."""
        leaves = 0
        for tenure in self._owners.of[shard].tenure, self._owners.handed.get(shard):
            fact = tenure and self._get(m.Added, shard, id.step, tenure)
            if fact and fact.id == id:
                leaves |= int.from_bytes(fact.leaves, "little")
        return leaves

    def prepared(self, shard: int, decided: m.Decided) -> m.Prepared | None:
        fact = self.of_try(m.Prepared, shard, decided.id)
        if fact and fact.decided == decided.hash and (fact.masters or not decided.is_scored):
            return fact
        return None

    def ready(self, shard: int, decided: m.Decided) -> tuple[m.Hashes, tuple[Shard, ...]] | None:
        """A shard's next hashes and its files, if it is prepared and its sums are durable."""
        if not (prepared := self.prepared(shard, decided)):
            return None
        if shard and not self._shards[shard].uses:
            return prepared.hashes, ()
        stored = self.of_try(m.Stored, shard, decided.id)
        if not (stored and are_of(self._generation, stored.files)):
            return None
        if shard == 0 and stored.decided != decided.hash:
            return None
        return prepared.hashes, stored.files

    def work_by_host(self, saves: Iterable[m.Save]) -> Work:
        decided, owners = self._steps.decided, self._owners.of
        count = self._spec.leaves(self._steps.next.id.step) if self._steps.next else 0
        owing = {owners[shard].host for save in saves for shard in save.missing}
        acquiring, summing, waiting, updating = (set[str]() for _ in range(4))
        rebuilding, handing_over, storing = set(), set(), set()
        totals: dict[str, int] = {}
        for shard, owner in enumerate(owners):
            added = self._unsummed(shard)
            totals[owner.host] = totals.get(owner.host, -1) & (-1 if added is None else added)
            if not self.has_state(shard):
                acquiring.add(owner.host)
                if owner.donor:
                    handing_over |= {owner.host, owner.donor}
                else:
                    rebuilding.add(owner.host)
            elif not self.settled(shard):
                summing.add(owner.host)
            elif added is not None:
                (summing if added.bit_count() == count else waiting).add(owner.host)
            elif decided and not self.ready(shard, decided):
                updating.add(owner.host)
                if self._shards[shard].uses and not self.of_try(m.Stored, shard, decided.id):
                    storing.add(owner.host)
        owing |= acquiring | summing | updating
        waiting |= acquiring | summing
        done = totals.keys() - waiting - updating if decided else set()
        updating -= waiting
        summing -= acquiring
        hosts = owing, updating, done, acquiring, summing, rebuilding, handing_over
        return Work(*hosts, totals, storing)

    def _unsummed(self, shard: int) -> int | None:
        """The leaves in the next step's total, or None if nothing is left to do for it."""
        following = self._steps.next
        if not (following and self._shards[shard].uses):
            return None
        if self.of_try(m.Summed, shard, following.id):
            return None
        return self.added(shard, following.id)

    def _get(
        self, kind: type[Kind], shard: int, step: int, tenure: m.Serial | None = None
    ) -> Kind | None:
        fact = self._facts.get((kind, shard, tenure or self._owners.of[shard].tenure, step))
        return fact if isinstance(fact, kind) else None
