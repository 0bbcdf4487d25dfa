"""Runs the leaves that this host has claimed, and says how many more it wants.

A flipped bit in a working copy would spoil frames, and nothing can take a frame out of a total.
So frames and results wait until the copy that they read has been hashed again.
A leaf's first and last checks hash all of it, and any between only what was read meanwhile.
"""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from samebits.errors import Unavailable
from samebits.fleet.checks.host import HostChecks
from samebits.fleet.compute.replicas import Replicas
from samebits.fleet.host.outbox import Outbox, Parcel
from samebits.fleet.host.weights import WorkingCopies
from samebits.fleet.messages import Claim, Leaf, LeafResult, OpenStep, TryId
from samebits.fleet.transfers import Frame
from samebits.optim.state_shards import StateShard
from samebits.system.loop import Callback
from samebits.system.spool import Bytes

LEAD_SECONDS = 0.4  # before a leaf should end, when the next is asked for
# Of a leaf's values. So many wait for a check, and a commit may wait for the last to arrive.
CHECKED_AFTER = 0.4


@dataclass(eq=False)
class _Pass:
    leaf: int
    parcel: Parcel
    copy: int | None = None  # once it has begun
    began: float = 0.0
    closed_at: float | None = None  # when its try closed
    unchecked: int = 0  # values, in frames that no check has begun for
    checked: int = 0  # frames, for which one has
    newly_read: Callable[[], set[str]] = set
    is_checking: bool = False
    ended: LeafResult | None = None
    result: LeafResult | None = None  # once that is checked

    @property
    def step(self) -> int:
        return self.parcel.id.step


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
        self._awaited: int | None = None  # the step whose leaves the next commit needs first
        self._passes: dict[tuple[TryId, int], _Pass] = {}
        self._waiting: list[_Pass] = []
        self._running: set[_Pass] = set()
        self._leaf_seconds: dict[bool, float] = {}  # of the last leaf, by `is_held_out`
        self.moves = 0

    def follow(
        self, steps: Sequence[OpenStep], claims: Sequence[Claim], is_scoring: bool = False
    ) -> None:
        """While the fleet `is_scoring`, the last of the `steps` is awaited, and not the first."""
        before, self._open = self._open, {each.id: each for each in steps}
        self._awaited = steps[-1 if is_scoring else 0].id.step if steps else None
        for id in before.keys() - self._open.keys():
            self._replicas.abandon(id)
        for key in [key for key in self._passes if key[0] not in self._open]:
            closed = self._passes.pop(key)
            closed.closed_at = self._clock()
            self._outbox.discard(closed.parcel)
        for claim in claims:
            earlier = self._passes.get(key := (claim.id, claim.leaf))
            if claim.id not in self._open or (earlier and not earlier.parcel.is_lost):
                continue
            if earlier:
                self._outbox.discard(earlier.parcel)
            self._passes[key] = _Pass(claim.leaf, Parcel(claim.id))
            self._waiting.append(self._passes[key])
        waiting = (each for each in self._waiting if not each.parcel.is_discarded)
        self._waiting = sorted(waiting, key=lambda each: abs(each.step))
        self.advance()

    def leaves(self) -> tuple[Leaf, ...]:
        passes = self._passes.values()
        return tuple(Leaf(x.parcel.id, x.leaf, not x.parcel.is_lost, x.result) for x in passes)

    def require_progress(self) -> None:
        """Other hosts take over a leaf that hangs, so none of them would ever notice."""
        for each in self._running:
            if each.closed_at is not None and self._clock() - each.closed_at > self._watchdog:
                raise Unavailable(
                    f"This host's pass for {each.parcel.id.name_of(each.leaf)} still hangs, "
                    f"{self._watchdog:g} s after the other hosts finished that step."
                )

    def room(self) -> int:
        """A leaf that is late may hang, so none is claimed to wait behind it."""
        due = {kind: self._clock() - seconds for kind, seconds in self._leaf_seconds.items()}
        lates = (due.get(x.parcel.id.is_held_out, math.inf) - x.began for x in self._running)
        ending = sum(abs(late) <= LEAD_SECONDS for late in lates)
        return max(self._replicas.free() + ending - len(self._waiting), 0)

    def advance(self) -> None:
        """Call it when the copies or the outbox have changed."""
        self._replicas.hold(self._outbox.is_full)
        for each in self._running:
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

    def _begin(self, each: _Pass, copy: int) -> None:
        self._waiting.remove(each)
        self._running.add(each)
        each.copy, each.began, id = copy, self._clock(), each.parcel.id
        on_frame, on_result = partial(self._on_frame, each), partial(self._on_result, each)
        attempt, rows, checks = self._open[id].attempt, self._open[id].rows, self._checks
        # A held-out leaf lacks most kinds of call, so it would count as their turn with no check.
        request = None if id.is_held_out else checks.request()
        each.newly_read = self._replicas.run(
            id, attempt, each.leaf, copy, on_frame, on_result, request, checks.on_observed, rows
        )

    def _on_frame(self, each: _Pass, frame: Frame, payload: Bytes) -> None:
        self.moves += 1
        if not each.parcel.is_discarded:
            each.unchecked += self._shards[frame.shard].size
            self._outbox.add(each.parcel, frame, payload)
            self._replicas.hold(self._outbox.is_full)
            self._check_if_due(each)

    def _on_result(self, each: _Pass, result: LeafResult | None) -> None:
        assert each.copy is not None
        self.moves += 1
        self._running.remove(each)
        if result:
            self._leaf_seconds[each.parcel.id.is_held_out] = self._clock() - each.began
        if result and not each.parcel.is_discarded:
            each.ended = result
            self._check(each)
        self._copies.end_reading(each.copy)
        self.advance()
        self._changed()

    def _check_if_due(self, each: _Pass) -> None:
        if each.is_checking or each.parcel.is_discarded or not each.unchecked:
            return
        if self._outbox.is_spilling or each.unchecked > CHECKED_AFTER * self._values:
            self._check(each)

    def _check(self, each: _Pass) -> None:
        """It vouches for what was read before it began."""
        assert each.copy is not None
        frames, result = len(each.parcel.frames), each.ended
        read, only = each.newly_read(), None
        if each.checked and not result:  # A frame was rounded with its own shard's quanta too.
            only = {kept.frame.shard for kept in each.parcel.frames[each.checked :]}
            only.update(shard.number for shard in self._shards if shard.info.name in read)
        each.unchecked, each.checked, each.is_checking = 0, frames, True

        def on_checked() -> None:
            each.is_checking = False
            self._outbox.release(each.parcel, frames)
            if result:
                each.result = result
                self._changed()
            elif each in self._running:
                self._check_if_due(each)

        self._copies.check(each.copy, on_checked, only)
