"""The reduce-scatter of the gradients to their owners, bucket by bucket, while backward runs.

An owner adds its own host's subtrees of the batch from shared memory. On every other host, a relay
rank adds that host's and sends one gradient for each whole subtree. Those that are finished before
the last micro-batches go early, in messages of their own, so the link has the whole step for them.

Start at `ReduceScatter.run`. A node is a subtree of the batch, a use is one place where the graph
reads a parameter (a tied weight has several), and a piece is one owner's rows of a parameter.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.kernels import Array, Call
from samebits.arithmetic.tree import Span
from samebits.graph.graph import Graph
from samebits.layout.assignment import BatchAssignment, Part
from samebits.optim.clipping import add_squares
from samebits.runtime.gradients import Sparse, add_sparse
from samebits.transport.mesh import Mesh, Transfer
from samebits.zero.memory import ZeroMemory
from samebits.zero.partition import Piece, relay_for
from samebits.zero.sharded_optimizer import ShardedOptimizer

Source = tuple[int, bool]  # a relay, and whether the message is its early one


class ReduceScatterPlan:
    """For one rank and one batch assignment: which subtrees come from where, and go where."""

    def __init__(
        self,
        graph: Graph,
        assignment: BatchAssignment,
        rank: int,
        memory: ZeroMemory,
        optimizer: ShardedOptimizer,
    ) -> None:
        layout = assignment.layout
        self.graph = graph
        self.root = assignment.root
        self.sums = graph.gradient_format
        self.tp = layout.tp
        self.rank = rank
        self.memory = memory
        self.optimizer = optimizer
        tp_rank = rank % layout.tp
        self.parts = assignment.parts_on(memory.host, tp_rank)
        # Each subtree that this host sends, with the local parts that are added to make it.
        self.outgoing = {
            node: [part for part in self.parts if node.lo <= part.leaves.lo < node.hi]
            for node in assignment.shipped_by(memory.host, tp_rank)
        }
        relayed = memory.relayed[rank] if self.parts else []
        # The owners on other hosts for which this rank is the relay.
        self.owners = [owner for owner in relayed if owner % layout.tp == tp_rank]
        self.incoming: dict[int, list[Span]] = {}  # by the relay that sends them
        self.early = set(assignment.shipped_early(memory.host, tp_rank))
        for host in range(len(layout.ranks) if optimizer.gradients else 0):
            if host != memory.host and (nodes := assignment.shipped_by(host, tp_rank)):
                self.incoming[relay_for(layout, rank, host)] = nodes
                self.early.update(assignment.shipped_early(host, tp_rank))

    def by_message(self, nodes: Iterable[Span]) -> dict[bool, list[Span]]:
        """The nodes of the early message (True) and of the late one (False), if it has any."""
        groups: dict[bool, list[Span]] = {}
        for node in nodes:
            groups.setdefault(node in self.early, []).append(node)
        return groups

    def pieces(self, uses: range, owner: int) -> list[tuple[int, Piece]]:
        pieces = (self.memory.partition.piece(self.graph.uses[u].parameter, owner) for u in uses)
        return [(use, piece) for use, piece in zip(uses, pieces, strict=True) if piece]

    def is_first(self, use: int) -> bool:
        """Whether no earlier use has added to this parameter's gradient."""
        uses = self.graph.uses
        return all(each.parameter != uses[use].parameter for each in uses[:use])


class DenseBucket:
    """Every addition is bound in advance, so a step costs a few calls for each owner."""

    def __init__(self, plan: ReduceScatterPlan, uses: range) -> None:
        self._plan = plan
        self._sends = {
            early: [
                (owner, *self._plan_send(pieces, nodes))
                for owner in plan.owners
                if (pieces := plan.pieces(uses, owner))
            ]
            for early, nodes in plan.by_message(plan.outgoing).items()
        }
        self.inboxes: dict[Source, list[Array] | None] = {}
        self._owner_sums: list[Call] = []
        if pieces := plan.pieces(uses, plan.rank):
            self._plan_owner_sums(pieces)

    def _local(self, part: Part, use: int, piece: Piece) -> Array:
        memory = self._plan.memory
        whole = memory.gradients[part.rank].dense(use, memory.buckets.place(part))
        return whole[piece.local_rows(self._plan.tp)].reshape(-1)

    def _plan_send(
        self, pieces: list[tuple[int, Piece]], nodes: list[Span]
    ) -> tuple[list[Call], list[Array]]:
        calls, buffers = [], []
        for use, piece in pieces:
            for node in nodes:
                parts = self._plan.outgoing[node]
                values = [self._local(part, use, piece) for part in parts]
                if len(parts) > 1:
                    merges = tree.merges(node, [part.leaves for part in parts])
                    merged = np.empty_like(values[0])
                    calls.append(kernels.add.bind(merged, values, merges, self._plan.sums))
                    values = [merged]
                buffers.append(values[0])
        return calls, buffers

    def _plan_owner_sums(self, pieces: list[tuple[int, Piece]]) -> None:
        """The reduction itself: local and received subtrees, added in the tree's order."""
        plan = self._plan
        size = sum(math.prod(piece.shape) for _, piece in pieces)
        sources = {
            (relay, early): group
            for relay, nodes in plan.incoming.items()
            for early, group in plan.by_message(nodes).items()
        }
        unread = {
            source: np.empty(len(nodes) * size, np.float32) for source, nodes in sources.items()
        }
        self.inboxes = {source: [inbox] for source, inbox in unread.items()}
        for use, piece in pieces:
            out = plan.optimizer.gradients[piece.info.name].reshape(-1)
            values = {part.leaves: self._local(part, use, piece) for part in plan.parts}
            for source, nodes in sources.items():
                for node in nodes:
                    values[node], unread[source] = np.split(unread[source], [out.size])
            order = sorted(values)
            terms, merges = [values[node] for node in order], tree.merges(plan.root, order)
            if not plan.is_first(use):
                total = np.empty_like(out)
                self._owner_sums.append(kernels.add.bind(total, terms, merges, plan.sums))
                self._owner_sums.append(kernels.add.bind(out, [out, total]))
            elif len(terms) > 1 or not np.may_share_memory(terms[0], out):
                self._owner_sums.append(kernels.add.bind(out, terms, merges, plan.sums))

    def messages(self, early: bool) -> Iterator[tuple[int, list[Array]]]:
        for owner, calls, buffers in self._sends.get(early, ()):
            for call in calls:
                call()
            yield owner, buffers

    def finish(self, arrived: dict[Source, Transfer]) -> None:
        for call in self._owner_sums:
            call()


class SparseBucket:
    """An embedding's gradient: for each subtree, only the rows that it looked up.

    A message is each subtree's count of rows, then each subtree's row numbers and values. It is
    small, so none goes early.
    """

    def __init__(self, plan: ReduceScatterPlan, uses: range) -> None:
        self._plan = plan
        self._use = uses[0]
        self._first = plan.is_first(self._use)
        self._sent = [piece for owner in plan.owners for _, piece in plan.pieces(uses, owner)]
        self._own = [piece for _, piece in plan.pieces(uses, plan.rank)]
        self.inboxes: dict[Source, list[Array] | None] = {
            (relay, False): None for relay in plan.incoming if self._own
        }

    def _local(self, parts: list[Part], piece: Piece) -> dict[Span, Sparse]:
        buffers, rows = self._plan.memory.gradients, piece.local_rows(self._plan.tp)
        return {
            part.leaves: buffers[part.rank].read_sparse(self._use, part.level, rows)
            for part in parts
        }

    def messages(self, early: bool) -> Iterator[tuple[int, list[Array]]]:
        for piece in () if early else self._sent:
            sums = [
                tree.fold(node, self._local(parts, piece), self._add)
                for node, parts in self._plan.outgoing.items()
            ]
            buffers = [np.array([len(rows) for rows, _ in sums], np.int32)]
            for rows, values in sums:
                buffers += [rows.astype(np.int32), values] if len(rows) else []
            yield piece.owner, buffers

    def finish(self, arrived: dict[Source, Transfer]) -> None:
        plan = self._plan
        for piece in self._own:
            out = plan.optimizer.gradients[piece.info.name]
            sums = self._local(plan.parts, piece)
            for (relay, _), transfer in arrived.items():
                nodes = plan.incoming[relay]
                counts, rest = np.split(np.frombuffer(transfer.data, np.int32), [len(nodes)])
                for node, count in zip(nodes, counts.tolist(), strict=True):
                    rows, values, rest = np.split(rest, [count, count * (1 + out[0].size)])
                    sums[node] = rows, values.view(np.float32).reshape(count, *out.shape[1:])
            rows, values = tree.fold(plan.root, sums, self._add)
            if self._first:
                out.fill(0)
            out[rows] += values

    def _add(self, left: Sparse, right: Sparse) -> Sparse:
        if not len(left[0]) or not len(right[0]):
            return left if len(left[0]) else right
        return add_sparse(left, right, self._plan.sums)


class ReduceScatter:
    """One rank's part in moving gradients: as a relay for other hosts' owners, and as an owner."""

    def __init__(self, plan: ReduceScatterPlan, mesh: Mesh) -> None:
        self._mesh = mesh
        self._optimizer = plan.optimizer
        self._has_early = bool(plan.owners and plan.early & plan.outgoing.keys())
        self._early = plan.memory.early_written[plan.rank % plan.tp]
        self._written = plan.memory.gradients_written[plan.rank % plan.tp]
        self._read = plan.memory.gradients_read[plan.rank % plan.tp]
        self._buckets = [
            (SparseBucket if bucket.sparse else DenseBucket)(plan, bucket.uses)
            for bucket in plan.memory.buckets.buckets
        ]

    def run(self, step: int, steps_run: int) -> int | None:
        """Sum this rank's shard of the gradients, into `ShardedOptimizer.gradients`.

        `steps_run` counts this process's steps, with this one, as the barriers do. Returns the
        shard's exact sum of squares for the gradient norm, or None if that is not finite.
        """
        arriving = [
            {
                (relay, early): self._mesh.receive(relay, step, _operation(index, early), inbox)
                for (relay, early), inbox in bucket.inboxes.items()
            }
            for index, bucket in enumerate(self._buckets)
        ]
        for index in range(len(self._buckets) if self._has_early else 0):
            self._early.wait(index, steps_run)
            self._send(index, step, early=True)
        squares: list[int | None] = []
        for index in range(len(self._buckets)):
            self._written.wait(index, steps_run)
            self._send(index, step, early=False)
            # Waiting here for another host would hold up the next bucket's sends.
            all_sent = index == len(self._buckets) - 1
            for next_up in range(len(squares), index + 1):
                if not all_sent and not all(each.done for each in arriving[next_up].values()):
                    break
                squares.append(self._finish(next_up, arriving[next_up]))
        return add_squares(squares)

    def _send(self, index: int, step: int, early: bool) -> None:
        for owner, buffers in self._buckets[index].messages(early):
            self._mesh.send(owner, step, _operation(index, early), buffers, bulk=True)

    def _finish(self, index: int, arriving: dict[Source, Transfer]) -> int | None:
        for transfer in arriving.values():
            transfer.wait()
        with np.errstate(all="ignore"):  # what isn't finite is for the step's totals to report
            self._buckets[index].finish(arriving)
        self._read.arrive(index)
        return self._optimizer.squares(index)


def _operation(bucket: int, early: bool) -> str:
    return f"early gradients {bucket}" if early else f"gradients {bucket}"
