"""An owner's files in the store: a shard's sums for an increment, and its state for a full save."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager

from samebits.errors import Damaged
from samebits.fleet.host.acquire import Chain
from samebits.fleet.host.state import State
from samebits.fleet.host.totals import Total
from samebits.fleet.host.workers import Workers
from samebits.job import Job
from samebits.optim.optimizer import Decision
from samebits.store.backends.files import Store
from samebits.store.checkpoints import frozen
from samebits.store.checkpoints.shards import SHARD_BYTES, Blocks, Draft, Shard, cut
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.store.log.run_log import RunLog

Files = tuple[Shard, ...]
# Around each file's upload, given whether it is an increment's. It is for the watchdog.
Uploading = Callable[[bool], AbstractContextManager[object]]


class FileWriter:
    """Its calls block."""

    def __init__(self, job: Job, store: Store, workers: Workers, uploading: Uploading) -> None:
        self._uploading = uploading
        self._spec, self._store, self._workers = job.spec, store, workers
        self._frozen = frozen.FrozenWeights(store, job.spec, job.weights, ())
        self._stores_frozen_once = frozen.frozen_share(job.spec) >= frozen.LEAST_SHARE

    def write_sums(
        self,
        number: int,
        total: Total | None,
        step: int,
        generation: int,
        decision: Decision | None,
    ) -> Files:
        """Any whole total of that shard, and any decision."""
        files = []
        for part, blocks in enumerate(self._files_of(total, decision)):
            place = step, generation, number, part
            with self._uploading(True):
                files.append(Draft(blocks).write_by_checksum(self._store, *place, True))
            self._workers.note_move()
        if total:
            total.check()
        return tuple(files)

    def _files_of(self, total: Total | None, decision: Decision | None) -> Iterator[Blocks]:
        """Each file's blocks, which are coded only once the last file has gone."""
        recorder = SumsRecorder(self._spec, describes=False)
        if total:
            shard = total.shard
            for at in range(0, len(shard.blocks), recorder.run_blocks):
                run = shard.blocks[at : at + recorder.run_blocks]
                recorder.add_sums(run, total.rows(shard.within(run.rows.start, run.rows.stop)))
                if recorder.nbytes > SHARD_BYTES / 2:
                    yield from cut(recorder.take())
        describer = SumsRecorder(self._spec, describes=decision is not None)
        if decision:
            describer.add_decision(decision)
        yield from cut([*recorder.take(), *describer.take()])

    def write_state(
        self, state: State, generation: int, chain: Chain, is_wanted: Callable[[], bool]
    ) -> Files | None:
        """Each file waits for this host's rebuilds and increments, and for the leader's word."""
        shard, store = state.shard, self._store
        is_lasting = not shard.info.trainable and self._stores_frozen_once
        if is_lasting and chain.parts:
            if lasting := self._frozen_files(chain):
                return self._named_again(state, lasting)
            is_lasting = lasting is None
        blocks = [(block.id, arrays) for block, arrays in shard.by_block(state.arrays).items()]
        files = []
        for part, some in enumerate(cut(blocks)):
            self._workers.rebuilds.wait_until_idle()
            self._workers.increments.wait_until_idle()
            self._workers.may_save.wait()
            if not is_wanted():
                return None
            draft, place = Draft(some), (state.step, generation, shard.number, part)
            with self._uploading(False):
                if is_lasting:
                    files.append(draft.write_frozen(store))
                else:
                    files.append(draft.write_by_checksum(store, *place, False))
            self._workers.note_move()
        state.check()
        return tuple(files)

    def _frozen_files(self, chain: Chain) -> Files | None:
        """The base's, or None if it is damaged, and they are to be written again.

        A fork has none, since it has no starting weights from which to mend them.
        """
        try:
            return tuple(file for file in chain.base().shards if file.frozen)
        except Damaged:
            state = RunLog(self._store).state
            if chain.parts[0] not in state.with_files:  # It was retired, and a new chain follows.
                raise
            return () if state.origin else None

    def _named_again(self, state: State, lasting: Sequence[Shard]) -> Files:
        """The frozen files that begin in this shard, however their writer cut them."""
        ids = range(state.shard.blocks[0].id, state.shard.blocks[-1].id + 1)
        files = tuple(file for file in lasting if file.block_ranges[0].first in ids)
        for file in files:
            self._frozen.require_sound(file)
            self._workers.note_move()
        return files
