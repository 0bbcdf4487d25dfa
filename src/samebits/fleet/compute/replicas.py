"""The host process's side of its compute ranks. A thread for each replica gathers its frames."""

import threading
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress
from queue import SimpleQueue
from typing import NamedTuple

from samebits.fleet.compute.frames import PartialFrame
from samebits.fleet.compute.memory import ABANDONED, NEWS, PAUSES, ComputeMemory, ReplicaMemory
from samebits.fleet.compute.orders import Ended, Order, Piece
from samebits.fleet.messages import LeafResult, TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim.quanta import Try
from samebits.optim.state_shards import StateShard, shards_of
from samebits.runtime.weights import read_between
from samebits.system import processes
from samebits.system.loop import Loop

MOST_WAITING_BYTES = 64 << 20  # of frames that the loop has yet to take, beside the last one


class _Leaf(NamedTuple):
    id: TryId
    order: Order
    on_frame: Callable[[Frame, memoryview], None]
    on_result: Callable[[LeafResult | None], None]
    on_observed: Callable[[list[object]], None]


class Replicas:
    """For the loop's thread, in which the callbacks run too. `fail` is for any thread."""

    def __init__(
        self, loop: Loop, memory: ComputeMemory, fail: Callable[[BaseException], None]
    ) -> None:
        shards, self._gate = shards_of(memory.spec), _Gate()
        names = [info.name for info in memory.spec.graph.parameters]
        self._replicas = [_Replica(loop, x, shards, names, self._gate) for x in memory.replicas]
        self._counters = [each.counters for each in memory.replicas]
        self._pausing, self._is_paused, self._goes_on = threading.Lock(), False, False
        for replica in self._replicas:
            processes.in_background(replica.serve, fail)

    def free(self) -> int:
        return sum(replica.leaf is None for replica in self._replicas)

    def moving(self) -> set[TryId]:
        """The tries whose passes have come to another parameter since the last call."""
        return {each.leaf.id for each in self._replicas if each.has_moved() and each.leaf}

    def run(
        self,
        id: TryId,
        attempt: Try,
        leaf: int,
        copy: int,
        on_frame: Callable[[Frame, memoryview], None],
        on_result: Callable[[LeafResult | None], None],
        request: object = None,
        on_observed: Callable[[list[object]], None] = lambda observed: None,
        rows: tuple[int, ...] = (),
        earlier: tuple[int, ...] = (),
        is_last: bool = True,
    ) -> Callable[[], set[str]]:
        """Gives a leaf to a free replica. The working `copy` must not change until `on_result`.

        That comes after a frame for each use of each shard, unless there are held-out `rows`.
        A leaf that isn't its parcel's last gives no frames. Its `on_result` must run the next, with
        all the `earlier` ones named, or drop the parcel.
        `request` is for each rank's `Observer`, and `on_observed` gets their answers just before.
        Returns a function that names the parameters which were read since its last call.
        """
        free = (each for each in self._replicas if each.leaf is None)
        replica = next(each for each in free if not earlier or each.summed == (id, earlier))
        self._replicas.remove(replica)  # They take turns, so that spot checks reach every rank.
        self._replicas.append(replica)
        order = Order(
            replica.orders + 1, id.step, attempt, leaf, copy, request, rows, earlier, is_last
        )
        replica.begin(_Leaf(id, order, on_frame, on_result, on_observed))
        return replica.newly_read

    def abandon(self, id: TryId, only: int | None = None) -> None:
        """That try's leaves give no more frames, and the result None once they have stopped.

        With `only`, that is just for the parcel which has that leaf.
        """
        for replica in self._replicas:
            leaf = replica.leaf
            if leaf and leaf.id == id and only in (None, *leaf.order.leaves):
                replica.abandon()
        self._gate.wake()

    def hold(self, is_held: bool) -> None:
        """While frames are held back, ranks wait once their rings are full."""
        self._gate.hold(is_held)

    def pause(self, is_paused: bool) -> None:
        """For any thread. Ranks stop before their next call, unless they are to `keep_going`."""
        with self._pausing:
            self._is_paused = is_paused
            self._tell_the_ranks()

    def keep_going(self, goes_on: bool) -> None:
        with self._pausing:
            self._goes_on = goes_on
            self._tell_the_ranks()

    def close(self) -> None:
        """Each thread ends after any leaf that it has."""
        for replica in self._replicas:
            replica.leaves.put(None)

    def _tell_the_ranks(self) -> None:
        for counters in self._counters:
            if counters.get(PAUSES) % 2 != (self._is_paused and not self._goes_on):
                counters.add(PAUSES)


class _Gate:
    """Bounds the bytes that are on their way to the loop."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._nbytes, self._is_held = 0, False

    def enter(self, nbytes: int, is_abandoned: Callable[[], bool]) -> None:
        def is_open() -> bool:
            return not self._is_held and self._nbytes < MOST_WAITING_BYTES

        with self._changed:
            self._changed.wait_for(lambda: is_open() or is_abandoned())
            self._nbytes += nbytes

    def leave(self, nbytes: int) -> None:
        with self._changed:
            self._nbytes -= nbytes
            self._changed.notify_all()

    def hold(self, is_held: bool) -> None:
        self._is_held = is_held
        self.wake()

    def wake(self) -> None:
        self.leave(0)


class _Replica:
    """`serve` and what it calls are for this replica's thread, and the rest for the loop's."""

    def __init__(
        self,
        loop: Loop,
        memory: ReplicaMemory,
        shards: Sequence[StateShard],
        names: Sequence[str],
        gate: _Gate,
    ) -> None:
        self._loop, self._memory, self._shards, self._gate = loop, memory, shards, gate
        self._terms = sum(len(shard.uses) for shard in shards)
        self.leaves = SimpleQueue[_Leaf | None]()
        self.leaf: _Leaf | None = None
        self.summed: tuple[TryId, tuple[int, ...]] | None = None  # the leaves in its ranks' sum
        self.orders = 0
        self._names, self._reads = names, memory.reads.copy()
        self._moves = 0

    def has_moved(self) -> bool:
        before, self._moves = self._moves, int(self._memory.reads.sum())
        return self._moves != before

    def newly_read(self) -> set[str]:
        before, self._reads = self._reads, self._memory.reads.copy()
        return set(compress(self._names, read_between(before, self._reads)))

    def begin(self, leaf: _Leaf) -> None:
        self.leaf, self.orders, self.summed = leaf, leaf.order.number, None
        self.leaves.put(leaf)

    def abandon(self) -> None:
        self._memory.counters.set(ABANDONED, self.orders)
        self._memory.counters.add(PAUSES, 2)  # which wakes paused ranks, and changes nothing else

    def serve(self) -> None:
        while leaf := self._wait_for_a_leaf():
            for rank in self._memory.ranks:
                rank.orders.send(leaf.order)
            self._loop.soon(partial(self._end, leaf, self._gather(leaf)))

    def _wait_for_a_leaf(self) -> _Leaf | None:
        """Its name keeps an idle thread out of a stall's report."""
        return self.leaves.get()

    def _is_abandoned(self) -> bool:
        return self._memory.counters.get(ABANDONED) == self.orders

    def _gather(self, leaf: _Leaf) -> list[Ended]:
        rings, counters = [rank.pieces for rank in self._memory.ranks], self._memory.counters
        partial_frames: dict[tuple[int, int], PartialFrame] = {}
        ends: dict[int, Ended] = {}
        frames = 0
        while len(ends) < len(rings):
            news = counters.get(NEWS)
            if not (ready := [at for at, ring in enumerate(rings) if not ring.is_empty]):
                counters.wait(NEWS, news + 1)
            for at in ready:
                piece: Piece | Ended = rings[at].receive()
                if isinstance(piece, Ended):
                    ends[at] = piece
                    continue
                if (key := (piece.use, piece.shard)) not in partial_frames:
                    partial_frames[key] = PartialFrame(self._shards[piece.shard])
                partial_frames[key].add(piece, rings[at])
                if partial_frames[key].is_whole:
                    self._pass_on(leaf, piece.use, partial_frames.pop(key))
                    frames += 1
        terms = self._terms if leaf.order.is_last and not leaf.id.is_held_out else 0
        if (partial_frames or frames != terms) and not self._is_abandoned():
            raise RuntimeError(f"a leaf gave {frames} whole frames, and not {terms}")
        return [ends[at] for at in range(len(rings))]

    def _pass_on(self, leaf: _Leaf, use: int, whole: PartialFrame) -> None:
        frame, payload = whole.finish(leaf.id, tuple(Term(x, use) for x in leaf.order.leaves))
        self._gate.enter(len(payload), self._is_abandoned)
        self._loop.soon(partial(self._deliver, leaf, frame, payload))

    def _deliver(self, leaf: _Leaf, frame: Frame, payload: memoryview) -> None:
        self._gate.leave(len(payload))
        if not self._is_abandoned():
            leaf.on_frame(frame, payload)

    def _end(self, leaf: _Leaf, ends: list[Ended]) -> None:
        result = None if self._is_abandoned() else ends[0].result
        self.leaf = None
        if result and not leaf.order.is_last:
            self.summed = leaf.id, leaf.order.leaves
        leaf.on_observed([end.observed for end in ends])
        leaf.on_result(result)
