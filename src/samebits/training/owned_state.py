"""The state that one rank owns, apart from its steps: how it starts, and its snapshots."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext

from samebits.arithmetic.kernels import Array
from samebits.errors import Damaged
from samebits.graph.nodes import ParameterInfo
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.results import digest
from samebits.store import Store
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.checkpoints.manifests import Manifest, read_blocks, read_manifest
from samebits.store.checkpoints.snapshot import Snapshot
from samebits.store.log.parts import Checkpoint
from samebits.system.timeline import Timeline
from samebits.training.compute import ComputeSide
from samebits.training.host_memory import HostMemory
from samebits.training.kept_weights import KeptWeights
from samebits.training.state_loader import Reader, StateLoader, require_digest
from samebits.training.totals import Totals
from samebits.training.working_copies import WorkingCopies
from samebits.zero.sharded_optimizer import ShardedOptimizer


class OwnedState:
    """Every rank of a layout must start in the same way. Each takes its snapshots alone."""

    def __init__(
        self,
        job: Job,
        layout: Layout,
        memory: HostMemory,
        optimizer: ShardedOptimizer,
        loader: StateLoader,
        copies: WorkingCopies,
        kept_weights: KeptWeights,
        compute: ComputeSide,
        timeline: Timeline,
        touching: ThreadPoolExecutor,
    ) -> None:
        self._job, self._layout, self._memory = job, layout, memory
        self._optimizer, self._copies, self._compute = optimizer, copies, compute
        self.loader, self.kept_weights = loader, kept_weights
        self._rank, self._delay = optimizer.rank, job.spec.train.delay
        self._span, self._note_move = timeline.span, timeline.note_move
        self._touching = touching  # the working copies, which are written once it has ended
        self._snapshot: Snapshot | None = None
        self.held_up: Callable[[], AbstractContextManager[None]] = nullcontext  # by a save
        self.step = 0  # the last that is applied

    def initialize(self) -> str:
        """Start from the initial weights, each made by its owner alone. Returns their digest."""

        def initial_rows(info: ParameterInfo, start: int, stop: int) -> Array:
            self._note_move()
            return self._job.initial_rows(info, start, stop)

        with self._span("initialize"):
            return self._start(0, self._optimizer.initialize(initial_rows), None)

    def load(
        self,
        store: Store,
        manifest: Manifest,
        read: Reader = read_blocks,
        increments: Sequence[Checkpoint | Manifest] = (),
    ) -> str:
        """Start from a checkpoint of any layout, and any later `increments`. Returns the digest."""
        if chain := manifest.chain:
            later = [*chain[1:], manifest, *increments]
            return self.load(store, read_manifest(store, chain[0]), read, later)
        if manifest.spec != self._memory.spec_hash:
            raise Damaged(
                f"The checkpoint of step {manifest.step} is of another spec than the run's."
            )
        with self._span("load"):
            self.loader.read_chain(store, manifest, read, increments)
            last = increments[-1] if increments else manifest
            return self._start(last.step, self._optimizer.finish_loading(), last.digest)

    def start_if_state_is(self, checkpoint: Checkpoint) -> bool:
        """Start from what the caller has put in the optimizer's blocks, if that has the digest."""
        if (ours := self.loader.digest_if_state_is(checkpoint)) is None:
            return False
        self._start(checkpoint.step, ours, checkpoint.digest)
        return True

    def snapshot(self, frozen: FrozenWeights | None = None) -> Snapshot:
        """The owned blocks as they are now, whatever steps are taken before it is written."""
        self.detach_snapshot()
        blocks = sorted((block.id, arrays) for block, arrays in self._optimizer.blocks())
        ranks = self._layout.ranks[self._memory.host]
        check, slots = self._optimizer.check_all, self._memory.upload_slots
        self._snapshot = Snapshot(
            self._rank, ranks, blocks, check, slots, self._layout.save_bytes, frozen
        )
        return self._snapshot

    def detach_snapshot(self) -> None:
        """Before the state changes, a save that is under way copies what it has yet to write."""
        if self._snapshot:
            with self._span("save wait"), self.held_up():
                self._snapshot.detach()
            self._snapshot = None

    def mark(self, step: int) -> None:
        """Tells later generations which step's state this is. During an update that is 0."""
        if self._memory.state:
            self._memory.state.mark(self._rank, step)

    def _start(self, step: int, ours: digest.Partial, expected: str | None) -> str:
        """Agree on the digest of the state after `step`, and fill the working copies from it."""
        self._touching.shutdown()
        self.step = step
        buckets = self._copies.all_gather_for(step + 1).expect(step, is_first=True)
        found = self._agree_on_digest(step, ours, expected)
        self.mark(step)
        self._copies.write_and_send(step + 1, step, buckets, later=0)
        if self._delay:
            self._copies.all_gather_now(step + 2, step, later=1)
        # Only one copy awaits the frozen weights. And while other hosts compute, this one must
        # claim no leaf that it would have to wait with.
        if self._delay or self.kept_weights.early_readers:
            self._copies.all_gather_for(step + 1 + self._delay).wait_for_all()
        return found

    def _agree_on_digest(self, step: int, ours: digest.Partial, expected: str | None) -> str:
        subject = f"the start of spec {self._memory.spec_hash[:16]} from step {step}"
        with self._span("totals"):
            part = Totals(subject, self._rank, partial_digest=ours.tobytes())
            total = self._compute.all_reduce(step, part)
        return require_digest(step, total, expected)
