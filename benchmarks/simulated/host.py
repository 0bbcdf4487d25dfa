"""A host that follows tables and makes reports. Its rates are those of journal/calm-step.md."""

import math
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from samebits.fleet import messages as m
from samebits.optim import newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.store.checkpoints.shards import BlockRange, Shard

HASHES = m.Hashes(bytes(2048), (bytes(16), bytes(16)))
TERM_FLAGS = 0x3F800000
BLOCKS = (BlockRange(0, 1, 4),)
IN_A_JOB = 1.05  # times a leaf alone, for its frames and other hosts', with nothing stolen
BACKWARD = 0.62  # of a leaf's time
SECONDS_A_FLOP, SECONDS_A_VALUE = 1.1e-12, 12e-9  # of an update, while passes pause
UPDATE_BESIDE_PASSES, PASSES_BESIDE_UPDATE = 0.64, 0.48  # of their speeds alone
STATE_BYTES, SUM_BYTES = 16, 0.95  # for each value
LINK_RATE, READ_RATE, WRITE_RATE = 150e6, 30e6, 20e6  # bytes a second
FRAMES_SECONDS, WEIGHTS_SECONDS = 1.5, 0.8  # after a leaf's end, and after a commit
STOLEN_IN_UPDATES = 1.4  # times as much, since their threads often sleep
STOLEN_SPANS = 20.0, 400.0  # seconds, over which other tenants' two kinds of load change


class Job(NamedTuple):
    spec: Spec
    leaf_seconds: float  # on a usual host alone
    has_lanes: bool  # without which passes never pause
    first_weights_seconds: float
    sizes: list[int]
    update_seconds: list[float]

    @staticmethod
    def of(spec: Spec, leaf_seconds: float, has_lanes: bool) -> "Job":
        shards = shards_of(spec)
        sizes = [shard.size for shard in shards]
        flops = [optimizer.is_muon(spec, x.info) and newton_schulz.flops(x.shape) for x in shards]
        pairs = zip(flops, sizes, strict=True)
        seconds = [SECONDS_A_FLOP * ops + SECONDS_A_VALUE * size for ops, size in pairs]
        return Job(spec, leaf_seconds, has_lanes, 11e-9 * sum(sizes), sizes, seconds)


@dataclass
class Owned:
    """What is left to do for a shard: bytes to get, and then seconds of the cores."""

    tenure: m.Serial
    donor: str
    to_get: float
    to_redo: float
    step: int | None = None
    totals: dict[m.TryId, int] = field(default_factory=dict)
    summed: m.TryId | None = None
    updating: m.Decided | None = None
    to_update: float = 0.0
    to_write: dict[int, float] = field(default_factory=dict)


@dataclass
class Pass:
    left: float = 1.0
    seconds: float = 0.0
    arrives_at: float = math.inf
    sent_for: m.Roster | None = None

    def as_leaf(self, id: m.TryId, leaf: int) -> m.Leaf:
        if self.left:
            return m.Leaf(id, leaf, made=max(int(20 * (1 - self.left / BACKWARD)) / 20, 0))
        return m.Leaf(id, leaf, result=m.LeafResult(1.0, 1, {}, (), self.seconds))


class Host:
    def __init__(self, name: str, job: Job, hosts: dict[str, "Host"], seed: str, ready_at: float):
        self.name, self.job, self._hosts, self._random = name, job, hosts, Random(seed)
        self.slowness = self._random.lognormvariate(0, 0.1)
        self._tenants = [self._random.gauss(0, 1) for _ in STOLEN_SPANS]
        self.table = m.Table(m.Serial(), 0)
        self.owned: dict[int, Owned] = {}
        self.given_up: dict[int, Owned] = {}
        self.passes: dict[tuple[m.TryId, int], Pass] = {}
        self.facts: list[m.Fact] = []
        self._first_ready_at, self._ready_at = ready_at, dict[int, float]()
        self._reports, self._wants = 0, (0, tuple[int, ...]())
        self.doing = "idle"

    def follow(self, table: m.Table, now: float) -> None:
        before, self.table = self.table, table.after(self.table)
        roster, commit = self.table.roster, self.table.commit
        if not (roster and commit):
            return
        if roster is not before.roster:
            self._follow_owners(roster, commit)
        open = {each.id for each in commit.open}
        late = max(now + WEIGHTS_SECONDS, self._first_ready_at)
        self._ready_at = {id.step: self._ready_at.get(id.step, late) for id in open}
        self.passes = {key: each for key, each in self.passes.items() if key[0] in open}
        self.passes |= {(claim.id, claim.leaf): Pass() for claim in self.table.claims}

    def tick(self, now: float, seconds: float) -> None:
        stolen = self._stolen(seconds)
        if not (self.table.roster and self.table.commit):
            self.doing = "starting"
            return
        running = self._running()
        for_updates = (1 - min(STOLEN_IN_UPDATES * stolen, 0.55)) ** 2.2 / self.slowness
        for_passes = (1 - 1.23 * stolen) / self.slowness / IN_A_JOB
        is_updating = any(x.to_update or (x.to_redo and not x.to_get) for x in self.owned.values())
        if is_updating and self._pauses():
            for_passes = 0
        elif is_updating and running:
            for_updates *= UPDATE_BESIDE_PASSES
            for_passes *= PASSES_BESIDE_UPDATE
        self.doing = "update" if is_updating else "passes" if running else "idle"
        if now < self._first_ready_at:
            self.doing = "starting"
        self._compute(now, seconds, for_passes / self.job.leaf_seconds)
        self._send_frames(now, self.table.roster)
        self._get_shards(seconds, self.table.commit)
        self._own(for_updates * seconds, self.table.commit)
        self._write(WRITE_RATE * seconds)

    def report(self, now: float) -> m.Report:
        self._reports += 1
        facts, self.facts = tuple(self.facts), []
        leaves = tuple(each.as_leaf(*key) for key, each in self.passes.items())
        ready = tuple(sorted(step for step, at in self._ready_at.items() if at <= now))
        room = int(not self._running())
        return m.Report(
            self._reports, self.table.serial, facts, leaves, room, ready, (), self._reports
        )

    def has_news(self, report: m.Report, was_doing: str) -> bool:
        is_summed = any(isinstance(fact, m.Summed) for fact in report.facts)
        last, self._wants = self._wants, (report.room, report.ready)
        return is_summed or last != self._wants or was_doing != self.doing

    def _pauses(self) -> bool:
        return self.job.has_lanes and not self.table.has_leaves_left

    def _running(self) -> Pass | None:
        return next((x for x in self.passes.values() if x.left), None)

    def _stolen(self, seconds: float) -> float:
        for index, span in enumerate(STOLEN_SPANS):
            kept = math.exp(-seconds / span)
            fresh = self._random.gauss(0, math.sqrt(1 - kept**2))
            self._tenants[index] = kept * self._tenants[index] + fresh
        return 0.6 / (1 + math.exp(2.8 - 1.5 * sum(self._tenants)))

    def _follow_owners(self, roster: m.Roster, commit: m.Commit) -> None:
        increments = max(len(commit.chain) - 1, 0)
        for shard, owner in enumerate(roster.owners):
            if shard in self.owned and self.owned[shard].tenure != owner.tenure:
                self.given_up[shard] = self.owned.pop(shard)
            if owner.host != self.name:
                continue
            if shard not in self.owned and not commit.states:
                self.owned[shard] = Owned(owner.tenure, "", 1, 0)
            elif shard not in self.owned and owner.donor:
                nbytes = STATE_BYTES * self.job.sizes[shard]
                self.owned[shard] = Owned(owner.tenure, owner.donor, nbytes, 0)
            elif shard not in self.owned or (self.owned[shard].donor and not owner.donor):
                nbytes = (STATE_BYTES + SUM_BYTES * increments) * self.job.sizes[shard]
                redo = increments * self.job.update_seconds[shard]
                self.owned[shard] = Owned(owner.tenure, "", nbytes, redo)
        self.owned = dict(sorted(self.owned.items(), key=lambda x: -self.job.sizes[x[0]]))

    def _compute(self, now: float, seconds: float, rate: float) -> None:
        if running := self._running():
            running.seconds += seconds
            running.left -= rate * seconds
            if running.left < rate * seconds / 2:
                running.left, running.arrives_at = 0, now + FRAMES_SECONDS

    def _send_frames(self, now: float, roster: m.Roster) -> None:
        for (id, leaf), each in self.passes.items():
            if each.arrives_at > now or each.sent_for is roster:
                continue
            each.sent_for = roster
            for shard, owner in enumerate(roster.owners):
                host = self._hosts.get(owner.host)
                if not (host and host.add(shard, owner.tenure, id, 1 << leaf)):
                    each.sent_for, each.arrives_at = None, now + FRAMES_SECONDS

    def add(self, shard: int, tenure: m.Serial, id: m.TryId, leaves: int) -> bool:
        owned = self.owned.get(shard)
        if not owned or owned.tenure != tenure or owned.donor:
            return False
        if leaves & ~owned.totals.get(id, 0):
            owned.totals[id] = total = owned.totals.get(id, 0) | leaves
            bits = total.to_bytes(total.bit_length() // 8 + 1, "little")
            self.facts.append(m.Added(shard, tenure, id, bits))
        return True

    def _get_shards(self, seconds: float, commit: m.Commit) -> None:
        for shard, owned in self.owned.items():
            if not owned.to_get or seconds <= 0 or (owned.donor and owned.donor not in self._hosts):
                continue
            rate = LINK_RATE if owned.donor else READ_RATE
            owned.to_get, seconds = (
                max(owned.to_get - rate * seconds, 0),
                seconds - owned.to_get / rate,
            )
            if not owned.to_get and owned.donor:
                given, owned.donor = self._hosts[owned.donor].given_up.get(shard), ""
                for id, leaves in given.totals.items() if given else ():
                    if id.step > commit.step:
                        self.add(shard, owned.tenure, id, leaves)

    def _own(self, seconds: float, commit: m.Commit) -> None:
        decided, id = self.table.decided, commit.open[0].id if commit.open else None
        whole = (1 << self.job.spec.leaves(commit.step + 1)) - 1
        for shard, owned in self.owned.items():
            if owned.to_redo and not owned.to_get and seconds > 0:
                owned.to_redo, seconds = max(owned.to_redo - seconds, 0), seconds - owned.to_redo
            if owned.to_get or owned.to_redo:
                continue
            about = shard, owned.tenure
            if owned.step != commit.step:
                owned.step = commit.step
                self.facts.append(m.Settled(*about, commit.step, HASHES))
            if id and owned.summed != id and owned.totals.get(id) == whole:
                owned.summed = id
                self.facts.append(m.Summed(*about, id, "1", 1.0, 0.5, TERM_FLAGS))
            if decided and decided.id == id == owned.summed and owned.updating != decided:
                owned.updating, owned.to_update = decided, self.job.update_seconds[shard]
            if decided and owned.to_update and seconds > 0:
                left = owned.to_update - seconds
                owned.to_update, seconds = max(left, 0), -left
                if not owned.to_update:
                    files = (Shard(decided.id.step, 1, shard, 0, "", BLOCKS, has_sums=True),)
                    self.facts.append(m.Stored(*about, decided.id, files, decided.hash))
                    self.facts.append(m.Prepared(*about, decided.id, decided.hash, HASHES))

    def _write(self, nbytes: float) -> None:
        for save in self.table.saves or ():
            for shard in self.owned.keys() & save.missing:
                owned = self.owned[shard]
                left = owned.to_write.setdefault(save.step, STATE_BYTES * self.job.sizes[shard])
                if left and owned.step is not None and nbytes > 0:
                    owned.to_write[save.step], nbytes = max(left - nbytes, 0), nbytes - left
                    if not owned.to_write[save.step]:
                        files = (Shard(save.step, 1, shard, 0, "", BLOCKS),)
                        self.facts.append(m.Written(shard, owned.tenure, save.step, files))
