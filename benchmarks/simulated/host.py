"""A host that follows tables and makes reports. Its work only takes time, of cores and links.

An owner's work and the transfers go first, and the passes get the cores that those leave.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from random import Random
from statistics import fmean
from typing import NamedTuple

from benchmarks.simulated.machine import CORES, Machine
from samebits.fleet import messages as m
from samebits.optim import newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.store.checkpoints.shards import BlockRange, Shard

HASHES = m.Hashes(bytes(2048), (bytes(16), bytes(16)))
TERM_FLAGS = 0x3F800000
BLOCKS = (BlockRange(0, 1, 4),)
BACKWARD = 0.62  # of a leaf's time
# Bytes for each value.
STATE_BYTES, SUM_BYTES, FRAME_BYTES, DIFFERENCE_BYTES = 16, 0.95, 0.5, 0.33
READ_RATE, WRITE_RATE = 30e6, 20e6  # bytes a second
# Core-seconds, on a usual machine with nothing stolen.
A_BYTE = 5e-9  # sent or received
CODING, ADDING, UPDATING, APPLYING = 2e-9, 0.9e-9, 45e-9, 2.4e-9  # for each value
UPDATE_CORES, APPLYING_CORES = 6.5, 4.0  # which that work keeps busy. An update ends on one.
UPDATE_BESIDE_PASSES = 0.64  # of its speed alone
PASSES_LOSE = 1.35  # cores for each that other work takes, since ranks wait for each other
SUM_SECONDS = 0.7  # from a total's last frame until the leader has its squares
RELAY_SECONDS = 1.0  # after which others pass on a few slow owners' differences


class Job(NamedTuple):
    spec: Spec
    leaf_seconds: float  # on a usual host alone
    flop_seconds: float  # of one core, for Muon
    has_lanes: bool  # without which passes never pause
    has_sum: bool
    has_padding: bool
    sizes: list[int]
    flops: list[int]
    values: int

    @staticmethod
    def of(spec: Spec, leaf_seconds: float, a_flop: float, *traits: bool) -> "Job":
        shards = shards_of(spec)
        sizes = [shard.size for shard in shards]
        flops = [optimizer.is_muon(spec, x.info) and newton_schulz.flops(x.shape) for x in shards]
        return Job(spec, leaf_seconds, a_flop, *traits, sizes, flops, sum(sizes))

    def length(self, claim: m.Claim) -> float:
        """Of its rows, over the mean of all. With padding, rows differ up to fourfold."""
        if not self.has_padding:
            return 1
        return fmean(Random(f"{claim.id.step} {x}").uniform(0.4, 1.6) for x in claim.leaves)

    def update_cost(self, shard: int) -> float:
        return self.flop_seconds * self.flops[shard] + UPDATING * self.sizes[shard]


@dataclass
class Owned:
    """What is left to do for a shard: bytes to get, and then core-seconds."""

    tenure: m.Serial
    donor: str
    to_get: float
    to_redo: float
    step: int | None = None
    totals: dict[m.TryId, int] = field(default_factory=dict)
    whole_at: float = math.inf
    summed: m.TryId | None = None
    updating: m.Decided | None = None
    to_update: float = 0.0
    to_write: dict[int, float] = field(default_factory=dict)


@dataclass(eq=False)
class Pass:
    claim: m.Claim
    left: float  # in leaves
    length: float
    seconds: float = 0.0
    unsent: float = 0.0  # of its frames, which are 1 in all
    is_sent: bool = False

    @property
    def bits(self) -> int:
        return (1 << self.claim.count) - 1 << self.claim.leaf

    @property
    def made(self) -> float:
        return max(1 - self.left / BACKWARD, 0)

    def as_leaves(self) -> list[m.Leaf]:
        claim = self.claim
        made = int(20 * self.made) / 20 if self.left and claim.count == 1 else None
        result = None if self.left else m.LeafResult(1.0, 1, {}, (), self.seconds / claim.count)
        return [m.Leaf(claim.id, x, True, result, claim.count, made) for x in claim.leaves]


class Network:
    """Every owner has its part of all that was `sent`, in leaves' frames, to take in that order."""

    def __init__(self) -> None:
        self.hosts: dict[str, Host] = {}
        self.sent = 0.0


class Host:
    """`moments` has when it reached each phase of a step."""

    def __init__(self, name: str, job: Job, network: Network, seed: str, ready_at: float):
        self.name, self.job, self._network, self.machine = name, job, network, Machine(seed)
        self.table = m.Table(m.Serial(), 0)
        self.owned: dict[int, Owned] = {}
        self.given_up: dict[int, Owned] = {}
        self.passes: list[Pass] = []
        self.arriving = deque[tuple[float, Pass]]()  # with what was sent up to its last frame
        self.differences = 0.0  # bytes that it has yet to send
        self.moments: dict[tuple[str, int], float] = {}
        self.doing = "idle"
        self._taken, self._values = network.sent, 0
        self._facts: dict[tuple[type, int, object], m.Fact] = {}
        self._ready_at, self._to_apply = ready_at, dict[int, float]()
        self._reports, self._named_at = 0, 0.0

    def follow(self, table: m.Table, now: float) -> None:
        before, self.table = self.table, table.after(self.table)
        roster, commit = self.table.roster, self.table.commit
        if not (roster and commit):
            return
        if roster is not before.roster:
            self._follow_owners(roster, commit)
        if commit is not before.commit:
            steps, cost = [x.id.step for x in commit.passes], APPLYING * self.job.values
            if steps and steps[-1] not in self._to_apply:
                self._named_at = now
            self._to_apply = {step: self._to_apply.get(step, cost) for step in steps}
            self.passes = [x for x in self.passes if x.claim.id.step in steps]
        self.passes += [Pass(x, x.count, self.job.length(x)) for x in self.table.claims]

    def tick(self, now: float, seconds: float) -> None:
        self.machine.go_on(seconds)
        if not (self.table.roster and self.table.commit):
            self.doing = "starting"
            return
        machine, running = self.machine, self._running()
        states = self._get_states(seconds, self.table.commit)
        frames = self._add(machine.receiving * seconds - states)
        nbytes = self._send(machine.sending * seconds) + states + frames
        others = A_BYTE * nbytes + ADDING * frames / FRAME_BYTES + self._apply(now, seconds)
        is_paused = self.job.has_lanes and not self.table.has_leaves_left
        cores = self._update_cores(is_beside_passes=bool(running) and not is_paused)
        update = self._own(cores * machine.in_updates * seconds, self.table.commit, now)
        self.doing = "update" if update else "passes" if running else "idle"
        if now < self._ready_at:
            self.doing = "starting"
        if running:
            left = CORES * machine.in_passes * seconds - PASSES_LOSE * (others + update)
            self._compute(running, now, seconds, 0 if update and is_paused else max(left, 0))
        self._write(WRITE_RATE * seconds)

    def report(self, now: float) -> m.Report:
        self._reports += 1
        facts, self._facts = tuple(self._facts.values()), {}
        leaves = tuple(leaf for each in self.passes for leaf in each.as_leaves())
        ready = tuple(x for x, left in self._to_apply.items() if not left and now >= self._ready_at)
        room, number = int(not self._running()), self._reports
        sums = int(self.job.has_sum)
        return m.Report(
            number, self.table.serial, facts, leaves, room, ready, (), number, sums=sums
        )

    def _say(self, fact: m.Fact, about: object = None) -> None:
        self._facts[type(fact), fact.shard, about] = fact

    def _running(self) -> Pass | None:
        return next((x for x in self.passes if x.left), None)

    def _update_cores(self, is_beside_passes: bool) -> float:
        left = sum(x.to_update + x.to_redo for x in self.owned.values())
        if left <= UPDATING * self.job.sizes[next(iter(self.owned), 0)]:
            return 1
        return UPDATE_CORES * (UPDATE_BESIDE_PASSES if is_beside_passes else 1)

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
                redo = increments * self.job.update_cost(shard)
                self.owned[shard] = Owned(owner.tenure, "", nbytes, redo)
        self.owned = dict(sorted(self.owned.items(), key=lambda x: -self.job.sizes[x[0]]))
        self._values = sum(self.job.sizes[shard] for shard in self.owned)

    def _compute(self, running: Pass, now: float, seconds: float, core_seconds: float) -> None:
        coding = CODING * self.job.values / running.claim.count
        cost = CORES * self.job.leaf_seconds * running.length + coding
        made, done = running.made, min(core_seconds / cost, running.left)
        running.seconds += seconds
        running.left -= done
        if running.left < done / 2:
            running.left = 0
            for leaf in running.claim.leaves:
                self.moments[f"leaf {leaf}", running.claim.id.step] = now
        running.unsent += running.made - made

    def _send(self, most: float) -> float:
        """Returns its bytes. Differences and frames share the link."""
        for_differences = min(self.differences, most / 2 if self._running() else most)
        self.differences -= for_differences
        left, a_leaf = most - for_differences, FRAME_BYTES * self.job.values
        for each in (x for x in self.passes if not x.is_sent):
            part = min(each.unsent, max(left, 0) / a_leaf)
            each.unsent -= part
            self._network.sent += part
            left -= part * a_leaf
            if not (each.left or each.unsent):
                each.is_sent = True
                for host in self._network.hosts.values():
                    host.arriving.append((self._network.sent, each))
        return most - left

    def _add(self, most: float) -> float:
        """Takes up to so many bytes of frames, and returns how many."""
        before, a_leaf = self._taken, FRAME_BYTES * self._values
        self._taken = min(self._network.sent, before + most / a_leaf if a_leaf else math.inf)
        while self.arriving and self.arriving[0][0] <= self._taken:
            _, each = self.arriving.popleft()
            for shard, owned in self.owned.items():
                self._note_added(shard, owned, each.claim.id, each.bits)
        return (self._taken - before) * a_leaf

    def _note_added(self, shard: int, owned: Owned, id: m.TryId, leaves: int) -> None:
        if leaves & ~owned.totals.get(id, 0):
            owned.totals[id] = total = owned.totals.get(id, 0) | leaves
            bits = total.to_bytes(total.bit_length() // 8 + 1, "little")
            self._say(m.Added(shard, owned.tenure, id, bits), id)

    def _get_states(self, seconds: float, commit: m.Commit) -> float:
        """Returns their bytes. A donor's totals and kept frames come with them."""
        hosts, got = self._network.hosts, 0.0
        for shard, owned in self.owned.items():
            if not owned.to_get or seconds <= 0 or (owned.donor and owned.donor not in hosts):
                continue
            donor = hosts.get(owned.donor)
            rate = min(donor.machine.sending, self.machine.receiving) / 2 if donor else READ_RATE
            nbytes = min(owned.to_get, rate * seconds)
            owned.to_get -= nbytes
            seconds -= nbytes / rate
            got += nbytes
            if not owned.to_get:
                given, owned.donor = donor and donor.given_up.get(shard), ""
                kept = [(x.claim.id, x.bits) for y in hosts.values() for x in y.passes if x.is_sent]
                for id, leaves in [*kept, *(given.totals.items() if given else ())]:
                    if id.step > commit.step:
                        self._note_added(shard, owned, id, leaves)
        return got

    def _apply(self, now: float, seconds: float) -> float:
        """Returns the core-seconds. The other hosts' differences must have come."""
        step = next((step for step, left in self._to_apply.items() if left), None)
        if step is None:
            return 0
        if self._to_apply[step] == APPLYING * self.job.values:
            late = [bool(host.differences) for host in self._network.hosts.values()]
            if sum(late) > (now > self._named_at + RELAY_SECONDS) * len(late) / 4:
                return 0
        used = min(self._to_apply[step], APPLYING_CORES * self.machine.in_passes * seconds)
        self._to_apply[step] -= used
        if self._to_apply[step]:
            return used
        self.moments["ready", step] = now
        return used + A_BYTE * DIFFERENCE_BYTES * self.job.values

    def _own(self, most: float, commit: m.Commit, now: float) -> float:
        """Sums and updates for up to so many core-seconds, and returns those that it used."""
        decided, id, left = self.table.decided, commit.open[0].id if commit.open else None, most
        whole = (1 << self.job.spec.leaves(commit.step + 1)) - 1
        for shard, owned in self.owned.items():
            if owned.to_redo and not owned.to_get:
                used = min(owned.to_redo, left)
                owned.to_redo -= used
                left -= used
            if owned.to_get or owned.to_redo:
                continue
            if owned.step != commit.step:
                owned.step, owned.whole_at = commit.step, math.inf
                self._say(m.Settled(shard, owned.tenure, commit.step, HASHES))
            if id and owned.summed != id and owned.totals.get(id) == whole:
                owned.whole_at = min(owned.whole_at, now)
                if now >= owned.whole_at + SUM_SECONDS:
                    owned.summed, self.moments["summed", id.step] = id, now
                    self._say(m.Summed(shard, owned.tenure, id, "1", 1.0, 0.5, TERM_FLAGS))
            if decided and decided.id == id == owned.summed and owned.updating != decided:
                owned.updating, owned.to_update = decided, self.job.update_cost(shard)
            if decided and owned.to_update:
                used = min(owned.to_update, left)
                owned.to_update -= used
                left -= used
                if not owned.to_update:
                    self._prepare(shard, owned.tenure, decided, now)
        return most - left

    def _prepare(self, shard: int, tenure: m.Serial, decided: m.Decided, now: float) -> None:
        files = (Shard(decided.id.step, 1, shard, 0, "", BLOCKS, has_sums=True),)
        self._say(m.Stored(shard, tenure, decided.id, files, decided.hash))
        self._say(m.Prepared(shard, tenure, decided.id, decided.hash, HASHES))
        self.moments["prepared", decided.id.step] = now
        others = len(self._network.hosts) - 1
        self.differences += DIFFERENCE_BYTES * self.job.sizes[shard] * others

    def _write(self, nbytes: float) -> None:
        for save in self.table.saves or ():
            for shard in self.owned.keys() & save.missing:
                owned = self.owned[shard]
                left = owned.to_write.setdefault(save.step, STATE_BYTES * self.job.sizes[shard])
                if left and owned.step is not None and nbytes > 0:
                    owned.to_write[save.step], nbytes = max(left - nbytes, 0), nbytes - left
                    if not owned.to_write[save.step]:
                        files = (Shard(save.step, 1, shard, 0, "", BLOCKS),)
                        self._say(m.Written(shard, owned.tenure, save.step, files), save.step)
