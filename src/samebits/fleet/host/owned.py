"""One shard on its owner: acquire, sum, store, prepare, and apply once the step is committed.

`advance` starts whatever the table and the shard's state allow, so it may be called at any time.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.config import Evaluation
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet.host import acquire
from samebits.fleet.host.files import Files, FileWriter
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.saved_totals import Risk, SavedTotals
from samebits.fleet.host.serving import Reply, WeightServer
from samebits.fleet.host.state import State
from samebits.fleet.host.state_files import StateFiles
from samebits.fleet.host.totals import ChangedFrame, Total
from samebits.fleet.host.update import Updater
from samebits.fleet.host.workers import UPDATE, Workers
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard
from samebits.spec import Spec
from samebits.store.backends.files import Buffer

Result = TypeVar("Result")


@dataclass
class Shared:
    """What all of a host's shards have in common. From `chain` on, it follows the table."""

    spec: Spec
    evaluation: Evaluation
    workers: Workers
    memory: Memory
    updater: Updater
    rebuilder: acquire.Rebuilder
    writer: FileWriter
    saved_totals: SavedTotals
    changed: Callable[[], None]
    fail: Callable[[BaseException], None]
    chain: acquire.Chain
    commit: m.Commit
    decided: m.Decided | None
    unsaved: dict[int, frozenset[int]]  # the missing shards of each full save
    generation: int
    hosts: int
    digest_only: int = 0
    is_suspect: bool = False


class _Stored(NamedTuple):
    generation: int
    id: m.TryId
    decided: bytes
    files: Files = ()


class OwnedShard:
    """Without a `tenure`, the host only keeps it for an heir. It `awaits` any donor first."""

    def __init__(self, shard: StateShard, shared: Shared) -> None:
        self.shard, self._shared, self._workers = shard, shared, shared.workers
        self.tenure: m.Serial | None = None
        self.awaits = ""
        self.facts: list[m.Fact] = []
        self.handed: dict[int, State] = {}  # which an heir may be fetching, by their steps
        self._state: State | None = None
        self._totals: dict[m.TryId, Total] = {}
        self._risks = defaultdict[m.TryId, Risk](Risk)
        self._looked_in_store: m.Serial | None = None  # in this tenure, for saved totals
        self._took_totals: m.Serial | None = None  # in this tenure, from its donor
        self._summed: m.Summed | None = None
        self._stored: _Stored | None = None
        self._prepared: tuple[m.Decided, State] | None = None
        self._unsaved: dict[int, State] = {}
        self._written: dict[tuple[int, int], Files] = {}  # by step and generation
        self._busy: set[str] = set()
        self._files = StateFiles(shared.workers, shared.memory, self._drop_states)
        self._server = WeightServer(shared.workers, self._files)

    def takes_frames(self, tenure: m.Serial) -> bool:
        """Not before any earlier owner's totals, which would be lost if they overlapped its own.

        A donor's state may come much later, and a leaver's frames must be out before it is killed.
        """
        has_totals = not self.awaits or self._took_totals == tenure
        return self.tenure == tenure and has_totals and "saved totals" not in self._busy

    def advance(self) -> None:
        try:
            self._apply()
        except acquire.MissedHash as error:
            self.tenure = self._state = None
            self._shared.fail(error)
        if self.tenure:
            self._take_saved_totals()
            self._save_a_total()
            self._rebuild()
            self._sum()
            self._store()
            self._prepare()
            self._save()
        self._note_facts()

    def deliver(self, sender: str, request: t.Deliver, payload: memoryview, reply: Reply) -> None:
        frame = request.frame

        def add(total: Total) -> t.Answer:
            try:
                total.add(frame, payload, sender)
            except ChangedFrame:  # Its sender checks its own copy before it sends that again.
                return t.Later()
            return outcome(total)

        def outcome(total: Total) -> t.Answer:
            return t.Lacking(left) if (left := total.lacking(frame.terms)) else t.Done()

        def added(answer: t.Answer) -> None:
            reply(answer, ())
            self._risks[frame.id].frames += 1
            self.advance()

        if not (total := self._total(frame.id)):
            reply(t.Later(), ())
        elif len(total.lacking(frame.terms)) < len(frame.terms):
            reply(outcome(total), ())
        else:
            self._workers.then(self._workers.sums.submit(partial(add, total), frame.id.step), added)

    def on_giving_up(self, warning: t.GivingUp) -> None:
        if (total := self._totals.get(warning.id)) and not total.lacking([warning.term]):
            self._risks[warning.id].note_given_up(warning.term)
            if self.tenure:
                self._save_a_total()

    def lacking(self, offer: t.Offer) -> t.Answer:
        total = self._total(offer.id)
        return t.Lacking(total.lacking(offer.terms)) if total else t.Later()

    def serve_weights(self, request: t.FetchWeights, reply: Reply) -> None:
        states = [self._state, self._prepared and self._prepared[1]]
        self._server.serve(request, [each for each in states if each], reply)

    def hand_over(self, reply: Reply) -> None:
        if not self._state:
            reply(t.Done(), ())
            return
        self.handed = self._unsaved | {self._state.step: self._state}
        states, totals = list(self.handed.values()), list(self._totals.values())
        work = partial(acquire.hand_over, states, totals, self._shared.memory)
        future = self._workers.hand_overs.submit(work)
        self._files.then(future, lambda answer: reply(*answer), partial(reply, t.Done(), ()))

    def serve_state(self, request: t.FetchState, reply: Reply) -> None:
        if state := self.handed.get(request.step):
            piece = self._workers.answers.submit(partial(acquire.piece_of, state, request))
            self._workers.then(piece, partial(reply, t.Done()))
        else:
            reply(t.Done(), ())

    def take_over(self, handed: t.HandedShard, payload: Buffer, fetch: acquire.Fetch) -> None:
        def take_states(_: None) -> None:
            self._took_totals = tenure
            new_state = partial(State, shared.spec, self.shard, memory=shared.memory)
            work = partial(acquire.take_states, handed, new_state, fetch)
            self._run("take over", self._workers.rebuilds.submit(work), taken)

        def taken(states: list[State]) -> None:
            if self.tenure == tenure:
                self.awaits = ""
            self._take(states)

        shared, tenure = self._shared, self.tenure
        totals = {x.id: total for x in handed.totals if (total := self._total(x.id))}
        work = partial(acquire.take_totals, handed, payload, self.awaits, totals)
        self._run("take over", self._workers.sums.submit(work), take_states)

    def _run(self, name: str, future: Future[Result], then: Callable[[Result], None]) -> None:
        def finished(result: Result) -> None:
            self._busy.discard(name)
            self._workers.note_move()
            then(result)
            self.advance()

        def failed() -> None:
            self._busy.discard(name)
            self.advance()

        self._busy.add(name)
        self._files.then(future, finished, failed)

    def _drop_states(self) -> None:
        """What the leader has heard of them still holds, since a rebuild gives the same bits."""
        self._state = self._prepared = None
        self._unsaved, self.handed = {}, {}
        self._server = WeightServer(self._workers, self._files)
        self.advance()

    def _total(self, id: m.TryId) -> Total | None:
        shared = self._shared
        if id not in self._totals and any(each.id == id for each in shared.commit.open):
            self._totals[id] = Total(shared.spec, self.shard, id, shared.memory, shared.is_suspect)
        return self._totals.get(id)

    def _needs_saving(self, step: int) -> bool:
        return self.shard.number in self._shared.unsaved.get(step, ())

    def _take(self, states: list[State]) -> None:
        for state in states:
            if self._needs_saving(state.step):
                self._unsaved[state.step] = state
            if not self._state or self._state.step < state.step:
                self._state = state

    def _apply(self) -> None:
        """Follows the commit, and drops all that it has outdated."""
        commit = self._shared.commit
        self._take([self._state] if self._state else [])
        if self._prepared and self._prepared[1].step <= commit.step:
            self._take([self._prepared[1]])
            self._prepared = None
        if self._state:
            acquire.require_vouched(self._state, commit)
        tries = {each.id.step: each.id for each in commit.open}
        self._totals = {
            id: total
            for id, total in self._totals.items()
            if id.step > commit.step and tries.get(id.step, id) == id
        }
        for id in self._risks.keys() - self._totals.keys():
            del self._risks[id]
        self._unsaved = {at: x for at, x in self._unsaved.items() if self._needs_saving(at)}
        self._written = {key: x for key, x in self._written.items() if self._needs_saving(key[0])}
        self._server.forget_through(commit.step)

    def _take_saved_totals(self) -> None:
        def note(_: None) -> None:
            for total in totals:
                self._risks[total.id].note_saved(total.terms)

        if self.awaits or self._looked_in_store == self.tenure:
            return
        self._looked_in_store, shared = self.tenure, self._shared
        new = (self._total(x.id) for x in shared.commit.open if x.id not in self._totals)
        if self.shard.uses and (totals := [each for each in new if each]):
            add = partial(shared.saved_totals.add_to, totals)
            self._run("saved totals", self._workers.reads.submit(add), note)

    def _save_a_total(self) -> None:
        """It waits while the host has an increment to upload."""
        shared = self._shared
        risks = self._risks.items()
        due = next((id for id, x in risks if x.is_due(shared.hosts, len(self.shard.uses))), None)
        if not due or "save a total" in self._busy:
            return

        def save() -> frozenset[t.Term]:
            self._workers.increments.wait_until_idle()
            if not (self.tenure and (total := self._totals.get(due))):
                return frozenset()
            terms = total.terms
            shared.saved_totals.write(total)
            return terms

        (risk := self._risks[due]).saves += 1
        self._run("save a total", self._workers.totals.submit(save), risk.note_saved)

    def _rebuild(self) -> None:
        shared, state = self._shared, self._state
        chain, commit = shared.chain, shared.commit
        if self.awaits or chain.is_retired or self._busy & {"rebuild", "take over", "prepare"}:
            return
        steps = {part.step for part in chain.parts}.intersection(shared.unsaved)
        unsaved = [at for at in steps if self._needs_saving(at) and at not in self._unsaved]
        if state and state.step >= commit.step and not (unsaved and commit.states):
            return

        def rebuild() -> list[State]:
            states = shared.rebuilder.rebuild(self.shard, chain, state, unsaved, self._is_owned)
            for each in states:
                acquire.require_vouched(each, commit)
            return states

        future = self._workers.rebuilds.submit(lambda: chain.unless_retired(rebuild) or [])
        self._run("rebuild", future, self._take)

    def _is_owned(self) -> bool:
        return self.tenure is not None

    def _next(self) -> tuple[m.OpenStep, State] | None:
        """The next step's try, if this has the state that it follows and whose weights it read."""
        commit, state = self._shared.commit, self._state
        if not (state and state.step == commit.step and commit.open):
            return None
        following = commit.open[0]
        is_same = following.weights[self.shard.number] == state.hashes.weights[0]
        return (following, state) if is_same and following.id.step == state.step + 1 else None

    def _whole_total(self, id: m.TryId) -> Total | None:
        total = self._totals.get(id)
        return total if total and total.is_whole else None

    def _quanta(self, following: m.OpenStep, state: State) -> Array:
        return following.attempt.quanta(self.shard.info.name, state.arrays[-1][:, 0].copy())

    def _sum(self) -> None:
        if "sum" in self._busy or not (found := self._next()):
            return
        following, state = found
        total = self._whole_total(following.id)
        if not total or (self._summed and self._summed.id == following.id):
            return
        with_norms = self._shared.evaluation.has_norms(following.id.step)

        def sum_up() -> m.Summed:
            summed = total.summed(state, self._quanta(following, state), with_norms)
            total.check()
            state.check()
            return summed

        def note(summed: m.Summed) -> None:
            self._summed = summed

        self._run("sum", self._workers.sums.submit(sum_up), note)

    def _store(self) -> None:
        """The sums go while the step is decided and updated. Shard 0's wait for the decision."""
        shared, number = self._shared, self.shard.number
        if "store" in self._busy or not shared.commit.open:
            return
        id, attempt = shared.commit.open[0].id, shared.commit.open[0].attempt
        decided = shared.decided if shared.decided and shared.decided.id == id else None
        total = self._whole_total(id)
        only_measures = attempt.number == 1 and quanta.measures(shared.spec, id.step)
        if (not total and (self.shard.uses or number)) or (not decided and only_measures):
            return
        described = None if number else decided
        wanted = _Stored(shared.generation, id, described.hash if described else b"")
        if not (number or described) or (self._stored and self._stored[:3] == wanted[:3]):
            return

        def note(files: Files) -> None:
            self._stored = wanted._replace(files=files)

        if id.step == shared.digest_only:
            note(())
            return
        decision = described.decision if described else None
        write = partial(
            shared.writer.write_sums, number, total, id.step, wanted.generation, decision
        )
        self._run("store", self._workers.increments.submit(write), note)

    def _prepare(self) -> None:
        shared, decided = self._shared, self._shared.decided
        if "prepare" in self._busy or not (decided and (found := self._next())):
            return
        following, state = found
        total = self._whole_total(following.id)
        if decided.id != following.id or (self.shard.uses and not total):
            return
        if self._prepared and self._prepared[0] == decided:
            return

        def prepare() -> State:
            gradient = (
                total.gradient(self._quanta(following, state)) if total else self._no_gradient
            )
            new = shared.updater.updated(shared.spec, state, decided.decision, gradient)
            if total:
                total.check()
            if decided.is_scored:
                new.hash_masters()
            return new

        def note(new: State) -> None:
            self._prepared = decided, new
            if not shared.spec.train.delay:
                self._server.code_ahead(state, new)

        self._run("prepare", shared.updater.submit(shared.spec, self.shard, prepare, UPDATE), note)

    def _no_gradient(self, rows: slice) -> Array:
        return np.zeros((rows.stop - rows.start, *self.shard.shape[1:]), np.float32)

    def _save(self) -> None:
        """A state that was rebuilt on the way counts once a later one has been vouched for."""
        shared, state = self._shared, self._state
        chain, generation = shared.chain, shared.generation
        step = min(
            (at for at in self._unsaved if (at, generation) not in self._written), default=None
        )
        is_vouched = state and state.step == shared.commit.step and shared.commit.states
        if "save" in self._busy or step is None or chain.is_retired or not is_vouched:
            return

        def is_wanted() -> bool:
            return self._is_owned() and self._needs_saving(step) and shared.generation == generation

        def note(files: Files | None) -> None:
            if files is not None:
                self._written[step, generation] = files

        write = partial(
            shared.writer.write_state, self._unsaved[step], generation, chain, is_wanted
        )
        self._run(
            "save", self._workers.saves.submit(partial(chain.unless_retired, write), step), note
        )

    def _note_facts(self) -> None:
        """A fact that is unchanged stays the same object."""
        known = self.facts
        self.facts = [known[known.index(x)] if x in known else x for x in self._facts()]
        if self.facts != known:
            self._shared.changed()

    def _facts(self) -> Iterator[m.Fact]:
        if not self.tenure:
            return
        about, generation = (self.shard.number, self.tenure), self._shared.generation
        open = {each.id for each in self._shared.commit.open}
        if self._state and not self.awaits:  # The leader then lets the donor go.
            yield m.Settled(*about, self._state.step, self._state.hashes)
        for id, total in self._totals.items():
            if leaves := total.leaves:
                yield m.Added(*about, id, leaves.to_bytes(-(-leaves.bit_length() // 8), "little"))
        if self._summed and self._summed.id in open:
            yield replace(self._summed, tenure=self.tenure)
        if (stored := self._stored) and stored.id in open and stored.generation == generation:
            yield m.Stored(*about, stored.id, stored.files, stored.decided)
        if self._prepared:
            decided, state = self._prepared
            yield m.Prepared(*about, decided.id, decided.hash, state.hashes, state.masters_hash)
        for (step, of_generation), files in self._written.items():
            if of_generation == generation:
                yield m.Written(*about, step, files)
