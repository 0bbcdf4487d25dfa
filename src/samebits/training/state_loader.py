"""Fills a rank's optimizer state from a checkpoint, and checks it against the digest."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from samebits.arithmetic.kernels import Array
from samebits.errors import Damaged
from samebits.results import digest
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.parts import Checkpoint
from samebits.system.timeline import Timeline
from samebits.training.going_forward import GoingForward, Stale
from samebits.training.totals import Totals, TotalsAllReduce
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.whole_matrices import WholeMatrices

Reader = Callable[[Store, Manifest, Mapping[int, Sequence[Array]]], None]  # as `read_blocks` is


class WrongDigest(Damaged):
    """What the ranks loaded doesn't add up to the digest. Any of them may be the cause."""


def require_digest(step: int, total: Totals, expected: str | None) -> str:
    found = digest.finish(digest.add_encoded([total.partial_digest]))
    if expected not in (None, found):
        raise WrongDigest(
            f"The checkpoint of step {step} holds state with the digest {found[:16]}, "
            f"but that step's digest is {expected}."
        )
    return found


class StateLoader:
    """Every rank must make the same calls.

    After a failure, `loaded` is the step of the last part of the chain that had its digest.
    """

    def __init__(
        self,
        spec: Spec,
        optimizer: ShardedOptimizer,
        matrices: WholeMatrices,
        totals: TotalsAllReduce,
        timeline: Timeline,
    ) -> None:
        self._spec, self._optimizer, self._matrices = spec, optimizer, matrices
        self._totals, self._span = totals, timeline.span
        self._note_move = timeline.note_move
        self.loaded = 0

    def read_chain(
        self,
        store: Store,
        base: Manifest,
        read: Reader,
        increments: Sequence[Checkpoint | Manifest],
        stale: Stale | None = None,
        meanwhile: Callable[[], None] | None = None,
    ) -> None:
        """Read a base and take it forward, and check the digest before each increment.

        If only some rows are `stale`, there is no whole state on the way, and so no such check.
        `meanwhile` runs while the base is read.
        """
        optimizer = self._optimizer
        wanted = stale or Stale([piece for piece, _ in optimizer.pieces.values()])
        forward, ids = GoingForward(store, self._spec, increments, optimizer, wanted), wanted.ids
        blocks = {x.id: arrays for x, arrays in optimizer.blocks() if x.id in ids}
        read_base: Callable[[], None] = partial(read, store, base, blocks)
        in_threads(lambda job: job(), [read_base, meanwhile] if meanwhile else [read_base])
        matrices = self._matrices
        if stale and increments:
            matrices = matrices.without(stale.kept)
            # No rank reads ahead while another still needs the store for the base.
            self._totals.all_reduce(Totals(f"the base at step {base.step}", optimizer.rank))
        reached: Checkpoint | Manifest = base
        for increment in increments:
            if stale is None:
                self._require_state_of(reached)
            self.loaded, reached = reached.step, increment
            with self._span("go forward", step=increment.step):
                forward.apply_next(matrices, self._totals, self._note_move)

    def digest_if_state_is(self, checkpoint: Checkpoint) -> digest.Partial | None:
        """This rank's part of the digest, if all ranks' blocks add up to the checkpoint's."""
        try:
            return self._require_state_of(checkpoint)
        except WrongDigest:
            self.loaded = 0
            return None

    def _require_state_of(self, saved: Checkpoint | Manifest) -> digest.Partial:
        ours, rank = self._optimizer.finish_loading(), self._optimizer.rank
        part = Totals(f"the state at step {saved.step}", rank, partial_digest=ours.tobytes())
        require_digest(saved.step, self._totals.all_reduce(part), saved.digest)
        return ours
