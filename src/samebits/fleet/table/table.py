"""The leader's table. Reports only update what it knows, and `advance` takes the next steps."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from samebits.errors import SamebitsError
from samebits.fleet import messages as m
from samebits.fleet.table.checks import Checks
from samebits.fleet.table.hosts import FleetHost, HostView
from samebits.fleet.table.leaves import Leaves, has_time
from samebits.fleet.table.owners import Owners
from samebits.fleet.table.paces import Paces
from samebits.fleet.table.saves import Saves, WholeSave
from samebits.fleet.table.scores import Scoring
from samebits.fleet.table.status import Status
from samebits.fleet.table.steps import Steps, digest_of
from samebits.fleet.table.waits import Waits
from samebits.optim import quanta
from samebits.optim.state_shards import shards_of
from samebits.results import held_out
from samebits.results.record import StepRecord
from samebits.spec import Spec
from samebits.store.checkpoints.shards import Shard
from samebits.store.log.parts import Checkpoint

Item = TypeVar("Item")
ROLL_CALL = 0.2  # of its patience, for which a new leader waits to hear every host
# Of an update's time. With fewer passes left for each host, they pause for it. That ends it sooner,
# but leaves cores idle. See journal/calm-step.md.
ENOUGH_PASSES = 0.5
NEARLY_USUAL = 0.7  # the least pace at which a host that owns nothing is the first heir
# A look takes about a fifth of this for each shard. A leader that never rests reads no heartbeat.
REST_A_SHARD, SHARDS_WITHOUT_REST = 1e-4, 500


class WholeStep(NamedTuple):
    """A step that can be committed, with the files of its increment."""

    record: StepRecord
    files: tuple[Shard, ...]


class FleetTable:
    """The table of the `leader` of `generation`, from the last checkpoint of `chain` on.

    The hosts' processes began in generation `fleet`. If that is an earlier one, it takes over what
    they hold. No leaf after step `until` is given out, and the caller may lower that. After a
    `failure`, such as a step that isn't finite, nothing more is decided. Nor is it while the table
    `lacks_room`, since some shard of a host that has gone fits on no other.
    """

    def __init__(
        self,
        spec: Spec,
        leader: str,
        generation: int,
        fleet: int,
        chain: tuple[Checkpoint, ...],
        until: int,
        patience: float,
        watchdog: float,
        now: float,
        has_checks: bool = False,
        part_by_part: bool = False,
        scoring: Scoring | None = None,
        digest_only: int = 0,
    ) -> None:
        self._leader, self._scoring = leader, scoring or Scoring()
        self.checks = Checks(leader, has_checks)
        self._spec, self._shards = spec, shards_of(spec)
        self._summed = [shard.number for shard in self._shards if shard.uses]
        self.until, self._digest_only = until, digest_only
        self.failure: SamebitsError | None = None
        self._serial = m.Serial(generation, 0)
        self._hosts: dict[str, HostView] = {}
        self._owners = Owners(spec, self._next_serial)
        self._leaves = Leaves(patience, self._next_serial)
        self._steps = Steps(spec, self._shards, fleet, chain, part_by_part)
        self._status = Status(spec, self._shards, generation, self._owners, self._steps)
        self._saves = Saves(len(self._shards), generation)
        self._paces, self._waits = Paces(), Waits(leader, patience, watchdog)
        self._roll_call_until = now + ROLL_CALL * patience if fleet < generation else None
        self._taken_over: Sequence[m.Ownership] = ()  # as the roll call found them
        self._parts: dict[str, tuple[m.Serial, object]] = {}  # of tables, and when each changed
        self._whole: tuple[list[m.Hashes], WholeStep] | None = None
        self._committing: list[m.Hashes] = []
        self._concluded = m.Serial()
        self._may_even_out = self.lacks_room = False
        self.may_commit = True  # unless the caller holds the next step back
        self._to_drop: dict[str, str] = {}
        self.owing: set[str] = set()  # the hosts that have work to do on a shard
        self._step_began = now
        self._wanted_step = 0
        self._rests_until = now

    @property
    def step(self) -> int:
        """The last that is committed."""
        return self._steps.step

    @property
    def is_ready(self) -> bool:
        """Whether the shards have been seen to add up to the first digest."""
        return self._steps.is_vouched

    @property
    def owners(self) -> list[str]:
        """The host of each shard."""
        return [owner.host for owner in self._owners.of]

    def shun(self, hosts: Sequence[set[str]]) -> None:
        """Gives each shard another first owner than these, as far as the rest have room."""
        self._owners.shunned = hosts

    @property
    def is_saving(self) -> bool:
        return bool(self._saves)

    @property
    def is_near_a_commit(self) -> bool:
        """Whether half of the owners are done with the next step."""
        return self._saves.is_near_a_commit

    @property
    def is_handing_over(self) -> bool:
        leavers = {name for name, view in self._hosts.items() if view.host.is_leaving}
        return any(x.host in leavers or x.donor in leavers for x in self._owners.of)

    @property
    def is_closing(self) -> bool:
        """Whether the next step needs no more passes."""
        commit = self._steps.commit
        last = commit.held_out if self._is_scored(self.step + 1) else self._steps.next
        leaves = last and self._leaves.tries.get(last.id)
        return bool(leaves and len(leaves.results) == leaves.count)

    def set_members(self, hosts: Iterable[FleetHost], now: float) -> None:
        """All hosts that may work now. The log must name them already."""
        views = {}
        for host in hosts:
            view = self._hosts.get(host.member.name) or HostView(host, self._next_serial(), now)
            view.host = host
            views[view.name] = view
        if views.keys() != self._hosts.keys():
            self._rests_until = now
        self._hosts = views

    def give_back(self, name: str) -> None:
        """A host that missed the takeover still has its shards, which saves their rebuilds."""
        for shard, owner in enumerate(self._taken_over):
            if owner.host == name and not self._status.has_state(shard):
                self._owners.renew(shard, name)

    def has_room_without(self, names: Collection[str]) -> bool:
        """Whether the other hosts that stay could hold all shards."""
        able = {name: cores for name, cores in self._able_heirs().items() if name not in names}
        if any(self._hosts[name].capacity is None for name in able):
            return True
        self._note_capacities()
        return self._owners.heirs(able, self._status.has_state) is not None

    def on_report(self, name: str, report: m.Report, now: float) -> None:
        if not (name in self._hosts and self._hosts[name].take(report, now)):
            return
        self._status.add(report.facts)
        self.checks.note(name, report.checked)
        for fact in report.facts:
            if isinstance(fact, m.Written):
                self._saves.add(fact)
        if self._roll_call_until is not None:
            if report.roster:
                self._hosts[name].had_a_table = True
                self._owners.adopt(report.roster.owners)
            if report.commit:
                self._steps.adopt(report.commit)

    def advance(self, now: float) -> None:
        """Takes time for each shard and leaf, so call it on a timer and not for each report."""
        if now < self._rests_until:
            return
        self._rests_until = now + REST_A_SHARD * (len(self._shards) - SHARDS_WITHOUT_REST)
        if self._roll_call_until is not None:
            has_all = all(host.has_reported for host in self._hosts.values())
            if not has_all and now < self._roll_call_until:
                return
            self._end_the_roll_call()
            self._compare_committed_leaves(now)
        self._place_shards()
        if self.lacks_room:
            self._whole, self._to_drop = None, {}
            self._saves.make_way(0, 0, 0, now)
            self._publish(self.until)
            return
        self._note_leaves(now)
        self.failure = self.failure or self._leaves.difference
        try:
            if not self.failure:
                self._advance_the_step(now)
        except SamebitsError as error:
            self.failure = error
        last = self._last_to_give_out()
        self._look_ahead(last)
        if self._leaves.tries.keys() != {each.id for each in self._steps.commit.passes}:
            self._note_leaves(now)
        self._leaves.give_out(self._hosts.values(), last, now)
        self._leaves.give_spares(self._hosts.values(), last, now)
        self._wanted_step = self._leaves.wanted_step(self._hosts.values(), last, now)
        work = self._status.work_by_host(save for save in self._saves.wanted() if not save.waits)
        self.owing = work.owing
        if self.may_commit and self.step < self.until and not self._lacks_a_base():
            at_the_store = len(work.storing) + len(work.rebuilding)
            self._saves.make_way(len(work.updating), len(work.done), at_the_store, now)
        else:  # The step or a stop waits for the save.
            self._saves.make_way(0, 0, 0, now)
        loads = {name: load.work for name, load in self._owners.loads().items()}
        here, following = self._hosts.keys(), self._steps.next
        self._paces.behind = self._leaves.behind(self._hosts.values(), now)
        self._paces.note(work.updating & here, work.done & here, loads, now)
        leaves = self._leaves.tries.get(following.id) if following else None
        self._to_drop = self._waits.to_drop(self._hosts, loads, work, leaves, now)
        self._publish(last)

    def hosts_with_news(self) -> list[str]:
        """Send these their tables now. Send all of them theirs with each heartbeat."""
        changed = max((serial for serial, _ in self._parts.values()), default=m.Serial())
        return [
            name
            for name, host in self._hosts.items()
            if host.told < max([changed, host.joined, *(x.serial for x in host.unseen_claims)])
            or host.unanswered >= m.MOST_UNHEARD // 2
            or (name == self._leader and host.told < self._concluded)
        ]

    def table_for(self, name: str) -> m.Table:
        host = self._hosts[name]
        host.told, host.unanswered = self._serial, 0
        claims, is_leaving = tuple(host.unseen_claims), host.host.is_leaving
        table = m.Table(self._serial, host.report.number, claims=claims, is_leaving=is_leaving)
        news = {key: part for key, (at, part) in self._parts.items() if at > host.report.seen}
        conclusions = self.checks.conclusions if name == self._leader else ()
        table = replace(table, digest_only=self._digest_only, wanted_step=self._wanted_step)
        return replace(table, conclusions=conclusions, **news)

    def take_whole_step(self, names: Sequence[str], now: float) -> WholeStep | None:
        """The next step, once. Its record has the rows and seconds of these hosts, in order."""
        decided = self._steps.decided
        if self.failure or self._committing or not (self._whole and decided):
            return None
        if not self.checks.allow_a_commit(self._hosts):
            return None
        self._committing, (record, files) = self._whole
        rows, seconds = dict.fromkeys(names, 0), dict.fromkeys(names, 0.0)
        for name, result in self._leaves.tries[decided.id].results.values():
            rows[name] += self._spec.graph.leaf_rows
            seconds[name] += result.seconds
        record = replace(
            record,
            digest=digest_of(self._committing),
            seconds=now - self._step_began,
            rows=tuple(rows.values()),
            compute=tuple(round(each, 4) for each in seconds.values()),
        )
        self._step_began = now
        return WholeStep(record, files)

    def on_committed(self, chain: tuple[Checkpoint, ...]) -> None:
        """The log has the step that was taken, and its increment, which ends this `chain`."""
        self._steps.on_committed(chain, self._committing)
        self._whole, self._committing, self._may_even_out = None, [], True
        self._status.forget_older_steps()
        self._paces.on_committed(self.seconds_of_passes())
        self._waits.on_committed(self.seconds_of_passes())

    def begin_save(self) -> None:
        """Has the committed step saved in full. Steps go on meanwhile."""
        self._saves.begin(self.step, self._steps.digest)

    def whole_save(self) -> WholeSave | None:
        return self._saves.whole()

    def on_saved(self, step: int, chain: tuple[Checkpoint, ...]) -> None:
        """That full save is committed or given up. `chain` is now the committed step's."""
        self._saves.end(step)
        self._steps.commit = replace(self._steps.commit, chain=chain)

    def released(self, now: float) -> list[str]:
        """The leavers that have handed over their shards and leaves, and have no time for more."""
        needed = {name for owner in self._owners.of for name in (owner.host, owner.donor)}
        leavers = (name for name, view in self._hosts.items() if not has_time(view, now))
        if self._roll_call_until is not None:
            return []
        return [name for name in leavers if not (name in needed or self._leaves.is_awaited(name))]

    def seconds_of_passes(self) -> float:
        """For the next step, if the hosts shared its leaves evenly."""
        rounds = self._spec.leaves(self.step + 1) / max(len(self._hosts), 1)
        return max(rounds, 1) * self._leaves.usual_seconds

    def to_drop(self) -> dict[str, str]:
        """The hosts that hold up the job, and why. The caller knows which it can spare."""
        return self._to_drop

    def excuse_waits_until(self, time: float) -> None:
        """For an outage of the store."""
        self._waits.excuse_until(time)

    def _next_serial(self) -> m.Serial:
        self._serial = self._serial._replace(number=self._serial.number + 1)
        return self._serial

    def _end_the_roll_call(self) -> None:
        """A host's processes may be newer than the last roster that any host has."""
        self._roll_call_until, self._taken_over = None, tuple(self._owners.of)
        for shard, owner in enumerate(self._taken_over):
            if owner.host in self._hosts and not self._hosts[owner.host].had_a_table:
                self._owners.renew(shard, owner.host)

    def _compare_committed_leaves(self, now: float) -> None:
        """The last leader may have seen two results during a commit, and never logged that."""
        reported = (leaf.id for host in self._hosts.values() for leaf in host.report.leaves)
        committed = (id for id in reported if 0 < id.step <= self.step)
        self._leaves.open({id: self._spec.leaves(id.step) for id in committed})
        self._leaves.note(self._hosts.values(), now)

    def _paced_cores(self) -> dict[str, float]:
        """Of the hosts that stay."""
        paces, views = self._paces.of, self._hosts.values()
        return {x.name: x.host.cores * paces.get(x.name, 1) for x in views if not x.host.is_leaving}

    def _able_heirs(self) -> dict[str, float]:
        """A joiner has no pace yet, so the usual one is the best that counts.

        Or any owner that was a little faster would inherit before a host that owns nothing.
        For the same reason, such a host counts as usual if its leaves are only a little slower.
        """
        owning, able = {each.host for each in self._owners.of}, {}
        for name, paced in self._paced_cores().items():
            cores = self._hosts[name].host.cores
            is_usual = paced >= cores * (1 if name in owning else NEARLY_USUAL)
            able[name] = cores if is_usual else paced
        return able

    def _note_capacities(self) -> None:
        """If the first shards don't fit those, they get the even loads that the shapes allow."""
        owners, views = self._owners, self._hosts.values()
        owners.capacities = {x.name: x.capacity for x in views if x.capacity is not None}
        is_first = all(owner.tenure == m.Serial() for owner in owners.of)
        if is_first and owners.heirs(self._able_heirs(), self._status.has_state) is None:
            owners.capacities = {}

    def _place_shards(self) -> None:
        """Loads are evened out just after a commit, when a move holds up the next one least."""
        staying, able = self._paced_cores(), self._able_heirs()
        # A host that is still starting would hold up the commit.
        started = {name: n for name, n in staying.items() if self._hosts[name].has_reported}
        if not self.is_ready and not any(owner.host for owner in self._owners.of):
            started = staying
        owning = {owner.host for owner in self._owners.of}
        heirs = {name: n for name, n in able.items() if name in started or name in owning}
        self._note_capacities()
        self.lacks_room = not any(
            self._owners.replace_the_gone(each, self._hosts.__contains__, self._status.has_state)
            for each in (heirs or able, able)
        )
        if self._may_even_out and not self.lacks_room:
            # A joiner's link is busy with its first weights, and an unsaved shard has two states.
            warm = owning | {x for x in started if self._hosts[x].has_had_weights}
            ready = {x: n for x, n in started.items() if x in warm}
            earlier = (save for save in self._saves.wanted() if save.step < self.step)
            unsaved = {shard for save in earlier for shard in save.missing}
            self._owners.even_out(ready, lambda x: x not in unsaved and self._status.has_state(x))
            self._may_even_out = False

    def _note_leaves(self, now: float) -> None:
        self._leaves.open({each.id: self._count(each) for each in self._steps.commit.passes})
        self._leaves.note(self._hosts.values(), now)
        for leaves in self._leaves.tries.values():
            shards = () if leaves.id.is_held_out else self._summed
            leaves.note_totals((self._status.added(shard, leaves.id) for shard in shards), now)
        owners = enumerate(self._owners.of)
        if any(owner.donor or not self._status.has_state(shard) for shard, owner in owners):
            self._leaves.put_off(now)
        if ahead := self._steps.commit.ahead:  # Its frames wait for the commit.
            leaves = self._leaves.tries[ahead.id]
            leaves.due_from |= dict.fromkeys(leaves.results, now)

    def _is_scored(self, step: int) -> bool:
        return self._scoring.is_due(self._spec, step)

    def _count(self, step: m.OpenStep) -> int:
        if step.id.is_held_out:
            return len(held_out.leaves(self._spec.graph, step.rows))
        return self._spec.leaves(step.id.step)

    def _last_to_give_out(self) -> int:
        """A held-out pass would wait behind later leaves."""
        if self.step == 0 and quanta.measures(self._spec, 2):  # Step 1 then changes its quanta.
            return min(self.until, 1)
        steps = range(self.step + 1, self.step + 1 + self._spec.open_steps)
        return min([self.until, *filter(self._is_scored, steps)])

    def _look_ahead(self, last_step: int) -> None:
        """A step that is being committed needs no more leaves, whichever owner is lost."""
        steps, hashes = self._steps, self._committing
        leaves = self._leaves.tries.get(steps.next.id) if steps.next else None
        steps.note_leaves(bool(hashes or (leaves and next(leaves.lacking(), None) is None)))
        if not hashes and (decided := steps.decided):
            prepared = _all(self._status.prepared(x, decided) for x in range(len(self._shards)))
            hashes = [each.hashes for each in prepared or ()]
        if hashes:
            steps.look_ahead(hashes, last_step)

    def _advance_the_step(self, now: float) -> None:
        steps, self._whole = self._steps, None
        settled = _all(map(self._status.settled, range(len(self._shards))))
        if settled and not steps.is_vouched:
            steps.vouch([each.hashes for each in settled])
            if self._lacks_a_base():
                self.begin_save()
            if self._serial.generation == steps.fleet:
                self._step_began = now
            return
        if not (steps.is_vouched and steps.next and steps.next.id.step <= self.until):
            return
        id = steps.next.id
        summed = _all(self._status.of_try(m.Summed, shard, id) for shard in self._summed)
        if not (summed and (results := self._leaves.tries[id].all_results())):
            return
        if not (steps.decided or self._has_room_for_an_update()):
            return
        if not steps.decided:
            self.checks.add(steps.settle(summed, results, self._is_scored(id.step)))
            self._concluded = self._next_serial()
            return
        steps.require_same_sums(summed)
        record = self._scored(steps.decided) if steps.decided.is_scored else steps.record
        ready = _all(self._status.ready(shard, steps.decided) for shard in range(len(self._shards)))
        if settled and ready and record and not self._lacks_a_base():
            files = tuple(file for _, files in ready for file in files)
            self._whole = [prepared for prepared, _ in ready], WholeStep(record, files)

    def _has_room_for_an_update(self) -> bool:
        """A capacity counts two states. Any that awaits its full save takes half as much again."""
        unsaved = Counter[str]()
        for save in self._saves.wanted():
            for shard in save.missing if save.step < self.step else ():
                unsaved[self._owners.of[shard].host] += self._shards[shard].size
        loads, capacities = self._owners.loads(), self._owners.capacities
        needed = {name: loads[name].values + values / 2 for name, values in unsaved.items()}
        return all(needed[x] <= capacities[x] for x in needed if x in capacities)

    def _lacks_a_base(self) -> bool:
        """For the first increment. A replay of step 1 alone writes none."""
        return not self._steps.commit.chain and self._digest_only != 1

    def _scored(self, decided: m.Decided) -> StepRecord | None:
        """Opens the held-out pass on the masters that owners have now, and awaits its leaves."""
        steps, rows = self._steps, tuple(self._scoring.rows.values())
        prepared = _all(self._status.prepared(x, decided) for x in range(len(self._shards)))
        if not (prepared and steps.record):
            return None
        id = steps.open_held_out(tuple(each.masters for each in prepared), rows)
        results = self._leaves.tries[id].all_results() if id in self._leaves.tries else None
        return self._scoring.scored(self._spec, steps.record, results) if results else None

    def _publish(self, last_step: int) -> None:
        enough = ENOUGH_PASSES * self._paces.usual_seconds * len(self._hosts)
        members = tuple(view.host.member for view in self._hosts.values())
        judges = tuple(name for name, view in self._hosts.items() if view.has_reported)
        parts = {
            "roster": m.Roster(members, tuple(self._owners.of), judges),
            "commit": self._steps.commit,
            "decided": self._steps.decided,
            "saves": self._saves.wanted(),
            "has_leaves_left": self._leaves.seconds_unclaimed(last_step) > enough,
        }
        for key, part in parts.items():
            if part is not None and (key not in self._parts or self._parts[key][1] != part):
                self._parts[key] = self._next_serial(), part


def _all(items: Iterable[Item | None]) -> list[Item] | None:
    """The items, unless one is missing."""
    found = []
    for item in items:
        if item is None:
            return None
        found.append(item)
    return found
