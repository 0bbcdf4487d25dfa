"""One rank: the sharded step, from the forward pass to the new weights."""

import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from samebits.arithmetic import kernels, selftest
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.errors import Damaged
from samebits.job import Job
from samebits.layout.assignment import BatchAssignment
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.optim import optimizer
from samebits.runtime.scoring import Scorer
from samebits.state import digest, held_out, metrics
from samebits.state.non_finite import naming_bad_data
from samebits.state.record import StepRecord
from samebits.state.spot_checks import Turns
from samebits.store import Manifest, Store, read_blocks
from samebits.system import shared
from samebits.system.stopwatch import Stopwatch
from samebits.training.host_memory import HostMemory
from samebits.training.lanes import Lanes
from samebits.training.loop import StepPart
from samebits.training.rebalancing import Rebalancing
from samebits.training.spot_checks.checks import SpotChecks
from samebits.training.spot_checks.tally import Tally
from samebits.training.stage_runner import Losses, StageRunner
from samebits.training.totals import NamedSums, Totals, TotalsAllReduce, in_decimal, merge, named
from samebits.transport.mesh import Mesh
from samebits.zero.accumulator import GradientAccumulator
from samebits.zero.all_gather import WeightAllGather
from samebits.zero.reduce_scatter import ReduceScatter
from samebits.zero.sharded_optimizer import Reader, ShardedOptimizer
from samebits.zero.shipments import Shipments
from samebits.zero.snapshot import Snapshot
from samebits.zero.whole_matrices import WholeMatrices


class WrongDigest(Damaged):
    """What the ranks loaded doesn't add up to the digest. Any of them may be the cause."""


class Worker:
    """Every rank of a layout must make the same calls, in the same order, but for `snapshot`.

    `spot_checks` is the part of the time to spend on those, and the same on every rank.
    """

    def __init__(
        self,
        job: Job,
        layout: Layout,
        rank: int,
        memory: HostMemory,
        mesh: Mesh,
        spot_checks: float = 0.0,
        turns: Turns | None = None,
    ) -> None:
        kernels.configure(layout.isa, layout.threads[memory.host])
        selftest.check()
        self._checks = SpotChecks(layout, mesh, spot_checks, turns)
        self.job, self.layout, self.rank = job, layout, rank
        self._spec, self._memory, self.mesh = job.spec, memory, mesh
        self._span = mesh.timeline.span
        ranks = layout.ranks_on(memory.host)
        self._thread = ThreadPoolExecutor(1, "gradients")
        # Only a host with every tp_rank reads all of the copy. Its first touch can take seconds.
        used = memory.weight_bytes if len(ranks) >= layout.tp else memory.weight_bytes[:0]
        self._touching = self._thread.submit(shared.will_use, used, rank - ranks.start, len(ranks))
        # Where ranks outnumber cores, the kernel's scheduler evens them out.
        if steals := mesh.spin and len(ranks) > 1:
            memory.board.join(rank - ranks.start)
        self._lanes = Lanes(job.spec, layout, memory, mesh, steals)
        self.group = self._lanes.group
        self._all_gather = WeightAllGather(layout, rank, memory, mesh)
        self.optimizer = ShardedOptimizer(job.spec, layout, rank, memory, self._all_gather.own)
        self._matrices = WholeMatrices(layout, rank, memory, memory.matrices, mesh)
        self._totals = TotalsAllReduce(layout, rank, memory, mesh)
        self._rebalancing = Rebalancing(job.spec, layout, memory, mesh, self._totals)
        self._clock = Stopwatch(mesh.timeline)
        self._accumulator = GradientAccumulator(layout, rank, memory, self._clock)
        self._runner = StageRunner(
            job,
            self._lanes,
            mesh,
            self._accumulator,
            self._clock,
            self._before_use,
            self._checks.enter,
        )
        graph = job.spec.graph
        self._reduce_scatter = ReduceScatter(graph, layout, rank, memory, self.optimizer, mesh)
        self._scorers: dict[int, Scorer] = {}
        self._snapshot: Snapshot | None = None
        self._steps = 0
        self.adopt(memory.even_assignment.stages)

    def initialize(self) -> str:
        """Start from the initial weights, each made by its owner alone. Returns their digest."""
        with self._span("initialize"):
            self._touching.result()
            return self._start(0, self.optimizer.initialize(self.job), None)

    def load(self, store: Store, manifest: Manifest, read: Reader = read_blocks) -> str:
        """Start from a checkpoint of any layout. Returns its digest."""
        if manifest.spec != self._memory.spec_hash:
            raise Damaged(
                f"The checkpoint of step {manifest.step} is of another spec than the run's."
            )
        with self._span("load"):
            self.optimizer.read(store, manifest, read)
            self._touching.result()
            ours = self.optimizer.finish_loading()
            return self._start(manifest.step, ours, manifest.digest)

    def _start(self, step: int, ours: digest.Partial, expected: str | None) -> str:
        buckets = self._expect_after(step)
        subject = f"the start of spec {self._memory.spec_hash[:16]} from step {step}"
        with self._span("totals"):
            part = Totals(subject, self.rank, partial_digest=ours.tobytes())
            total = self._rebalancing.start(part, self._spec.leaves(step + 1))
        found = digest.finish(digest.add_encoded([total.partial_digest]))
        if expected not in (None, found):
            raise WrongDigest(
                f"The checkpoint of step {step} holds state with the digest {found[:16]}, "
                f"but that step's digest is {expected}."
            )
        for bucket in buckets:
            self._all_gather.send(bucket, step)
        self._assign(step + 1, total.stages)
        return found

    def step(self, step: int, flags: int = 0, norms: bool = False) -> StepPart:
        """Run one step. The `flags` of all ranks come back OR-ed, so that all can act together.

        With `norms`, the record has each layer's.
        """
        self._steps += 1
        whole = Stopwatch()
        self._checks.begin(step)

        # 1. Forward and backward. Where that hides time, a thread reduce-scatters behind them.
        overlap = self._micro_batches and self._memory.buckets.move_early
        reducing = self._thread.submit(self._reduce_scatter_behind, step) if overlap else None
        ours = self._forward_and_backward(step)
        self._memory.weights_used.arrive()
        ours = replace(ours, checks=self._checks.redo(step))

        # 2. Reduce-scatter: each owner gets its shard of the whole batch's gradient.
        self._checks.enter("reduction")
        with self._span("reduce-scatter"):
            squares = shared.result_of(reducing) if reducing else self._reduce(step)
        with self._span("check"):
            self._check_weights()

        # 3. All-reduce the loss, the count of targets and the gradient's norm.
        buckets = self._expect_after(step)
        ours = replace(ours, named=self._named_sums(norms))
        ours = replace(ours, squares=in_decimal(squares), flags=flags, seconds=whole.seconds())
        with self._span("totals"):
            total = self._rebalancing.step(ours, self._spec.leaves(step + 1))
        checked = self._checks.conclude(step, total.checks, self._third_opinion)
        finite = total.exact_sum is not None and math.isfinite(total.loss)
        decision = self._decide(step, total) if finite else None

        # 4. The sharded update, and 5. the all-gather, which the next forward pass waits for.
        self._checks.enter("update")
        with self._span("update"):
            partial_digest = self._update_and_all_gather(step, buckets, decision)
        if decision is None:
            # Every rank has checked its weights by then: a corrupted one is the cause to report.
            self._totals.all_reduce(Totals(f"the check after step {step}", self.rank))
            decision = self._decide(step, total)

        self._checks.end(step, decision.applies)
        self._assign(step + 1, total.stages)
        hosts = range(len(self.layout.ranks))
        record = StepRecord(
            step,
            decision.loss,
            decision.grad_norm,
            total.count,
            whole.seconds(),
            digest="",
            skipped=not decision.applies,
            compute=tuple(round(total.compute.get(host, 0.0), 4) for host in hosts),
            metrics=metrics.of_step(self._spec.graph, total.sums, total.count),
        )
        return StepPart(record, partial_digest.tobytes(), total.flags, checked)

    def _third_opinion(self, part: Tally) -> Tally:
        return self._totals.all_reduce(Totals("a third opinion", self.rank, checks=part)).checks

    def _expect_after(self, step: int) -> list[int]:
        """Get ready for all that peers may send once they have this step's totals."""
        self._reduce_scatter.expect(self._spec.leaves(step + 1))
        return self._all_gather.expect(step)

    def _assign(self, step: int, told: Sequence[Stage]) -> None:
        """Take the stages that rank 0 has told, or else even ones if the batch has a new size."""
        leaves, segments = self._spec.leaves(step), self._memory.buckets.segments
        if told or leaves != self.assignment.root.size:
            self.adopt(told or BatchAssignment.even(self.layout, leaves, segments).stages)

    def _named_sums(self, norms: bool) -> NamedSums:
        # Every rank of a replica has the same metrics.
        sums = self._runner.sums if self._micro_batches and not self.group.index else []
        return named([*sums, *self.optimizer.layer_squares()] if norms else sums)

    def _check_weights(self) -> None:
        """Those that this step read, and that no update here will check."""
        self._all_gather.wait_for_all()
        self._all_gather.check_received(self._steps)
        self.optimizer.check_frozen()

    def _decide(self, step: int, total: Totals) -> optimizer.Decision:
        with naming_bad_data(self._spec, self.job.data, step):
            divisor = metrics.divisor(self._spec.graph, total.sums, total.count)
            return optimizer.decide(self._spec, step, total.loss, divisor, total.exact_sum)

    def _update_and_all_gather(
        self, step: int, buckets: list[int], decision: optimizer.Decision | None
    ) -> digest.Partial:
        """Each bucket's weights leave as soon as they are written, the first layers' first."""
        self._detach()
        if decision and decision.applies and self._memory.matrices.homes:
            with self._span("orthogonalize"):
                self._matrices.run(step, partial(self.optimizer.write_direction, decision))
        digests = [self.optimizer.frozen_digest]
        # What other threads updated would have to come back from their caches to be hashed.
        kernels.configure(self.layout.isa, 1)
        for bucket in buckets:
            digests.append(self.optimizer.update(bucket, decision, self._matrices.orthogonalized))
            self._all_gather.send(bucket, step)
        kernels.configure(self.layout.isa, self.layout.threads[self._memory.host])
        return digest.add(digests)

    def _reduce(self, step: int) -> int | None:
        return self._reduce_scatter.run(self._shipments, step, self._steps)

    def _reduce_scatter_behind(self, step: int) -> int | None:
        try:
            return self._reduce(step)
        except BaseException as error:
            self.mesh.fail(error)  # backward may be waiting for this thread, and would never ask
            raise

    def _forward_and_backward(self, step: int) -> Totals:
        subject = f"step {step}"
        if not self._micro_batches:
            return Totals(subject, self.rank)
        self._accumulator.begin(self._shipments, self._micro_batches, self._steps)
        results = self._runner.run(self.assignment, step)
        compute = {self._memory.host: self._clock.seconds()}
        return replace(self._loss_totals(subject, results), compute=compute)

    def _loss_totals(self, subject: str, results: Losses) -> Totals:
        if self.group.index:  # every rank of a replica has the same losses
            return Totals(subject, self.rank)
        losses = tuple((span, float(loss)) for span, (loss, _) in results.items())
        count = sum(count for _, count in results.values())
        part = Totals(subject, self.rank, losses, count)
        return merge(self.assignment.root, [part]) if len(losses) > 1 else part

    def evaluate(self, dataset: Dataset, batches: int) -> metrics.Metrics:
        """The loss and metrics, without dropout, over the rows of the first `batches` batches."""
        graph = self._spec.graph
        parts: list[tuple[str, metrics.Total]] = []
        end = held_out.rows_used(graph, dataset, batches)
        own = self._memory.even_assignment.micro_batches(self.rank // self.layout.tp)
        for first in range(0, end, graph.batch):
            for each in own:
                lo, hi = (min(first + edge * graph.leaf_rows, end) for edge in each.leaves)
                if lo < hi:
                    totals = held_out.score(
                        self._scorer, dataset, Span(lo, hi), graph.leaf_rows, self._before_use
                    )
                    parts += zip(held_out.names(graph), totals, strict=True)
        # Every rank of a replica has the same losses.
        ours = Totals(
            "the held-out loss", self.rank, named=named([] if self.group.index else parts)
        )
        return held_out.means(graph, self._totals.all_reduce(ours).sums)

    def weights(self) -> Mapping[str, Array]:
        """This host's working copy, once all that it needs has arrived."""
        self._all_gather.wait_for_all()
        return self._memory.weights

    def snapshot(self) -> Snapshot:
        """The owned blocks as they are now, whatever steps are taken before it is written."""
        self._detach()
        blocks = sorted((block.id, arrays) for block, arrays in self.optimizer.blocks())
        ranks = self.layout.ranks[self._memory.host]
        check, slots = self.optimizer.check_all, self._memory.upload_slots
        self._snapshot = Snapshot(self.rank, ranks, blocks, check, slots, self.layout.save_bytes)
        return self._snapshot

    def _detach(self) -> None:
        if self._snapshot:
            with self._span("save wait"):
                self._snapshot.detach()
            self._snapshot = None

    def close(self) -> None:
        """Return once every rank has all that was sent to it, so that any may exit."""
        self._all_gather.wait_for_all()
        self._totals.all_reduce(Totals("the end", self.rank))
        self._thread.shutdown()

    def adopt(self, stages: Sequence[Stage]) -> None:
        """Compute these from the next step on."""
        layout, memory, buckets = self.layout, self._memory, self._memory.buckets
        if layout.replicas == 1 and len(stages) > 1:  # It sums in place: see `Buckets.in_place`.
            raise ValueError(f"A lone replica computes the batch as one stage, not as {stages}.")
        self.assignment = BatchAssignment(layout, max(each.leaves.hi for each in stages), stages)
        self._totals.root = self.assignment.root
        self._micro_batches = self.assignment.micro_batches(self.rank // layout.tp)
        memory.gradients[self.rank].will_use(self._micro_batches)
        parts = []
        for segment, (last, first) in enumerate(pairwise(buckets.cuts)):
            count = len(set(buckets.bucket_of[last.use : first.use]))
            parts += [self.assignment.parts_on(memory.host, self.rank % layout.tp, segment)] * count
        self._shipments = Shipments(parts, self.rank)

    def _scorer(self, rows: int) -> Scorer:
        if rows not in self._scorers:
            graph, weights = self._spec.graph, self._memory.weights
            self._scorers[rows] = Scorer(
                graph, rows, self.group, weights, self._lanes.arena, metrics=True
            )
        return self._scorers[rows]

    def _before_use(self, parameter: str) -> None:
        if self._all_gather.is_awaited(parameter):
            with self._clock.paused("weight wait"):
                self._all_gather.wait_for(parameter)
