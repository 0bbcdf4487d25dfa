"""Hosts that follow a table as real ones do, on a simulated clock, with numbers for tensors."""

import math
from dataclasses import dataclass, field
from functools import cache

import numpy as np
from blake3 import blake3
from msgspec.msgpack import encode
from msgspec.structs import replace

from samebits.fleet import messages as m
from samebits.results import metrics
from samebits.store.checkpoints.shards import BlockRange, Shard
from samebits.training.totals import named

REBUILD_SECONDS, HANDOVER_SECONDS, UPDATE_SECONDS, SAVE_SECONDS = 6.0, 1.0, 1.0, 25.0
STALL_SECONDS = 5.0
REBUILDS_TAKE_FRAMES = True  # A real heir's link may have no room for them.
WRONG = b"the hash of wrong weights"
TERM_FLAGS = int(np.float32(1).view(np.int32))


@cache
def hashes_of(shard, step, open_steps=2):
    def of(*what):
        return blake3(repr((shard, *what)).encode())

    reads = (of("weights", step + later).digest(16) for later in range(1, 1 + open_steps))
    return m.Hashes(of("state", step).digest(2048), tuple(reads))


def masters_of(shard, step):
    return blake3(repr((shard, "masters", step)).encode()).digest(16)


def file_of(shard, step, generation, has_sums):
    ranges = (BlockRange(shard, 1, 4),)
    return Shard(step, generation, shard, 0, "0" * 32, ranges, has_sums=has_sums)


@dataclass
class Owned:
    tenure: m.Serial
    busy_until: float
    donor: str
    step: int | None = None
    totals: dict = field(default_factory=dict)  # each try's leaves
    prepared: m.Decided | None = None
    preparing: m.Decided | None = None
    wrong: set = field(default_factory=set)  # the steps for which it prepared other bits
    saves: dict = field(default_factory=dict)  # when each will be written


class ToyHost:
    def __init__(self, world, name, leaf_seconds, spools):
        self.world, self.name, self.leaf_seconds, self.spools = world, name, leaf_seconds, spools
        self.table = m.Table(m.Serial(), 0)
        self.owned, self.given_up = {}, {}
        self.leaves = {}  # when its parcel's passes end, and the tenures that have got the frames
        self.parcels, self.misfits = (
            {},
            set(),
        )  # each leaf's, and the leaves of those that don't fit
        self.has_sum = False
        self.blocked_since = {}
        self.leaves_at, self.wakes_at = math.inf, 0.0
        self.update_seconds, self.is_stuck = UPDATE_SECONDS, False
        self.is_wrong = False  # It then prepares other bits, and never gets them stored.
        self.frame_seconds, self.arrivals = 0.0, {}  # Its link takes frames in turn.
        self.reports = self.moves = 0
        self._first_said, self._wrong_tries = {}, set()
        self._has_weights_at = world.now + 3

    @property
    def open(self):
        return {each.id for each in self.table.commit.open} if self.table.commit else set()

    @property
    def passes(self):
        return {each.id: each for each in self.table.commit.passes} if self.table.commit else {}

    @property
    def ready(self):
        """A host without a spool has no room for differences either."""
        if self.world.now < self._has_weights_at or not (commit := self.table.commit):
            return ()
        steps = [each.id.step for each in commit.to_compute]
        if commit.held_out and not self.spools:
            return (steps[-1 if commit.is_computed else 0],)
        return tuple(steps)

    def on_table(self, table):
        if table.serial < self.table.serial:
            return
        self.table, now = table.after(self.table), self.world.now
        for shard, owner in enumerate(self.table.roster.owners if self.table.roster else ()):
            if shard in self.owned and owner.host == self.name and not owner.donor:
                self.owned[shard].tenure = owner.tenure
            if shard in self.owned and self.owned[shard].tenure != owner.tenure:
                self.given_up[shard] = self.owned.pop(shard)
            if owner.host == self.name and shard not in self.owned:
                seconds = HANDOVER_SECONDS if owner.donor else REBUILD_SECONDS
                self.owned[shard] = Owned(owner.tenure, now + seconds, owner.donor)
                self.world.acquisitions.append((now, shard, self.name, owner.donor))
            if owner.donor != self.name:
                self.given_up.pop(shard, None)
        self._end_passes()
        self._wrong_tries.update(id for id, x in self.passes.items() if WRONG in x.weights)
        for claim in self.table.claims:
            begins = max([now, *(ends for ends, _ in self.leaves.values())])
            seconds = self.leaf_seconds / (3 if claim.id.is_held_out else 1)
            assert claim.count == 1 or (self.has_sum and not claim.id.is_held_out)
            self._take(claim.id, claim.leaves, begins + claim.count * seconds)
            self.world.passes += [(now, claim.id, leaf, self.name) for leaf in claim.leaves]
            self.world.senders.setdefault(claim.id.step, set()).add(self.name)
        self._end_passes()
        if table.is_leaving:
            self._cut_short()

    def _end_passes(self):
        """A computed step's frames are kept for heirs, and its beaten leaves go on for a while."""
        commit, now = self.table.commit, self.world.now
        wanted = (
            {x.id for x in (commit.to_compute if commit.ahead else commit.passes)} if commit else ()
        )
        self.leaves = {
            (id, leaf): (ends, got)
            for (id, leaf), (ends, got) in self.leaves.items()
            if id in wanted or (id in self.open and ends <= now)
        }

    def _take(self, id, leaves, ends):
        keys = [(id, leaf) for leaf in leaves]
        self.leaves |= dict.fromkeys(keys, (ends, {}))
        self.parcels |= dict.fromkeys(keys, leaves)
        self.misfits.difference_update(keys)

    def _cut_short(self):
        parcels = {(key[0], self.parcels[key], ends) for key, (ends, _) in self.leaves.items()}
        for id, leaves, ends in parcels:
            if (cut := min(int((ends - self.world.now) / self.leaf_seconds), len(leaves) - 1)) > 0:
                self._take(id, leaves[:-cut], ends - cut * self.leaf_seconds)
                for leaf in leaves[-cut:]:
                    del self.leaves[id, leaf]

    def tick(self):
        if self.table.commit and self.table.roster:
            self._deliver()
            for shard, owned in () if self.is_stuck else self.owned.items():
                self._own(shard, owned)

    def report(self):
        now, table = self.world.now, self.table
        self.reports += 1
        self._first_said = {
            (key := encode(fact)): self._first_said.get(key) or (self.reports, fact)
            for shard, owned in self.owned.items()
            for fact in self._facts(shard, owned)
        }
        leaves = tuple(
            m.Leaf(
                id,
                leaf,
                self._is_coming(got) and (id, leaf) not in self.misfits,
                self._result_of(id, leaf) if ends <= now else None,
                len(self.parcels[id, leaf]),
                self._made(id, leaf, ends - now),
            )
            for (id, leaf), (ends, got) in self.leaves.items()
        )
        return m.Report(
            self.reports,
            table.serial,
            tuple(fact for at, fact in self._first_said.values() if at > table.heard),
            leaves,
            room=int(all(ends <= now for ends, _ in self.leaves.values())),
            ready=self.ready,
            stalled=tuple(x for x, at in self.blocked_since.items() if now - at > STALL_SECONDS),
            moves=self.moves,
            roster=None if table.heard else table.roster,
            commit=None if table.heard else table.commit,
            sums=int(self.has_sum),
        )

    def _made(self, id, leaf, seconds_left):
        if seconds_left <= 0 or id.is_held_out or len(self.parcels[id, leaf]) > 1:
            return None
        return max(int(20 - 30 * seconds_left / self.leaf_seconds), 0) / 20

    def _result_of(self, id, leaf):
        if id.is_held_out:
            step, read = m.masters_of(id.step), self.passes[id].weights
            is_right = read == tuple(masters_of(shard, step) for shard in range(len(read)))
            total = metrics.of_rows(np.float32([is_right * (step + leaf)]), np.ones(1, int))
            return m.LeafResult(0.0, 0, named([("loss", total)]), (), self.leaf_seconds / 3)
        result = self._result(leaf)
        return replace(result, loss=-1.0) if id in self._wrong_tries else result

    def _result(self, leaf):
        return m.LeafResult(leaf + 1.0, 3, {}, (), self.leaf_seconds)

    def _is_coming(self, got):
        return self.spools or len(got) < len(self.world.shards)

    def _deliver(self):
        world, blocked = self.world, set()
        for (id, leaf), (ends, got) in self.leaves.items():
            has_frames = ends <= world.now and id in self.open
            for shard, owner in enumerate(self.table.roster.owners if has_frames else ()):
                if got.get(shard) == owner.tenure or (shard in got and not self.spools):
                    continue
                if not (peer := world.reach(self.name, owner.host)):
                    blocked.add(owner.host)
                elif (x := peer.owned.get(shard)) and x.tenure == owner.tenure and id in peer.open:
                    if x.step is None and not REBUILDS_TAKE_FRAMES:
                        continue
                    if peer.frame_seconds and not peer.has_got((self.name, id, leaf, shard)):
                        continue
                    self._add(id, self.parcels[id, leaf], x.totals.setdefault(id, set()))
                    got[shard] = owner.tenure
        self.blocked_since = {x: self.blocked_since.get(x, world.now) for x in sorted(blocked)}

    def has_got(self, frame):
        if frame not in self.arrivals:
            last = next(reversed(self.arrivals.values()), 0.0)
            self.arrivals[frame] = max(last, self.world.now) + self.frame_seconds
        return self.arrivals[frame] <= self.world.now

    def _add(self, id, leaves, total):
        if total.isdisjoint(leaves):
            total.update(leaves)
        elif not total.issuperset(leaves):
            self.misfits.update((id, x) for x in leaves if self.parcels[id, x] is leaves)

    def _own(self, shard, owned):
        world, table = self.world, self.table
        if world.now < owned.busy_until:
            self.moves += 1
            return
        if owned.step is None and owned.donor:
            donor = world.reach(self.name, owned.donor)
            given, owned.donor = donor and donor.given_up.get(shard), ""
            if not given or given.step is None:
                owned.busy_until = world.now + REBUILD_SECONDS
                return
            for id, leaves in given.totals.items():
                owned.totals.setdefault(id, set()).update(leaves)
        owned.step, owned.prepared = table.commit.step, owned.preparing
        owned.totals = {id: leaves for id, leaves in owned.totals.items() if id in self.open}
        for save in table.saves or ():
            if shard in save.missing:
                owned.saves.setdefault(save.step, world.now + SAVE_SECONDS)
                self.moves += 1
        decided = table.decided
        if decided and decided != owned.preparing and self._is_whole(owned, decided.id):
            owned.preparing, owned.busy_until = decided, world.now + self.update_seconds
            if self.is_wrong:
                owned.wrong.add(decided.id.step)

    def _is_whole(self, owned, id):
        return owned.step == id.step - 1 and len(owned.totals.get(id, ())) == self.world.leaves

    def _facts(self, shard, owned):
        about, generation = (shard, owned.tenure), self.table.serial.generation
        if owned.step is not None:
            yield m.Settled(*about, owned.step, self.world.hashes_of(shard, owned.step))
        for id, leaves in owned.totals.items():
            bits = sum(1 << leaf for leaf in leaves)
            yield m.Added(*about, id, bits.to_bytes(self.world.leaves // 8 + 1, "little"))
            if self._is_whole(owned, id):
                yield m.Summed(*about, id, self.world.squares(shard), 1.0, 0.5, TERM_FLAGS)
        if (decided := owned.prepared) and self._is_whole(owned, decided.id):
            step = decided.id.step
            hashes = self.world.hashes_of(shard, step)
            if step in owned.wrong:
                hashes = m.Hashes(hashes.digest[::-1], (*hashes.weights[:-1], WRONG))
            else:
                self.world.store.add(file := file_of(shard, step, generation, has_sums=True))
                yield m.Stored(*about, decided.id, (file,), decided.hash)
            masters = self.world.masters_of(shard, step) if decided.is_scored else b""
            yield m.Prepared(*about, decided.id, decided.hash, hashes, masters)
        for save in self.table.saves or ():
            if owned.saves.get(save.step, math.inf) <= self.world.now:
                self.world.store.add(file := file_of(shard, save.step, generation, has_sums=False))
                yield m.Written(*about, save.step, (file,))
