"""Keeps this host's working copies at the open steps, shard by shard.

Two open steps use two copies in turn. With one copy, the difference between them waits in the
spool, and is applied or undone between leaves. Every version's hash is checked.
A held-out pass is followed as another open step, whose weights are one more difference away.
A copy that no step needs any more takes the owners' early differences as they come.
"""

import random
import weakref
from collections import deque
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from samebits.errors import Diverged
from samebits.fleet import weight_coding
from samebits.fleet.compute.memory import Copy
from samebits.fleet.host.fetches import WINDOW_BYTES, Fetches
from samebits.fleet.host.routes import Fetched, Route, routes
from samebits.fleet.host.threads import Threads
from samebits.fleet.messages import OpenStep
from samebits.fleet.transfers import Answer, EarlyDifference, FetchWeights, Later, Weights
from samebits.fleet.weight_coding import Rows
from samebits.optim.state_shards import StateShard
from samebits.store.backends.files import Buffer, as_bytes
from samebits.system.loop import Callback
from samebits.system.spool import Bytes, Lost, Spool, Spooled

MOST_MISSES = 6  # in a row, for one shard
SERVED_BYTES = 128 << 20  # and one more answer, that a host copies in other owners' place
_KNOWN_STEPS = 3
_CHECK_BYTES = 64 << 20  # that one thread hashes at a time

Reply = Callable[[Answer, Sequence[Buffer]], None]


@dataclass(eq=False)
class _Shard:
    """Only one thread at a time works on its rows, and then it `is_busy`."""

    of: StateShard
    rows: list[Rows]  # in each copy
    held: list[bytes | None]
    fetched: list[Fetched] = field(default_factory=list)
    early: bytes | None = None  # the version that its owner has prepared
    is_busy: bool = False
    is_fetching: bool = False
    when_used: list[Callback] = field(default_factory=list)  # or spooled: all that is `fetched`
    misses: int = 0


@dataclass
class _CopyUse:
    """The copy is to have what its `goal` reads, and is `behind` in those shards."""

    goal: OpenStep | None = None
    behind: set[int] = field(default_factory=set)
    readers: int = 0


class WorkingCopies:
    """`changed` is called when a step becomes ready, and when a copy reaches its goal."""

    def __init__(
        self,
        shards: Sequence[StateShard],
        copies: Sequence[Copy],
        fetches: Fetches,
        spool: Spool,
        threads: Threads,
        changed: Callback,
    ) -> None:
        self._fetches, self._spool, self._threads, self._changed = fetches, spool, threads, changed
        self._shards = [
            _Shard(shard, [_rows(shard, copy) for copy in copies], [None] * len(copies))
            for shard in shards
        ]
        self._shuffled = random.sample(self._shards, len(shards))  # or all would ask one owner
        self._uses = [_CopyUse() for _ in copies]
        self._open: tuple[OpenStep, ...] = ()
        self._computed: OpenStep | None = None
        self._known = deque[OpenStep](maxlen=_KNOWN_STEPS)  # the latest first
        self._unreachable: dict[int, set[int]] = {}  # each open step's shards
        self._has_room = True  # to fetch ahead
        self._served: dict[object, int] = {}  # the bytes of each answer that is on its way
        self._early_bytes = 0  # that wait for a thread
        self.moves = 0

    def follow(self, steps: tuple[OpenStep, ...], computed: OpenStep | None = None) -> None:
        """A step that is `computed` needs no copy. It may again, so any way back to it is kept."""
        if (_versions(steps), computed) == (_versions(self._open), self._computed):
            return
        goals = {use.goal.id.step for use in self._uses if use.goal}
        self._open, self._computed, self._has_room = steps, computed, True
        older = (each for each in self._known if _versions([each])[0] not in _versions(steps))
        self._known = deque([*reversed(steps), *older][:_KNOWN_STEPS])
        self._unreachable = {each.id.step: set(range(len(self._shards))) for each in steps}
        for use in self._uses:
            use.goal = None
        # One copy stays with its step while that is open, and otherwise goes to the older.
        for each in sorted(steps, key=lambda each: (each.id.step in goals, -abs(each.id.step))):
            self._uses[self._copy_for(each.id.step)].goal = each
        for shard in () if computed else self._shards:
            shard.early = None
        self._fetches.give_up_waiting()
        self._advance_all()

    def ready(self) -> tuple[int, ...]:
        """The open steps for which nothing is left to fetch."""
        return tuple(step for step, shards in self._unreachable.items() if not shards)

    def aim_at(self, step: int) -> None:
        """Has a copy go to that open step, as soon as nothing reads it."""
        use = self._uses[self._copy_for(step)]
        if use.goal and use.goal.id.step != step:
            use.goal = next(each for each in self._open if each.id.step == step)
            self._advance_all()

    def begin_reading(self, step: int) -> int | None:
        """The copy that has what `step` reads, if any. It stays so until `end_reading`."""
        use = self._uses[copy := self._copy_for(step)]
        if not use.goal or use.goal.id.step != step or use.behind:
            return None
        use.readers += 1
        return copy

    def end_reading(self, copy: int) -> None:
        use = self._uses[copy]
        use.readers -= 1
        if not use.readers and (use.behind or not use.goal):
            self._advance_all()

    def check(self, copy: int, then: Callback, only: Collection[int] | None = None) -> None:
        """Hashes a copy that is being read, or `only` some shards. A flip raises in the loop."""
        self._uses[copy].readers += 1
        batches: list[list[_Shard]] = [[]]
        nbytes = 0
        for shard in self._shards if only is None else (self._shards[each] for each in only):
            if nbytes > _CHECK_BYTES:
                batches.append([])
                nbytes = 0
            batches[-1].append(shard)
            nbytes += shard.rows[copy].weights.nbytes
        left = len(batches)

        def on_checked(_: None) -> None:
            nonlocal left
            left -= 1
            if not left:
                then()
                self.end_reading(copy)

        for batch in batches:
            self._threads.run(partial(_check, batch, copy), on_checked, order=-1)  # Frames wait.

    def keep(self, sent: EarlyDifference, payload: Bytes, source: str, then: Callback) -> None:
        """Calls `then` once there is room for more. If the spool has none, it may be dropped."""
        shard, nbytes = self._shards[sent.shard], len(payload)

        def when_used() -> None:
            self._early_bytes -= nbytes

        self._early_bytes += nbytes
        shard.when_used.append(when_used)
        if self._early_bytes > WINDOW_BYTES:
            shard.when_used.append(then)
        else:
            then()
        if all(each.weights[sent.shard] != sent.new for each in self._open):
            shard.early = sent.new
        shard.fetched.append(Fetched(sent.old, sent.new, payload, source))
        self.moves += 1
        self._advance(shard)

    def serve(self, request: FetchWeights, reply: Reply) -> bool:
        """In an owner's place, if it can. The rows may move meanwhile, which their hash shows."""
        if sum(self._served.copy().values()) >= SERVED_BYTES:
            return False
        shard, new = self._shards[request.shard], request.hash
        known = (each for each in self._known if each.id.step == request.since)
        old = next((each.weights[request.shard] for each in known), None)
        fetched = next((x for x in shard.fetched if old and (x.old, x.new) == (old, new)), None)
        rows = {version: x for version, x in zip(shard.held, shard.rows, strict=True) if version}

        def content() -> tuple[Answer, Sequence[Buffer]]:
            if fetched:
                return Weights(request.since), [fetched.read()]
            if old and old in rows:
                return Weights(request.since), weight_coding.difference(rows[old], rows[new])
            return Weights(None), weight_coding.whole(rows[new])

        def answer(key: object) -> tuple[Answer, Sequence[Buffer]]:
            try:
                message, buffers = content()
            except Lost:
                del self._served[key]
                return Later(), []
            payload = np.concatenate([np.frombuffer(as_bytes(x), np.uint8) for x in buffers])
            self._served[key] = payload.nbytes
            weakref.finalize(payload, self._served.pop, key)
            return message, [payload]

        if fetched or new in rows:
            self._served[key := object()] = shard.rows[0].weights.nbytes
            self._threads.run(partial(answer, key), lambda answered: reply(*answered))
        return bool(fetched or new in rows)

    def _copy_for(self, step: int) -> int:
        return step % len(self._uses)

    def _advance_all(self) -> None:
        for shard in self._shuffled:
            self._advance(shard)
        self._changed()

    def _advance(self, shard: _Shard) -> None:
        """Notes what the shard lacks, and begins the next thing that it needs."""
        number = shard.of.number
        for copy, use in enumerate(self._uses):
            is_there = use.goal and shard.held[copy] == use.goal.weights[number]
            self._note(use.behind, number, is_lacking=bool(use.goal and not is_there))
        if shard.is_busy:
            return
        found = [routes(copy, shard.held, shard.fetched) for copy in range(len(self._uses))]
        nearest: dict[int, OpenStep] = {}  # for each open step, the one that it can be got from
        for each in self._open:
            step, reachable = each.id.step, found[self._copy_for(each.id.step)]
            self._note(self._unreachable[step], number, each.weights[number] not in reachable)
            bases = (x for x in (each, *self._known) if x.weights[number] in reachable)
            if base := min(bases, key=lambda x: _distance(x, each, number), default=None):
                nearest[step] = base
        ways = {step: found[self._copy_for(step)][x.weights[number]] for step, x in nearest.items()}
        shard.fetched = self._worth_keeping(shard, ways.values(), found)
        for copy, use in enumerate(self._uses):
            early = shard.early if self._is_free(copy) else None
            if early and early != shard.held[copy] and early in found[copy]:
                self._move(shard, copy, found[copy][early], early)
                return
            if use.goal and not use.readers and (way := ways.get(step := use.goal.id.step)):
                is_goal = number not in self._unreachable[step]
                if way.moves or (is_goal and way.start != copy):
                    self._move(shard, copy, way, nearest[step].weights[number])
                    return
        if loose := [x for x in shard.fetched if not isinstance(x.payload, Spooled)]:
            self._put_by(shard, loose[0])
            return
        while shard.when_used:
            shard.when_used.pop()()
        if not shard.is_fetching:
            self._fetch(shard, nearest)

    def _is_free(self, copy: int) -> bool:
        use = self._uses[copy]
        return bool(self._computed) and not (use.goal or use.readers)

    def _worth_keeping(
        self, shard: _Shard, ways: Iterable[Route], found: Sequence[dict[bytes, Route]]
    ) -> list[Fetched]:
        """What is on those ways to the open steps, leads back, or is early and not yet applied."""
        ways = list(ways)
        if computed := self._computed:
            reachable = found[self._copy_for(computed.id.step)]
            ways += filter(None, [reachable.get(computed.weights[shard.of.number])])
        needed = {fetched for way in ways for fetched, _ in way.moves}
        awaited = None if shard.early in shard.held else shard.early
        return [each for each in shard.fetched if each in needed or each.new == awaited]

    def _note(self, lacking: set[int], shard: int, is_lacking: bool) -> None:
        if is_lacking:
            lacking.add(shard)
        elif shard in lacking:
            lacking.remove(shard)
            if not lacking:
                self._changed()

    def _fetch(self, shard: _Shard, nearest: dict[int, OpenStep]) -> None:
        number = shard.of.number
        goals = [use.goal for use in self._uses if not use.readers]
        for wanted in self._open:
            step = wanted.id.step
            if number in self._unreachable[step] and (self._has_room or wanted in goals):
                base = nearest.get(step)
                old, new = base.weights[number] if base else None, wanted.weights[number]
                request = FetchWeights(number, step, base.id.step if base else None, new)
                shard.is_fetching = True
                then = partial(self._on_fetched, shard, old, new)
                self._fetches.fetch(request, shard.rows[0].weights.nbytes, then)
                return

    def _on_fetched(
        self,
        shard: _Shard,
        old: bytes | None,
        new: bytes,
        got: tuple[str, Weights, Bytes] | None,
        done: Callback,
    ) -> None:
        shard.is_fetching = False
        shard.when_used.append(done)
        if got:
            source, answer, payload = got
            shard.fetched.append(
                Fetched(None if answer.since is None else old, new, payload, source)
            )
            self.moves += 1
        self._advance(shard)

    def _put_by(self, shard: _Shard, fetched: Fetched) -> None:
        def on_put(spooled: Spooled | None) -> None:
            shard.is_busy = False
            if spooled:
                fetched.payload = spooled
            else:
                shard.fetched.remove(fetched)
                self._has_room = False
            self._advance(shard)

        shard.is_busy = True
        self._threads.run(partial(self._spool.put, fetched.read()), on_put)

    def _move(self, shard: _Shard, copy: int, route: Route, version: bytes) -> None:
        """A frozen shard has the same rows in every copy."""
        written = [copy] if shard.of.info.trainable else range(len(self._uses))

        def on_moved(is_right: bool) -> None:
            shard.is_busy, shard.misses = False, 0 if is_right else shard.misses + 1
            for each in written:
                shard.held[each] = version if is_right else None
            if not is_right:
                self._start_afresh(shard, route)
            self.moves += 1
            self._advance(shard)

        shard.is_busy = True
        for each in written:
            shard.held[each] = None
            self._uses[each].behind.add(shard.of.number)
        self._threads.run(partial(_follow, route, shard.rows, copy, version), on_moved)

    def _start_afresh(self, shard: _Shard, route: Route) -> None:
        """Any part of the route may be what was wrong, so the shard is fetched whole."""
        if shard.misses >= MOST_MISSES:
            sources = " and ".join(sorted({each.source for each, _ in route.moves}) or ["memory"])
            raise Diverged(
                f"This host got weights of {shard.of.info.name} from {sources}, but "
                f"{shard.misses} times they hadn't the committed hash. Nothing was trained on them."
            )
        shard.fetched, shard.early = [], None
        if not self._uses[route.start].readers:
            shard.held[route.start] = None


def _rows(shard: StateShard, copy: Copy) -> Rows:
    quanta = copy.quanta.get(shard.info.name)
    weights = copy.weights[shard.info.name][shard.rows]
    return Rows(weights, None if quanta is None else quanta[shard.rows])


def _versions(steps: Iterable[OpenStep]) -> list[tuple[int, tuple[bytes, ...]]]:
    return [(each.id.step, each.weights) for each in steps]


def _distance(base: OpenStep, wanted: OpenStep, shard: int) -> tuple[bool, int, bool]:
    steps = abs(abs(base.id.step) - abs(wanted.id.step))
    return base.weights[shard] != wanted.weights[shard], steps, base.id.is_held_out


def _follow(route: Route, copies: Sequence[Rows], copy: int, version: bytes) -> bool:
    """Whether the rows have come out as that version."""
    rows, start = copies[copy], copies[route.start]
    try:
        match route.moves:
            case [(fetched, True)] if fetched.old is not None:  # the usual route, in one pass
                return weight_coding.apply(rows, fetched.read(), start) == version
        for ours, theirs in zip(rows, start, strict=True) if route.start != copy else ():
            if ours is not None and theirs is not None:
                np.copyto(ours, theirs)
        for fetched, is_forward in route.moves:
            if fetched.old is None:
                weight_coding.read_whole(rows, fetched.read())
            elif is_forward:
                weight_coding.apply(rows, fetched.read())
            else:
                weight_coding.undo(rows, fetched.read())
    except (Lost, ValueError):
        return False
    return rows.hash() == version


def _check(shards: Sequence[_Shard], copy: int) -> None:
    for shard in shards:
        if shard.rows[copy].hash() != shard.held[copy]:
            rows = shard.of.rows
            raise Diverged(
                f"This host's copy of {shard.of.info.name} changed in memory after it was written, "
                f"somewhere in rows {rows.start} to {rows.stop - 1}. No committed step or "
                "checkpoint holds its effects. Test that host's memory, then resume."
            )
