"""An owner's end of the reduce-scatter: it adds siblings of the batch's tree as they arrive.

Subtrees may come in any order and from any host, and none is ever turned away, so no host waits for
another's compute. Only a subtree whose sibling is still missing takes memory.
"""

import math
import threading
from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple, cast

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.tree import Span
from samebits.calls.gradients import Sparse, add_sparse
from samebits.graph.nodes import padded_size
from samebits.optim.clipping import add_squares
from samebits.system.loop import Callback
from samebits.transport.mesh import Mesh
from samebits.zero.partition import Piece
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.tree.space import GradientSpace

# A dense bucket's is the owner's piece of each use, end to end, in an array from `room_for`.
Value = Array | Sparse


def pooled_bytes(nbytes: int) -> int:
    """Rounded up by at most an eighth, so that buckets of about one size share arrays."""
    return padded_size(nbytes, 1 << max(6, nbytes.bit_length() - 4))


class Pool:
    """Arrays that are used again, since fresh pages cost more than the addition that fills them."""

    def __init__(self) -> None:
        self._free: defaultdict[int, list[Array]] = defaultdict(list)

    def take(self, nbytes: int) -> Array:
        size = pooled_bytes(nbytes)
        try:
            return self._free[size].pop()[:nbytes]
        except IndexError:
            return np.empty(size, np.uint8)[:nbytes]

    def give(self, array: Array) -> None:
        whole = cast(Array, array.base)
        self._free[len(whole)].append(whole)


class Target(NamedTuple):
    """Where one use's gradient ends up."""

    use: int
    piece: Piece
    within: slice  # of a dense bucket's value
    after: int | None  # the bucket of the parameter's use before this one


class OwnerSums:
    """For any thread. A bucket is finished by the thread that brings its last subtree."""

    def __init__(
        self,
        root: Span,
        space: GradientSpace,
        pieces: Sequence[Sequence[tuple[int, Piece]]],
        optimizer: ShardedOptimizer,
    ) -> None:
        self.pool = Pool()
        self.targets: dict[int, list[Target]] = {}
        self.root, self._space, self._optimizer = root, space, optimizer
        seen: dict[str, int] = {}
        for bucket, owned in enumerate(pieces):
            edges = accumulate((math.prod(piece.shape) for _, piece in owned), initial=0)
            for (use, piece), within in zip(owned, pairwise(edges), strict=True):
                target = Target(use, piece, slice(*within), seen.get(piece.info.name))
                self.targets.setdefault(bucket, []).append(target)
                seen[piece.info.name] = bucket
        self.gradients = optimizer.gradients
        self._lock = threading.Lock()
        self._waiting: dict[tuple[int, Span], Value] = {}
        self._whole: dict[int, Value] = {}
        self._squares: dict[int, int | None] = {}
        self._wake: Callback | None = None

    def nbytes(self, bucket: int) -> int:
        """The size of a dense bucket's value."""
        return int(self.targets[bucket][-1].within.stop) * self._space.dtype.itemsize

    def room_for(self, bucket: int) -> Array:
        """For a value of a dense bucket."""
        return self.pool.take(self.nbytes(bucket)).view(self._space.dtype)

    def add(self, bucket: int, node: Span, value: Value) -> None:
        """Take over a subtree's gradient. Raises ValueError if it can't be part of this step."""
        if isinstance(value, tuple):
            rows, owned = value[0], self.targets[bucket][0].piece.shape[0]
            if not ((rows >= 0) & (rows < owned)).all():
                raise ValueError(f"a row is outside the {owned} that this rank owns")
        with self._lock:
            if (bucket, node) in self._waiting or bucket in self._whole or bucket in self._squares:
                raise ValueError(f"bucket {bucket} already has leaves {node.lo} to {node.hi - 1}")
            terms = [value]
            for sibling, parent in _way_up(self.root, node):
                if (bucket, sibling) not in self._waiting:
                    break
                terms.append(self._waiting.pop((bucket, sibling)))
                node = parent
            if len(terms) > 1:
                value = self._sum(terms)
            if node != self.root:
                self._waiting[bucket, node] = value
                return
            self._whole[bucket] = value
            self._finish_what_can_be()

    def written(self, bucket: int) -> None:
        """The caller had the whole tree, and has put it in the optimizer's gradients itself."""
        with self._lock, np.errstate(all="ignore"):
            self._squares[bucket] = self._optimizer.squares(bucket)
            self._finish_what_can_be()

    def wait(self, mesh: Mesh) -> int | None:
        """End the step once every bucket is finished. Returns the gradients' sum of squares."""
        pending = None
        with self._lock:
            if len(self._squares) < len(self.targets):
                pending, self._wake = mesh.pending()
        if pending:
            pending.wait()
        with self._lock:
            squares, self._squares, self._wake = self._squares, {}, None
        return add_squares(squares.values())

    def _sum(self, terms: list[Value]) -> Value:
        """A subtree and its siblings on the way up. Which one is on the left changes no sum."""
        total, sums = terms[0], self._space.sums
        if isinstance(total, tuple):
            with np.errstate(all="ignore"):  # the step's totals report what isn't finite
                for term in terms[1:]:
                    total = add_sparse(total, cast(Sparse, term), sums)
        else:
            arrays = cast("list[Array]", terms)
            kernels.add(total, arrays, sums=sums)
            for array in arrays[1:]:
                self.pool.give(array)
        return total

    @np.errstate(all="ignore")
    def _finish_what_can_be(self) -> None:
        """A parameter's uses are added in the order of their buckets, whichever came first."""
        for bucket in sorted(self._whole):
            targets = self.targets[bucket]
            if all(each.after in (None, bucket) or each.after in self._squares for each in targets):
                self._write(bucket, self._whole.pop(bucket))
                self._squares[bucket] = self._optimizer.squares(bucket)
        if self._wake and len(self._squares) == len(self.targets):
            self._wake()

    def _write(self, bucket: int, value: Value) -> None:
        targets, dense = self.targets[bucket], self.gradients.dense
        if isinstance(value, tuple):
            (target,), (rows, values) = targets, value
            if (name := target.piece.info.name) not in dense:
                self.gradients.sparse[name] = value
                return
            if target.after is None:
                dense[name].fill(0)
            dense[name][rows] += values
        else:
            for target in targets:
                out = dense[target.piece.info.name].reshape(-1)
                earlier = [] if target.after is None else [out]
                kernels.add(out, [*earlier, value[target.within]])
            self.pool.give(value)


@lru_cache(4096)
def _way_up(root: Span, node: Span) -> tuple[tuple[Span, Span], ...]:
    """The sibling and the parent at each step from `node` up to `root`."""
    if node == root:
        return ()
    if root.size == 1:
        raise ValueError(f"leaves {node.lo} to {node.hi - 1} are no subtree of the batch")
    left, right = root.halves()
    inside, sibling = (left, right) if node.lo < left.hi else (right, left)
    return (*_way_up(inside, node), (sibling, root))
