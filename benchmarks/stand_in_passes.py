"""Hosts with no ranks, so that hundreds fit one machine. A leaf takes a time, and gives zeros."""

from collections.abc import Callable
from functools import partial

from samebits.cluster.host import fleet_processes
from samebits.fleet import coding
from samebits.fleet.compute.memory import ComputeMemory
from samebits.fleet.compute.orders import NO_LEAF, Order
from samebits.fleet.host import process
from samebits.fleet.messages import LeafResult, TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim.state_shards import shards_of
from samebits.system.loop import Loop

FORWARD = 0.3  # of a leaf's time, before its first frame
BURSTS = 12  # in which its frames come


class Replicas:
    def __init__(self, seconds: float, loop: Loop, memory: ComputeMemory, *_: object) -> None:
        self._seconds, self._loop, self._shards = seconds, loop, shards_of(memory.spec)[::-1]
        self._running: TryId | None = None
        self._leaves: tuple[int, ...] = ()  # of its parcel, so far
        self._is_abandoned = False

    def free(self) -> int:
        return self._running is None

    def moving(self) -> set[TryId]:
        return {self._running} if self._running else set()

    def run(
        self,
        id: TryId,
        attempt: object,
        leaf: int,
        copy: int,
        on_frame: Callable[[Frame, bytes], None],
        on_result: Callable[[LeafResult | None], None],
        request: object = None,
        on_observed: object = None,
        rows: tuple[int, ...] = (),
        earlier: tuple[int, ...] = (),
        is_last: bool = True,
    ) -> Callable[[], set[str]]:
        def go_on(burst: int) -> None:
            if self._is_abandoned or burst == BURSTS:
                self._running = None
                has_result = not self._is_abandoned and leaf != NO_LEAF
                on_result(LeafResult(1.0, 1, {}, (), seconds) if has_result else None)
                return
            first, last = (len(self._shards) * each // BURSTS for each in (burst, burst + 1))
            for shard in self._shards[first:last] if is_last else ():
                for use in shard.uses:
                    terms = tuple(Term(each, use) for each in self._leaves)
                    on_frame(Frame(id, shard.number, terms, 0, (), coding.checksum(b"")), b"")
            later(seconds * (1 - FORWARD) / BURSTS, partial(go_on, burst + 1))

        later: Callable[..., None] = self._loop.later
        seconds = 0.0 if leaf == NO_LEAF else self._seconds
        self._running, self._is_abandoned = id, False
        self._leaves = Order(0, id.step, attempt, leaf, copy, request, rows, earlier).leaves
        later(seconds * FORWARD, partial(go_on, 0))
        return set

    def abandon(self, id: TryId, only: int | None = None) -> None:
        self._is_abandoned |= id == self._running and only in (None, *self._leaves)

    def hold(self, is_held: bool) -> None:
        pass

    def pause(self, is_paused: bool) -> None:
        pass

    def keep_going(self, goes_on: bool) -> None:
        pass


def fork_no_ranks(job: object, memory: ComputeMemory, *_: object, **__: object) -> list[object]:
    """The host process waits until its ranks have passed their self-tests."""
    for _rank in range(memory.shape.ranks):
        memory.tested.add(0)
    return []


def install(seconds: float) -> None:
    process.Replicas = partial(Replicas, seconds)
    fleet_processes.fork_ranks = fork_no_ranks
