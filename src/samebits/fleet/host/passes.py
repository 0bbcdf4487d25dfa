"""Runs the parcels that this host has claimed, leaf by leaf, and says how many more it wants.

A flipped bit in a working copy would spoil frames, and nothing can take a frame out of a total.
So frames and results wait until the copy that they read has been hashed again.
A parcel's first check hashes all of it, and each later one only what was read meanwhile.
Frames of the step ahead also wait for the commit that opens it.
"""

import math
import random
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial

from samebits.errors import Unavailable
from samebits.fleet.checks.host import HostChecks
from samebits.fleet.compute.orders import NO_LEAF
from samebits.fleet.compute.replicas import Replicas
from samebits.fleet.host.outbox import Outbox, Parcel
from samebits.fleet.host.weights import WorkingCopies
from samebits.fleet.messages import Claim, Commit, Leaf, LeafResult, OpenStep, TryId
from samebits.fleet.transfers import Frame
from samebits.optim.state_shards import StateShard
from samebits.system.loop import Callback
from samebits.system.spool import Bytes

LEAD_SECONDS = 0.4  # before a parcel should end, when the next is asked for
# Of a leaf's values. So many wait for a check, and a commit may wait for the last to arrive.
CHECKED_AFTER = 0.06
LONGEST_LOOK = 1.0  # seconds between two, unless the host was paused
PROGRESS_STEPS = 20  # of a leaf's frames, each of which is news for the leader


@dataclass(eq=False)
class _Pass:
    leaves: list[int]
    parcel: Parcel
    copy: int | None = None  # once it has begun
    gives_from: int = 0  # So many of its leaves give no pieces to the spot checks.
    began: float = 0.0  # its present leaf
    closed_at: float | None = None  # when its try closed, or it last moved since
    made: int = 0  # values, in frames
    unchecked: int = 0  # values, in frames that no check has begun for
    checked: int = 0  # frames, for which one has
    sound: int = 0  # frames, for which one has ended
    newly_read: Callable[[], set[str]] = set
    checks: int = 0  # under way
    results: dict[int, LeafResult] = field(default_factory=dict)  # of the leaves so far
    is_closing: bool = False  # once it is making frames
    has_ended: bool = False
    is_checked: bool = False  # since it ended, so that its results count

    @property
    def step(self) -> int:
        return self.parcel.id.step

    @property
    def left(self) -> list[int]:
        return self.leaves[len(self.results) :]


class Passes:
    def __init__(
        self,
        shards: Sequence[StateShard],
        replicas: Replicas,
        copies: WorkingCopies,
        outbox: Outbox,
        checks: HostChecks,
        watchdog: float,
        changed: Callback,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._shards, self._replicas, self._copies, self._outbox = shards, replicas, copies, outbox
        self._checks, self._changed, self._clock = checks, changed, clock
        self._watchdog = watchdog
        self._values = sum(shard.size * len(shard.uses) for shard in shards)
        self._open: dict[TryId, OpenStep] = {}  # the older first
        self._ahead: TryId | None = None
        self._awaited: int | None = None  # the step whose leaves the leader would give out next
        self._passes: dict[tuple[TryId, int], _Pass] = {}
        self._waiting: list[_Pass] = []
        self._running: set[_Pass] = set()
        self._leaf_seconds: dict[bool, float] = {}  # of the last leaf, by `is_held_out`
        self.moves, self._looked_at = 0, clock()

    def follow(self, commit: Commit, claims: Sequence[Claim], wanted: int = 0) -> None:
        """It awaits a held-out pass that is due, or any `wanted` step, or else the first."""
        self._open = {each.id: each for each in commit.passes}
        self._ahead = commit.ahead.id if commit.ahead else None
        steps = {each.id: each.id.step for each in commit.to_compute}
        if commit.held_out:
            wanted = commit.held_out.id.step if commit.is_computed else 0
        self._awaited = wanted if wanted in steps.values() else next(iter(steps.values()), None)
        for key, each in list(self._passes.items()):
            # A beaten leaf is a free check of the one that counted, until its copy is needed.
            goes_on = each.has_ended or (each in self._running and not commit.ahead)
            if key[0] in steps or (key[0] in self._open and goes_on):
                self._release(each)
            else:
                self._close(self._passes.pop(key))
        for claim in claims:
            if claim.id in steps:
                self._take(claim)
        waiting = (each for each in self._waiting if not each.parcel.is_discarded)
        self._waiting = sorted(waiting, key=lambda each: abs(each.step))
        self.advance()

    def cut_short(self) -> None:
        """Each parcel ends with its present leaf, and the leader sees that the rest aren't here."""
        for each in [*self._waiting, *self._running]:
            for leaf in each.left[1:]:
                each.leaves.remove(leaf)
                self._passes.pop((each.parcel.id, leaf), None)

    def leaves(self) -> tuple[Leaf, ...]:
        return tuple(
            Leaf(
                id,
                leaf,
                not each.parcel.is_lost,
                each.results[leaf] if each.is_checked else None,
                len(each.leaves),
                self._made(each),
            )
            for (id, leaf), each in self._passes.items()
        )

    def note_moves(self, moving: Collection[TryId]) -> None:
        """A pass that gives no frame for long may yet be getting on. Call it on a timer.

        Time in which this host was paused counts for nothing.
        """
        now, before = self._clock(), self._looked_at
        self._looked_at, paused = now, max(now - before - LONGEST_LOOK, 0.0)
        self.moves += bool(moving)
        for each in self._running:
            if each.closed_at is not None:
                has_moved = each.parcel.id in moving
                each.closed_at = now if has_moved else min(each.closed_at + paused, now)

    def require_progress(self) -> None:
        """Other hosts take over a leaf that hangs, so none of them would ever notice."""
        for each in self._running:
            if each.closed_at is not None and self._clock() - each.closed_at > self._watchdog:
                leaf = (each.left or each.leaves)[0]
                raise Unavailable(
                    f"This host's pass for {each.parcel.id.name_of(leaf)} still hangs, "
                    f"{self._watchdog:g} s after the other hosts finished that step."
                )

    def room(self) -> int:
        """A leaf that is late may hang, so none is claimed to wait behind it."""
        ending = sum(abs(self._seconds_left(each)) <= LEAD_SECONDS for each in self._running)
        return max(self._replicas.free() + ending - len(self._waiting), 0)

    def advance(self) -> None:
        """Call it when the copies or the outbox have changed."""
        self._replicas.hold(self._outbox.is_full)
        for each in self._running:
            if each.parcel.is_lost:
                self._drop(each)
            self._check_if_due(each)
        ready = self._copies.ready()
        while self._waiting and self._replicas.free():
            first = next((x for x in self._waiting if x.step in ready), self._waiting[0])
            self._copies.aim_at(first.step)
            if (copy := self._copies.begin_reading(first.step)) is None:
                return
            self._begin(first, copy)
        if self._awaited and self._awaited not in ready and not self._waiting:
            self._copies.aim_at(self._awaited)

    def _made(self, each: _Pass) -> float | None:
        if each.has_ended or each.parcel.id.is_held_out or len(each.leaves) > 1:
            return None
        return PROGRESS_STEPS * each.made // self._values / PROGRESS_STEPS

    def _take(self, claim: Claim) -> None:
        new = _Pass([], Parcel(claim.id))
        for leaf in claim.leaves:
            earlier = self._passes.get((claim.id, leaf))
            if earlier and not earlier.parcel.is_lost:
                continue
            if earlier:
                self._drop(earlier)
            new.leaves.append(leaf)
            self._passes[claim.id, leaf] = new
        if new.leaves:
            self._waiting.append(new)

    def _close(self, each: _Pass) -> None:
        each.closed_at = self._clock()
        self._drop(each)

    def _release(self, each: _Pass) -> None:
        if each.parcel.id != self._ahead:
            self._outbox.release(each.parcel, each.sound)

    def _drop(self, lost: _Pass) -> None:
        """Its leaves are computed again from their start, so the rest of its pass is of no use."""
        if lost in self._running and not lost.parcel.is_discarded:
            self._replicas.abandon(lost.parcel.id, only=lost.leaves[0])
        self._outbox.discard(lost.parcel)

    def _seconds_left(self, each: _Pass) -> float:
        a_leaf = self._leaf_seconds.get(each.parcel.id.is_held_out, math.inf)
        return each.began + max(len(each.left), 1) * a_leaf - self._clock()

    def _begin(self, each: _Pass, copy: int) -> None:
        self._waiting.remove(each)
        self._running.add(each)
        # Or a step's checks would all fall on a first leaf, whose kernels add to no sum. It is
        # drawn once for a try, since a round of checks may begin among its last, short parcels.
        same = (x for x in self._passes.values() if x.parcel.id == each.parcel.id)
        drawn = (x.gives_from for x in same if x.copy is not None)
        each.gives_from = next(drawn, random.randrange(len(each.leaves)))
        each.copy = copy
        self._run_a_leaf(each)

    def _run_a_leaf(self, each: _Pass) -> None:
        assert each.copy is not None
        leaf, *later = each.left or [NO_LEAF]
        each.began, each.is_closing, id = self._clock(), not later, each.parcel.id
        on_frame, on_result = partial(self._on_frame, each), partial(self._on_result, each)
        attempt, rows, checks = self._open[id].attempt, self._open[id].rows, self._checks
        # A held-out leaf lacks most kinds of call, so it would count as their turn with no check.
        is_watched = not (id.is_held_out or leaf == NO_LEAF)
        request = checks.request(len(each.results) >= each.gives_from) if is_watched else None
        each.newly_read = self._replicas.run(
            id,
            attempt,
            leaf,
            each.copy,
            on_frame,
            on_result,
            request,
            checks.on_observed,
            rows,
            tuple(each.results),
            each.is_closing,
        )

    def _on_frame(self, each: _Pass, frame: Frame, payload: Bytes) -> None:
        self.moves += 1
        if not each.parcel.is_discarded:
            each.unchecked += self._shards[frame.shard].size
            each.made += self._shards[frame.shard].size
            self._outbox.add(each.parcel, frame, payload)
            self._replicas.hold(self._outbox.is_full)
            self._check_if_due(each)

    def _on_result(self, each: _Pass, result: LeafResult | None) -> None:
        assert each.copy is not None
        self.moves += 1
        if result:
            self._leaf_seconds[each.parcel.id.is_held_out] = self._clock() - each.began
            each.results[each.left[0]] = result
        if result and not (each.is_closing or each.parcel.is_discarded):
            self._run_a_leaf(each)
            return
        self._running.remove(each)
        if not (each.left or each.parcel.is_discarded):
            each.has_ended = True
            self._check(each)
        self._copies.end_reading(each.copy)
        self.advance()
        self._changed()

    def _check_if_due(self, each: _Pass) -> None:
        if each.checks or each.parcel.is_discarded or not each.unchecked:
            return
        if self._outbox.is_spilling or each.unchecked > CHECKED_AFTER * self._values:
            self._check(each)

    def _check(self, each: _Pass) -> None:
        """With all earlier ones, it vouches for what was read before it began."""
        assert each.copy is not None
        read, only = each.newly_read(), None
        if each.checked:  # A frame was rounded with its own shard's quanta too.
            only = {kept.frame.shard for kept in each.parcel.frames[each.checked :]}
            only.update(shard.number for shard in self._shards if shard.info.name in read)
        each.unchecked, each.checked = 0, len(each.parcel.frames)
        each.checks += 1

        def on_checked() -> None:
            each.checks -= 1
            if each.checks:
                return
            each.sound = each.checked
            self._release(each)
            if each.has_ended:
                each.is_checked = True
                self._changed()
            elif each in self._running:
                self._check_if_due(each)

        self._copies.check(each.copy, on_checked, only)
