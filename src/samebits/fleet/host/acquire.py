"""Where an heir gets a shard's state: from its donor, from the store, or from the initial weights.

Whichever it is, the state counts only once it has the hash that the leader vouches for.
"""

import threading
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any, TypeVar

import numpy as np

from samebits.errors import Damaged, Diverged
from samebits.fleet import hashes
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import State
from samebits.fleet.host.totals import ChangedFrame, Total
from samebits.fleet.host.update import LARGE_VALUES, Updater, with_step
from samebits.fleet.host.workers import REBUILD, Workers
from samebits.fleet.messages import Commit, TryId
from samebits.fleet.transfers import FetchState, HandedShard
from samebits.graph.blocks import blocks_of
from samebits.job import Job
from samebits.optim import optimizer
from samebits.optim.optimizer import Floats
from samebits.optim.state_shards import StateShard, shards_of
from samebits.store.backends.files import Buffer, Store, as_bytes
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.checkpoints.manifests import Manifest, read_blocks, read_manifest
from samebits.store.checkpoints.shards import Shard, located, read_located
from samebits.store.checkpoints.sums import CodedRows, LoggedSteps
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.system import recycling
from samebits.system.spool import Bytes

Result = TypeVar("Result")

Fetch = Callable[[FetchState], Future[Bytes]]  # which is empty if the donor can't give it

PIECE_BYTES = 8 << 20  # of a handed state
REBUILT_VALUES = 1 << 27  # of large shards at once, or else two of them
AHEAD_VALUES = 1 << 25  # whose coded sums a rebuild reads before it needs them, or one increment's


class ChainDamaged(Damaged):
    """That `part` of a chain is damaged."""

    part: Checkpoint


class MissedHash(Diverged):
    """Two hosts took the same state through the same sums to `step`, and got different bits."""

    step = 0


def require_vouched(state: State, commit: Commit) -> None:
    """It can tell only for the committed step, and once the leader has vouched for that."""
    if state.step != commit.step or not commit.states:
        return
    if hashes.of_state(state.hashes.digest) != commit.states[state.shard.number]:
        error = MissedHash(
            f"This host's state of {state.shard.info.name} after step {state.step} is not the "
            "committed one, though its files were intact. It or an earlier owner computed an "
            "update wrongly."
        )
        error.step = state.step
        raise error


class Chain:
    """The `parts` of a chain, each of which is opened once for all of a host's shards."""

    def __init__(self, job: Job, store: Store, parts: Sequence[Checkpoint]) -> None:
        self._spec, self._store, self.parts = job.spec, store, parts
        self.is_retired = False
        self._locks = {part: threading.Lock() for part in parts}
        self._opened: dict[Checkpoint, Any] = {}

    def base(self) -> Manifest:
        manifest = self._once(self.parts[0], lambda manifest: manifest)
        if manifest.spec != self._spec.hash:
            raise Damaged(f"The checkpoint of step {manifest.step} is of another spec.")
        return manifest

    def increment(self, part: Checkpoint) -> LoggedSteps:
        def open(manifest: Manifest) -> LoggedSteps:
            blocks = blocks_of(self._spec.graph)
            return LoggedSteps(self._store, self._spec, blocks, manifest, checks_headers=False)

        return self._once(part, open)

    def unless_retired(self, read: Callable[[], Result]) -> Result | None:
        """A later base may let the leader delete these files. Its table then brings a new chain."""
        try:
            return read()
        except Damaged:
            if set(self.parts) <= set(RunLog(self._store).state.with_files):
                raise
        self.is_retired = True
        return None

    def _once(self, part: Checkpoint, open: Callable[[Manifest], Result]) -> Result:
        with self._locks[part]:
            if part not in self._opened:
                self._opened[part] = open(read_manifest(self._store, part))
            opened: Result = self._opened[part]
            return opened


class Rebuilder:
    def __init__(
        self, job: Job, store: Store, workers: Workers, updater: Updater, memory: Memory
    ) -> None:
        self._job, self._store, self._memory = job, store, memory
        self._workers, self._updater = workers, updater
        self._read_shard = FrozenWeights(store, job.spec, job.weights, ()).read_shard
        # If all shared the link, all would arrive at the end, and the cores would wait until then.
        self._large_base = threading.Lock()
        largest = max(shard.size for shard in shards_of(job.spec))
        self._large = threading.Semaphore(max(2, REBUILT_VALUES // largest))

    def rebuild(
        self,
        shard: StateShard,
        chain: Chain,
        start: State | None,
        unsaved: Collection[int],
        is_wanted: Callable[[], bool],
    ) -> list[State]:
        """The states of the `unsaved` steps, and last that of the chain's end.

        It goes on from any `start` that is on the way to all of them.
        """
        if not chain.parts:
            return [self._initial(shard)]
        with self._large if shard.size >= LARGE_VALUES else nullcontext():
            return self._from_chain(shard, chain, start, unsaved, is_wanted)

    def _from_chain(
        self,
        shard: StateShard,
        chain: Chain,
        start: State | None,
        unsaved: Collection[int],
        is_wanted: Callable[[], bool],
    ) -> list[State]:
        steps = [part.step for part in chain.parts]
        kept = sorted({*steps}.intersection(unsaved) | {steps[-1]})
        if not (start and start.step in steps and start.step <= kept[0]):
            is_kept = steps[0] in kept or not shard.info.trainable
            start = _noting_damage(chain.parts[0], partial(self._base, shard, chain, is_kept))
        if not shard.info.trainable:
            return [with_step(start, step) for step in kept]

        def read(at: int) -> tuple[LoggedSteps, CodedRows]:
            logged = chain.increment(chain.parts[at])
            self._workers.note_move()
            return logged, logged.read([shard.blocks])[0]

        later = range(steps.index(start.step) + 1, len(steps))
        reads = (partial(_noting_damage, chain.parts[at], partial(read, at)) for at in later)
        sums = _ahead(map(self._workers.reads.submit, reads), max(1, AHEAD_VALUES // shard.size))
        state, found = start, [start] * (start.step in kept)
        del start
        for logged, rows in sums:
            if not is_wanted():
                return []
            forward = partial(self._go_forward, state, logged, rows, kept)
            work = partial(_noting_damage, chain.parts[steps.index(state.step) + 1], forward)
            state = self._updater.submit(logged.spec, shard, work, REBUILD).result()
            found += [state] * (state.step in kept)
        return found

    def _initial(self, shard: StateShard) -> State:
        def write(index: int, arrays: list[Floats]) -> None:
            rows = state.stretches[index].rows
            for array in arrays[1:]:
                array.fill(0)
            arrays[0][...] = self._job.initial_rows(shard.info, rows.start, rows.stop)
            optimizer.begin(self._job.spec, shard.info, arrays)
            self._workers.note_move()

        state = State(self._job.spec, shard, 0, self._memory)
        return state.fill(write)

    def _base(self, shard: StateShard, chain: Chain, is_kept: bool) -> State:
        def read(store: Store, file: Shard, wanted: Mapping[int, Sequence[Buffer]]) -> None:
            """Each block has its own check. The header's takes two requests, to explain damage."""
            self._workers.reads.wait_until_idle()  # Cores wait for those increments.
            try:
                read_located(store, file, [x for x in located(file) if x[1].id in wanted], wanted)
            except Damaged:
                self._read_shard(store, file, wanted)
            self._workers.note_move()

        with self._large_base if shard.size >= LARGE_VALUES else nullcontext():
            state = State(self._job.spec, shard, chain.parts[0].step, self._memory, is_kept)
            wanted = {block.id: arrays for block, arrays in shard.by_block(state.arrays).items()}
            read_blocks(self._store, chain.base(), wanted, read)
        return state.seal()

    def _go_forward(
        self, state: State, logged: LoggedSteps, sums: CodedRows, kept: Collection[int]
    ) -> State:
        gradient = recycling.array(state.shard.shape, np.float32)
        for decision in logged.decisions:
            sums.write_next(gradient, state.arrays, decision)
            is_kept = decision.step in kept
            state = self._updater.updated(
                logged.spec, state, decision, gradient.__getitem__, is_kept
            )
        return state


def hand_over(
    states: Sequence[State], totals: Iterable[Total], memory: Memory
) -> tuple[HandedShard, list[Buffer]]:
    """The donor's side. The codes may wait long for the link, so they count as the owner's."""
    for state in states:
        state.check()
    frames, buffers = [], list[Buffer]()
    for frame, code in map(Total.as_frame, totals):
        frames.append(frame)
        buffers.append(kept := memory.empty(len(code)))
        kept.data[:] = code
    named = tuple((state.step, hashes.of_state(state.hashes.digest)) for state in states)
    return HandedShard(named, tuple(frames)), buffers


def piece_of(state: State, request: FetchState) -> list[Buffer]:
    """A copy, so that the loop never waits for a disk. The heir checks the whole state's hash."""
    return [state.data[request.start : request.stop].copy()]


def take_totals(
    handed: HandedShard, payload: Buffer, donor: str, totals: Mapping[TryId, Total]
) -> None:
    rest = as_bytes(payload)
    for frame in handed.totals:
        size = sum(part.size for part in frame.parts)
        code, rest = rest[:size], rest[size:]
        if frame.id in totals:
            with suppress(ChangedFrame):  # Its terms are then sent or computed again.
                totals[frame.id].add(frame, code, donor)


def take_states(
    handed: HandedShard, new_state: Callable[[int], State], fetch: Fetch
) -> list[State]:
    """Those that arrive intact. One piece is on its way while the last is written."""

    def fill(state: State) -> bool:
        starts = range(0, len(state.data), PIECE_BYTES)
        asked = (
            fetch(FetchState(state.shard.number, state.step, x, x + PIECE_BYTES)) for x in starts
        )
        for start, piece in zip(starts, _ahead(asked, 1), strict=True):
            room = state.data[start : start + PIECE_BYTES]
            if len(piece) != len(room):
                return False
            room.data[:] = piece
        return True

    states = []
    for step, hash in handed.states:
        if fill(state := new_state(step)) and hashes.of_state(state.seal().hashes.digest) == hash:
            states.append(state)
    return states


def _ahead(futures: Iterable[Future[Result]], count: int) -> Iterator[Result]:
    """Their results. So many more are under way while the caller works on one."""
    pending = deque[Future[Result]]()
    for future in futures:
        pending.append(future)
        if len(pending) > count:
            yield pending.popleft().result()
    while pending:
        yield pending.popleft().result()


def _noting_damage(part: Checkpoint, read: Callable[[], Result]) -> Result:
    try:
        return read()
    except Damaged as error:
        damage = ChainDamaged(str(error))
        damage.part = part
        raise damage from None
