"""One rank's forward and backward passes in a step, whole or in a pipeline with other replicas.

Each open pass has a lane: its own activations and barriers. A pipeline's pass runs as soon as its
input has come, and whole passes fill the time between, pausing at each cut to let it. The group's
first rank picks the lane, and the others follow.

A layer's gradient can leave only when the stage's last pass has added to it. So in a pipeline's
first stage the last open passes go backward together, a segment at a time, and all hide the link.

No order of arrivals can deadlock. Lanes are set aside before the step, and a pass that waits holds
up nothing but the later passes of its own stage. So each pipeline's oldest pass can always go on.
"""

import math
import threading
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.arithmetic.tree import Span
from samebits.job import Job
from samebits.layout.assignment import BatchAssignment, MicroBatch
from samebits.layout.stages import Stage, pipelines
from samebits.runtime.stage import Pass, Pause, StageProgram
from samebits.state import metrics
from samebits.state.spot_checks import Phase
from samebits.system.stopwatch import Stopwatch
from samebits.training.lanes import Lanes
from samebits.transport.mesh import Mesh, Transfer
from samebits.zero.accumulator import GradientAccumulator

Losses = dict[Span, tuple[np.float32, int]]


class _Neighbours:
    """One pass's messages. A rank talks to the same `tp_rank` in the stages beside its own."""

    def __init__(
        self, mesh: Mesh, step: int, leaves: Span, peers: dict[bool, int], changed: threading.Event
    ) -> None:
        self._mesh, self._step, self._leaves, self._peers = mesh, step, leaves, peers
        self._changed = changed
        self.arrived: set[bool] = set()
        self._inboxes: dict[bool, Transfer] = {
            gradients: mesh.receive(
                peer, step, self._operation(gradients), then=partial(self._arrive, gradients)
            )
            for gradients, peer in peers.items()
        }

    def _operation(self, gradients: bool) -> str:
        return f"{'activation gradients' if gradients else 'activations'} {self._leaves.lo}"

    def _arrive(self, gradients: bool) -> None:
        self.arrived.add(gradients)
        self._changed.set()

    def send(self, gradients: bool, slices: list[Array]) -> None:
        self._mesh.send(self._peers[not gradients], self._step, self._operation(gradients), slices)

    def receive(self, gradients: bool) -> Array:
        return np.frombuffer(self._inboxes.pop(gradients).wait(), np.float32)


class _Pass:
    def __init__(self, micro_batch: MicroBatch, program: StageProgram, number: int) -> None:
        self.micro_batch, self.program = micro_batch, program
        self.number = number  # in its stage
        self.pause: Pause | None = None  # until it starts
        self.backward = False
        self.segments_back: float = 0  # how many have all their gradients; infinite at the end
        self.neighbours: _Neighbours
        self.parts: Iterator[Pause]
        self.together = False  # it goes backward with its stage's other last passes

    @property
    def turn(self) -> tuple[int, int]:
        """The least goes first. Forward gives later stages work, and backward earlier ones or a
        free lane. Of passes that go together, the last is the one that the link waits for."""
        if self.backward and self.together:
            return 2, -self.number
        return self.backward, self.number


class StageRunner:
    def __init__(
        self,
        job: Job,
        lanes: Lanes,
        mesh: Mesh,
        accumulator: GradientAccumulator,
        clock: Stopwatch,
        before_use: Callable[[str], None],
        enter: Callable[[Phase], None],
    ) -> None:
        self._job, self._lanes, self._mesh, self._enter = job, lanes, mesh, enter
        self._accumulator, self._clock, self._before_use = accumulator, clock, before_use
        self._changed = threading.Event()
        self._assignment: BatchAssignment | None = None
        self.sums: list[tuple[str, metrics.Total]] = []  # of the last step's metrics

    def run(self, assignment: BatchAssignment, step: int) -> Losses:
        """The summed loss and the count of targets, for each pass that has the loss."""
        if assignment is not self._assignment:
            self._adopt(assignment)
        self._clock.restart()
        self._step, self._losses, self.sums = step, Losses(), []
        whole, *others = lanes = [deque(_Pass(*each) for each in lane) for lane in self._plan]
        self._passes = {(x.micro_batch.stage, x.number): x for lane in lanes for x in lane}
        for (stage, number), each in self._passes.items():
            leaves, peers = each.micro_batch.leaves, self._peers.get(stage, {})
            each.neighbours = _Neighbours(self._mesh, step, leaves, peers, self._changed)
            if stage.lanes > 1 and False not in peers:
                each.together = (stage, number + stage.lanes) not in self._passes
        with np.errstate(all="ignore"):  # a step that isn't finite is the optimizer's to decide
            while any(others):
                with self._clock.paused("stage wait"):
                    lane = lanes[self._lanes.agree(partial(self._next_lane, lanes))]
                together = lane[0].together and lane[0].backward
                self._advance(lane, to_next_cut=together or lane is whole)
            while whole:
                self._advance(whole, to_next_cut=False)
        return self._losses

    def _adopt(self, assignment: BatchAssignment) -> None:
        tp = assignment.layout.tp
        replica, tp_rank = divmod(self._mesh.rank, tp)
        by_stage: dict[Stage, list[MicroBatch]] = {}
        for each in assignment.micro_batches(replica):
            by_stage.setdefault(each.stage, []).append(each)
        lanes = [[each for stage, own in by_stage.items() if not stage.lanes for each in own]]
        for stage, own in by_stage.items():
            lanes += [own[lane :: stage.lanes] for lane in range(stage.lanes)]
        self._plan = [
            [
                (each, program, by_stage[each.stage].index(each))
                for each, program in zip(lane, programs, strict=True)
            ]
            for lane, programs in zip(
                lanes, self._lanes.programs(lanes, self._accumulator.loan), strict=True
            )
        ]
        # For each stage, by whether gradients come from there, the rank next to this one.
        self._peers = {
            stage: {
                beside > at: chain[beside].replica * tp + tp_rank
                for beside in (at - 1, at + 1)
                if 0 <= beside < len(chain)
            }
            for chain in pipelines(assignment.stages).values()
            for at, stage in enumerate(chain)
            if stage.replica == replica
        }
        self._assignment = assignment

    def _next_lane(self, lanes: list[deque[_Pass]]) -> int:
        """Lane 0 has the whole passes, and runs when no other can."""
        while True:
            self._changed.clear()
            ready = [
                (lane[0].turn, index)
                for index, lane in enumerate(lanes)
                if index and lane and self._is_ready(lane[0])
            ]
            if ready or lanes[0]:
                return min(ready)[-1] if ready else 0
            self._changed.wait()

    def _is_ready(self, each: _Pass) -> bool:
        if each.backward:  # a stage's gradients for a layer are added up in order
            before = self._passes.get((each.micro_batch.stage, each.number - 1))
            in_turn = before is None or before.segments_back > each.segments_back
            return in_turn and True in each.neighbours.arrived
        return each.pause is not Pause.FOR_ACTIVATIONS or False in each.neighbours.arrived

    def _advance(self, lane: deque[_Pass], to_next_cut: bool) -> None:
        """Run the lane's pass until it needs a message, or has ended."""
        each, job = lane[0], self._job
        leaves = each.micro_batch.leaves
        if each.pause is None:
            batch, first_row = job.batch(self._step, leaves), leaves.lo * job.spec.graph.leaf_rows
            accumulator = self._accumulator.for_micro_batch(each.micro_batch)
            given = Pass(
                batch, self._step, first_row, accumulator, each.neighbours, self._before_use
            )
            each.parts = each.program.start(given)
        while True:
            phase: Phase = "backward" if each.backward else "forward"
            self._enter(phase)
            with self._mesh.timeline.span(phase):
                stops = (pause for pause in each.parts if to_next_cut or pause is not Pause.AT_CUT)
                each.pause = next(stops, None)
            each.backward |= each.pause in (Pause.AT_LOSS, Pause.FOR_GRADIENTS)
            if each.pause is not Pause.AT_LOSS:
                break
            self._losses[leaves] = each.program.loss()
        each.segments_back += each.backward and each.pause is Pause.AT_CUT
        if each.pause is None:
            self.sums += metrics.of_pass(each.program.metrics())
            each.segments_back = math.inf
            lane.popleft()
