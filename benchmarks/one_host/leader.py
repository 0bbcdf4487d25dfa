"""Tells the real host what a leader would, and keeps what it reports."""

from collections.abc import Callable, Sequence
from itertools import count

from benchmarks.one_host import made_up
from benchmarks.one_host.stand_ins import StandIns
from samebits.fleet import hashes
from samebits.fleet import messages as m
from samebits.fleet.table.owners import Owners
from samebits.optim import clipping, optimizer, quanta
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.store.log.parts import Checkpoint

QUANTA = {1: 2.0**-14}  # A run's first frames are large.
USUAL_QUANTUM = 2.0**-6


def placements(spec: Spec, hosts: int, lost: int) -> tuple[str, list[str], list[str]]:
    """The host that has most after a loss, and each shard's owner before it and after it."""
    names = [f"host-{number:03}" for number in range(hosts)]
    owners, found = Owners(spec, m.Serial), []
    for staying in names, names[: hosts - lost]:
        owners.replace_the_gone(dict.fromkeys(staying, 1), bool, bool)
        found.append([owner.host for owner in owners.of])
    loads = owners.loads()
    return max(loads, key=lambda name: loads[name].values), *found


def attempt(spec: Spec, step: int) -> quanta.Try:
    floors = dict.fromkeys(quanta.caps(spec.graph), QUANTA.get(step, USUAL_QUANTUM))
    return quanta.Try(2, floors, afresh=True)


def decision(spec: Spec, step: int) -> optimizer.Decision:
    peaks = dict.fromkeys(quanta.caps(spec.graph), 1.0)
    summary = quanta.Summary(attempt(spec, step), frozenset(), peaks, peaks)
    return optimizer.decide(spec, step, 1.0, 1.0, clipping.UNITS, summary)


def try_of(step: int) -> m.TryId:
    return m.TryId(step, b"")


class Leader:
    """Change its fields, and then `publish` them."""

    def __init__(
        self, spec: Spec, real: str, others: StandIns, send: Callable[[m.Table], None]
    ) -> None:
        self._spec, self._real, self._others, self._send = spec, real, others, send
        self._shards, self._numbers = shards_of(spec), count(1)
        self.owners: list[m.Ownership] = []
        self.step, self.chain = 0, tuple[Checkpoint, ...]()
        self.decided: m.Decided | None = None
        self.saves: list[int] = []
        self.report = m.Report(0, m.Serial())
        self._commit = m.Commit(0, ())
        self._facts: dict[tuple[type, int, int], m.Fact] = {}

    @property
    def tenures(self) -> dict[int, m.Serial]:
        """Of the real host's shards."""
        return {at: x.tenure for at, x in enumerate(self.owners) if x.host == self._real}

    def serial(self) -> m.Serial:
        return m.Serial(1, next(self._numbers))

    def on_report(self, report: m.Report) -> None:
        self.report = report
        for fact in report.facts:
            step = fact.step if isinstance(fact, m.Settled | m.Written) else fact.id.step
            self._facts[type(fact), fact.shard, step] = fact
        if report.facts:
            self.publish()

    def all_have(self, kind: type, step: int) -> bool:
        return all((kind, shard, step) in self._facts for shard in self.tenures)

    def result(self, step: int) -> m.LeafResult | None:
        return next((x.result for x in self.report.leaves if x.id.step == step), None)

    def decide(self, step: int) -> None:
        made = decision(self._spec, step)
        self.decided = m.Decided(try_of(step), made, hashes.of_value(made))
        self.publish()

    def vouch(self, kind: type[m.Settled | m.Prepared], step: int) -> None:
        """Commits that step with the hashes that the real host has reported."""
        ours = {shard: self._facts[kind, shard, step].hashes for shard in self.tenures}

        def open_step(later: int) -> m.OpenStep:
            number, theirs = step + 1 + later, self._others.weights.hash
            weights = tuple(
                ours[at].weights[later] if at in ours else theirs(made_up.kind_of(shard), number)
                for at, shard in enumerate(self._shards)
            )
            return m.OpenStep(try_of(number), attempt(self._spec, number), weights)

        states = [hashes.of_state(ours[x].digest) if x in ours else b"" for x in self._numbered()]
        opened = tuple(map(open_step, range(self._spec.open_steps)))
        self._commit = m.Commit(step, self.chain, tuple(states), opened)
        self.publish()

    def unvouch(self) -> None:
        """Nobody has computed the hashes of the stand-ins' states."""
        self._commit = m.Commit(self._commit.step, self.chain, (), self._commit.open)

    def publish(self, leaves_of: Sequence[int] = ()) -> None:
        """With the first leaf of each of those steps."""
        members = tuple(self._others.members)
        roster = m.Roster(members, tuple(self.owners), tuple(each.name for each in members))
        saves = tuple(m.Save(step, self._unwritten(step)) for step in self.saves)
        claims = tuple(m.Claim(self.serial(), try_of(step), 0) for step in leaves_of)
        heard = self.report.number
        self._send(m.Table(self.serial(), heard, roster, self._commit, self.decided, saves, claims))

    def _numbered(self) -> range:
        return range(len(self._shards))

    def _unwritten(self, step: int) -> tuple[int, ...]:
        return tuple(x for x in self._numbered() if (m.Written, x, step) not in self._facts)
