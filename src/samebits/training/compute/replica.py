"""One rank's part in its replica: its TP group, its activations' memory and its programs."""

from collections.abc import Callable, Iterable, Sequence

from samebits.arithmetic import float_mode
from samebits.arithmetic.tree import Span
from samebits.calls.builder import UNCUT, Crossing
from samebits.calls.gradients import Accumulator
from samebits.calls.group import Alone
from samebits.data import Dataset
from samebits.job import Job
from samebits.job.step_rows import RowReader
from samebits.layout.layout import Layout
from samebits.results import held_out, metrics, worst_rows
from samebits.runtime.program import Program
from samebits.system.stopwatch import Stopwatch
from samebits.tensor_parallel.shared_memory import SharedGroup
from samebits.tensor_parallel.tcp import MeshGroup
from samebits.training.compute.programs import PassResult, Programs, should_steal
from samebits.training.host_memory import HostMemory
from samebits.training.spawn import RankProcess
from samebits.training.spot_checks.checks import SpotChecks
from samebits.training.totals import Totals, merge, named
from samebits.zero.all_gather import WeightAllGather


class Replica:
    """For the one thread that computes. `clock` times it, without its waits for other replicas."""

    def __init__(
        self,
        job: Job,
        layout: Layout,
        memory: HostMemory,
        process: RankProcess,
        all_gathers: Sequence[WeightAllGather],
        checks: SpotChecks,
    ) -> None:
        mesh = process.mesh
        self._job, self._layout, self._memory, self._rank = job, layout, memory, mesh.rank
        self._all_gathers, self._checks, self._span = all_gathers, checks, mesh.timeline.span
        self.rows = RowReader(job)
        self._note_move = mesh.timeline.note_move
        self.clock, self.group = Stopwatch(mesh.timeline), _group_of(layout, memory, process)
        self._steals = should_steal(layout.ranks[memory.host], process.load)
        copies, arena = [copy.weights for copy in memory.copies], memory.arenas[mesh.rank]
        self.programs = Programs(
            job.spec, memory.stage, self.group, copies, arena, self._steals, self.clock
        )

    def start_stealing(self) -> None:
        """From now on this thread and the host's other ranks help each other while they wait."""
        if self._steals:
            first = self._layout.ranks_on(self._memory.host).start
            self._memory.board.join(self._rank - first)

    def program(self, step: int, leaves: int, slot: int = 0) -> Program:
        """For whole passes of so many leaves, on the working copy that `step` reads."""
        return self.programs.get(self._memory.turn_of(step), leaves, slot)

    def forward(
        self, step: int, leaves: Span, crossing: Crossing = UNCUT, slot: int = 0
    ) -> Program:
        """Runs the first half of the shortest program that suits these leaves, and returns it."""
        batch, first_row = self.rows.batch(step, leaves), leaves.lo * self._job.spec.graph.leaf_rows
        float_mode.require_standard()
        self._checks.work_on(step)
        self._checks.enter("forward")
        turn, wait = self._memory.turn_of(step), self._waiter(step)
        program = self.programs.suiting(batch, step, turn, leaves.size, slot, wait)
        with self._span("forward", step=step):
            program.forward(batch, step, first_row, wait, crossing)
        return program

    def backward(
        self,
        program: Program,
        step: int,
        leaves: Span,
        accumulator: Accumulator,
        crossing: Crossing = UNCUT,
    ) -> PassResult:
        self._checks.work_on(step)
        self._checks.enter("backward")
        with self._span("backward", step=step):
            program.backward(accumulator, crossing)
        float_mode.require_standard()  # With a delay, this thread is not the one that updates.
        return self.programs.result_of(program, leaves)

    def finish(self, step: int, results: Sequence[PassResult]) -> Totals:
        """This rank's totals, once it has run its passes of `step` since `clock` restarted."""
        memory, spec = self._memory, self._job.spec
        memory.copies[memory.turn_of(step)].used.arrive()
        compute = {memory.host: self.clock.seconds()} if results else {}
        if self.group.index or not results:  # every rank of a replica has the same losses
            return Totals(f"step {step}", self._rank, compute=compute)
        part = Totals(
            f"step {step}",
            self._rank,
            tuple((each.leaves, float(each.loss)) for each in results if each.loss is not None),
            sum(each.targets for each in results),
            compute=compute,
            rows={memory.host: sum(each.leaves.size for each in results) * spec.graph.leaf_rows},
            named=named(item for each in results for item in each.sums),
            worst=worst_rows.merge(each.worst for each in results),
        )
        return merge(Span(0, spec.leaves(step)), [part]) if len(results) > 1 else part

    def score(self, dataset: Dataset, batches: int, step: int) -> Totals:
        """This rank's part of a held-out set's totals, with the working copy that `step` read."""
        graph, rank = self._job.spec.graph, self._rank
        end = held_out.rows_used(graph, dataset, batches)
        own = self._memory.even_assignment.micro_batches(rank // self._layout.tp)
        passes = []
        for first in range(0, end, graph.batch):
            for each in own:
                lo, hi = (min(first + edge * graph.leaf_rows, end) for edge in each.leaves)
                if lo < hi:
                    passes.append((Span(lo, hi), UNCUT))
        return self.score_rows(dataset, passes, step)

    def score_rows(
        self, dataset: Dataset, passes: Iterable[tuple[Span, Crossing]], step: int
    ) -> Totals:
        """The same for the given rows."""
        graph, turn, wait = self._job.spec.graph, self._memory.turn_of(step), self._waiter(step)
        counts = self.group.index == 0 and self._memory.stage.segment.is_last
        parts: list[tuple[str, metrics.Total]] = []
        self._checks.work_on(None)
        for rows, crossing in passes:
            totals = self.programs.score(dataset, rows, turn, wait, crossing)
            if counts:
                parts += zip(held_out.names(graph), totals, strict=True)
        return Totals("the held-out loss", self._rank, named=named(parts))

    def _waiter(self, step: int) -> Callable[[str], None]:
        """What a pass calls before it first reads a parameter."""
        all_gather = self._all_gathers[self._memory.turn_of(step)]

        def wait_for(parameter: str) -> None:
            self._note_move()
            if all_gather.is_awaited(parameter):
                with self.clock.paused("weight wait"):
                    all_gather.wait_for(parameter)

        return wait_for


def _group_of(
    layout: Layout, memory: HostMemory, process: RankProcess
) -> Alone | SharedGroup | MeshGroup:
    mesh = process.mesh
    ranks = layout.group_of(mesh.rank)
    if on_this_host := memory.groups.get(ranks[0]):
        return SharedGroup(on_this_host, mesh.rank % layout.tp, process.spin, mesh.timeline)
    return Alone() if layout.tp == 1 else MeshGroup(mesh, ranks)
