"""The compute side for sums by the tree. Each replica's subtrees are assigned before the step."""

from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.structs import replace

from samebits.data import Dataset
from samebits.layout.assignment import BatchAssignment, Subtrees
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import shared
from samebits.training.compute.rebalancing import Rebalancing
from samebits.training.compute.replica import Replica
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Balancing, Totals, TotalsAllReduce, in_decimal
from samebits.transport.mesh import Mesh
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.tree.accumulator import GradientAccumulator
from samebits.zero.tree.reduce_scatter import ReduceScatter
from samebits.zero.tree.shipments import Shipments


class AssignedCompute:
    """Passes run in the caller's thread. Where it hides time, another reduces behind them."""

    def __init__(
        self,
        spec: Spec,
        layout: Layout,
        memory: HostMemory,
        mesh: Mesh,
        replica: Replica,
        optimizer: ShardedOptimizer,
        totals: TotalsAllReduce,
    ) -> None:
        self._spec, self._layout, self._memory, self._mesh = spec, layout, memory, mesh
        self._replica, rank = replica, mesh.rank
        self._rebalancing = Rebalancing(spec, layout, memory, mesh, totals)
        self._accumulator = GradientAccumulator(layout, rank, memory.tree, replica.clock)
        self._reduce_scatter = ReduceScatter(
            spec.graph, layout, rank, memory, memory.tree, optimizer, mesh
        )
        self._thread = ThreadPoolExecutor(1, "gradients")
        self._reducing: Future[int | None] | None = None
        self._next_subtrees: Subtrees = ()
        self._steps = 0
        replica.start_stealing()
        self.adopt(memory.even_assignment)

    def allow(self, step: int) -> None:
        """Take the subtrees from rank 0, or else even ones if the batch has a new size."""
        leaves = self._spec.leaves(step)
        if self._next_subtrees:
            self.adopt(BatchAssignment(self._layout, leaves, self._next_subtrees))
        elif leaves != self.assignment.root.size:
            self.adopt(BatchAssignment.even(self._layout, leaves))
        self._next_subtrees = ()

    def passes(self, step: int) -> Totals:
        replica, accumulator = self._replica, self._accumulator
        self._steps += 1
        overlap = self._memory.tree.space.ships_during_backward(self._micro_batches)
        self._reducing = self._thread.submit(self._reduce_behind, step) if overlap else None
        accumulator.begin(self._shipments, self._steps)
        for each in self._micro_batches:
            replica.program(step, each.leaves.size)  # made before the clock starts
        replica.clock.restart()
        results, work = [], 0.0
        for each in self._micro_batches:
            program = replica.forward(step, each.leaves)
            work += each.leaves.size * replica.programs.share_computed[program]
            gradients = accumulator.for_micro_batch(each)
            results.append(replica.backward(program, step, each.leaves, gradients))
        part, leaves = replica.finish(step, results), sum(each.leaves.size for each in results)
        whole_rows = {host: seconds * leaves / work for host, seconds in part.compute.items()}
        return replace(part, balancing=Balancing(whole_rows=whole_rows))

    def reduce(self, step: int, part: Totals) -> Totals:
        squares = shared.result_of(self._reducing) if self._reducing else self._reduce(step)
        return replace(part, squares=in_decimal(squares))

    def not_finite(self, step: int) -> set[str]:
        return set()  # A float's sum shows them.

    def all_reduce(self, step: int, part: Totals) -> Totals:
        leaves = self._spec.leaves(step + 1)
        self._reduce_scatter.expect(leaves)  # which peers may send once they have these totals
        all_reduce = self._rebalancing.step if self._steps else self._rebalancing.start
        total = all_reduce(part, leaves)
        self._next_subtrees = total.balancing.subtrees
        return total

    def score(self, dataset: Dataset, batches: int, step: int) -> Totals:
        return self._replica.score(dataset, batches, step)

    def halt(self) -> None:
        self._thread.shutdown()

    def adopt(self, assignment: BatchAssignment) -> None:
        """Compute this from the next step on."""
        layout, memory, rank = self._layout, self._memory, self._mesh.rank
        if layout.replicas == 1 and len(assignment.subtrees[0]) > 1:  # see `GradientSpace`
            raise ValueError("A lone replica sums in place, so its batch must be one subtree.")
        self.assignment = assignment
        self._micro_batches = self.assignment.micro_batches(rank // layout.tp)
        memory.tree.gradients[rank].will_use(self._micro_batches)
        parts = self.assignment.parts_on(memory.host, rank % layout.tp)
        self._shipments = Shipments(parts, len(memory.buckets.buckets), rank)

    def _reduce(self, step: int) -> int | None:
        return self._reduce_scatter.run(self._shipments, step, self._steps)

    def _reduce_behind(self, step: int) -> int | None:
        try:
            return self._reduce(step)
        except BaseException as error:
            self._mesh.fail(error)  # backward may be waiting for this thread, and would never ask
            raise
