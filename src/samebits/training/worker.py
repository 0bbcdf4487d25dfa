"""One rank: the sharded step, from the forward pass to the new weights."""

import math
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic import kernels, selftest
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.errors import Damaged
from samebits.job import Job
from samebits.layout.assignment import BatchAssignment
from samebits.layout.balancing import LoadBalancer
from samebits.layout.layout import Layout
from samebits.nn.scoring import Scorer
from samebits.optim import optimizer
from samebits.runtime.program import Arena, Program
from samebits.state import digest, held_out
from samebits.state.non_finite import naming_bad_data
from samebits.store import Manifest, Store
from samebits.system import shared
from samebits.system.stopwatch import Stopwatch
from samebits.tensor_parallel.collectives import MeshGroup, SharedGroup
from samebits.tensor_parallel.group import Alone, Group
from samebits.training.totals import Totals, TotalsAllReduce, merge
from samebits.transport.mesh import Mesh
from samebits.zero.accumulator import GradientAccumulator
from samebits.zero.all_gather import WeightAllGather
from samebits.zero.host_memory import HostMemory
from samebits.zero.reduce_scatter import ReduceScatter, ReduceScatterPlan
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.snapshot import Snapshot


class WrongDigest(Damaged):
    """What the ranks loaded doesn't add up to the digest. Any of them may be the cause."""


class StepPart(NamedTuple):
    """A step as one rank saw it. Only `lanes`, its blocks' part of the digest, is its own."""

    loss: float | None
    grad_norm: float | None
    tokens: int
    finite: bool
    lanes: digest.Lanes
    flags: int
    compute: tuple[float, ...]


class Worker:
    """Every rank of a layout must make the same calls, in the same order, but for `snapshot`."""

    def __init__(self, job: Job, layout: Layout, rank: int, memory: HostMemory, mesh: Mesh) -> None:
        kernels.configure(layout.isa, layout.threads[memory.host])
        selftest.check()
        self.job, self.layout, self.rank = job, layout, rank
        self.group = _group(layout, rank, memory, mesh)
        self._spec, self._memory, self.mesh = job.spec, memory, mesh
        ranks = layout.ranks_on(memory.host)
        if len(ranks) >= layout.tp:  # the host has every column, and so reads all of the copy
            shared.will_use(memory.weight_bytes, rank - ranks.start, len(ranks))
        self._copies = WeightAllGather(layout, rank, memory, mesh)
        self.owned = ShardedOptimizer(job.spec, layout, rank, memory, self._copies.own)
        self._poll = TotalsAllReduce(layout, rank, memory, mesh)
        self._pacer = LoadBalancer(memory.even_shares, memory.levels)
        self._clock = Stopwatch()
        self._sink = GradientAccumulator(layout, rank, memory, self._clock)
        self._mover = ThreadPoolExecutor(1, "gradients")
        self._programs: dict[int, Program] = {}
        self._scorers: dict[int, Scorer] = {}
        self._snapshot: Snapshot | None = None
        self._steps = 0
        self._adopt(memory.even_shares)

    def initialize(self) -> str:
        """Start from the initial weights, each made by its owner alone. Returns their digest."""
        return self._start(0, self.owned.initialize(self.job), None)

    def load(self, store: Store, manifest: Manifest) -> str:
        """Start from a checkpoint of any layout. Returns its digest."""
        if manifest.spec != self._memory.spec_hash:
            raise Damaged(
                f"The checkpoint of step {manifest.step} is of another spec than the run's."
            )
        return self._start(manifest.step, self.owned.load(store, manifest), manifest.digest)

    def _start(self, step: int, lanes: digest.Lanes, expected: str | None) -> str:
        buckets = self._copies.expect(step)
        subject = f"the start of spec {self._memory.spec_hash[:16]} from step {step}"
        total = self._poll.vote(Totals(subject, self.rank, lanes=lanes.tobytes()))
        found = digest.finish(np.frombuffer(total.lanes, "<u2"))
        if expected not in (None, found):
            raise WrongDigest(
                f"The checkpoint of step {step} holds state with the digest {found[:16]}, "
                f"but that step's digest is {expected}."
            )
        for bucket in buckets:
            self._copies.publish(bucket, step)
        return found

    def step(self, step: int, flags: int = 0) -> StepPart:
        """Run one step. The `flags` of all ranks come back OR-ed, so that all can act together."""
        self._steps += 1
        whole = Stopwatch()
        overlap = self._passes and self._memory.buckets.move_early
        moving = self._mover.submit(self._move_gradients, step) if overlap else None
        computed = self._compute(step)
        self._memory.weights_used.arrive()
        squares = moving.result() if moving else self._exchange.run(step, self._steps)
        self._copies.wait_for_all()
        self._copies.check_received(self._steps)
        self.owned.check_frozen()

        buckets = self._copies.expect(step)
        squared = None if squares is None else str(squares)
        ballot = replace(computed, squares=squared, flags=flags, seconds=whole.seconds())
        total = self._poll.vote(ballot)
        squares = None if total.squares is None else int(total.squares)
        if squares is not None and math.isfinite(total.loss):
            decision = optimizer.decide(self._spec, step, total.loss, total.count, squares)
            lanes = self._update(step, buckets, decision)
        else:
            # Every rank checks its weights first: a corrupted one would be the cause to report.
            lanes = self._update(step, buckets, None)
            self._poll.vote(Totals(f"the check after step {step}", self.rank))
            with naming_bad_data(self._spec, self.job.data, step):
                decision = optimizer.decide(self._spec, step, total.loss, total.count, squares)

        self._pacer.observe(total.compute, total.seconds)
        if self._pacer.shares is not self.shares:
            self._adopt(self._pacer.shares)
        loss, norm, finite = decision.loss, decision.grad_norm, decision.finite
        hosts = range(len(self.layout.ranks))
        compute = tuple(round(total.compute.get(host, 0.0), 4) for host in hosts)
        return StepPart(loss, norm, total.count, finite, lanes, total.flags, compute)

    def _update(
        self, step: int, buckets: list[int], decision: optimizer.Decision | None
    ) -> digest.Lanes:
        """Each bucket's weights leave as soon as they are written, the first layers' first."""
        self._detach()
        lanes = [self.owned.frozen_lanes]
        # What other threads updated would have to come back from their caches to be hashed.
        kernels.configure(self.layout.isa, 1)
        for bucket in buckets:
            lanes.append(self.owned.update(bucket, decision))
            self._copies.publish(bucket, step)
        kernels.configure(self.layout.isa, self.layout.threads[self._memory.host])
        return digest.add(lanes)

    def _move_gradients(self, step: int) -> int | None:
        try:
            return self._exchange.run(step, self._steps)
        except BaseException as error:
            self.mesh.fail(error)  # backward may be waiting for this thread, and would never ask
            raise

    def _compute(self, step: int) -> Totals:
        """Forward and backward for this replica's leaves."""
        subject = f"step {step}"
        if not any(each.last_early for each in self._passes):
            self._sink.skip_early()
        if not self._passes:
            self._sink.skip()
            return Totals(subject, self.rank)
        leaf_rows = self._spec.graph.leaf_rows
        programs = [self._program(each.leaves.size * leaf_rows) for each in self._passes]
        self._clock.restart()
        results = {}
        for each, program in zip(self._passes, programs, strict=True):
            self._sink.begin(each, self._steps)
            batch, first_row = self.job.batch(step, each.leaves), each.leaves.lo * leaf_rows
            results[each.leaves] = program.run(batch, step, first_row, self._sink, self._before_use)
        compute = {self._memory.host: self._clock.seconds()}
        return replace(self._ballot(subject, results), compute=compute)

    def _ballot(self, subject: str, results: Mapping[Span, tuple[np.float32, int]]) -> Totals:
        if self.group.index:  # every member of a replica has the same losses
            return Totals(subject, self.rank)
        losses = tuple((span, float(loss)) for span, (loss, _) in results.items())
        count = sum(count for _, count in results.values())
        ballot = Totals(subject, self.rank, losses, count)
        return merge(self.shares.root, [ballot]) if len(losses) > 1 else ballot

    def evaluate(self, dataset: Dataset, batches: int) -> float:
        """The mean loss, without dropout, over the rows of the first `batches` batches."""
        graph, parts = self._spec.graph, []
        end = held_out.rows_used(graph, dataset, batches)
        for first in range(0, end, graph.batch):
            for each in self._passes:
                lo, hi = (min(first + edge * graph.leaf_rows, end) for edge in each.leaves)
                if lo < hi:
                    parts += held_out.score(
                        self._scorer, dataset, Span(lo, hi), graph.leaf_rows, self._before_use
                    )
        # Every member of a replica has the same losses.
        units, count = held_out.add([] if self.group.index else parts)
        exact = None if units is None else str(units)
        total = self._poll.vote(Totals("the held-out loss", self.rank, count=count, squares=exact))
        return held_out.Total(
            None if total.squares is None else int(total.squares), total.count
        ).mean

    def weights(self) -> Mapping[str, Array]:
        """This host's working copy, once all that it needs has arrived."""
        self._copies.wait_for_all()
        return self._memory.weights

    def snapshot(self) -> Snapshot:
        """The owned blocks as they are now, whatever steps are taken before it is written."""
        self._detach()
        blocks = sorted((block.id, arrays) for block, arrays in self.owned.blocks())
        ranks = self.layout.ranks[self._memory.host]
        self._snapshot = Snapshot(self.rank, ranks, blocks, self.owned.check_all)
        return self._snapshot

    def _detach(self) -> None:
        if self._snapshot:
            self._snapshot.detach()
            self._snapshot = None

    def close(self) -> None:
        """Return once every rank has all that was sent to it, so that any may exit."""
        self._copies.wait_for_all()
        self._poll.vote(Totals("the end", self.rank))
        self._mover.shutdown()

    def _adopt(self, shares: BatchAssignment) -> None:
        self.shares = shares
        self._passes = shares.passes(self.rank // self.layout.tp)
        self._memory.stacks[self.rank].will_use(self._passes)
        routes = ReduceScatterPlan(self._spec.graph, shares, self.rank, self._memory, self.owned)
        self._exchange = ReduceScatter(routes, self.mesh)

    @cached_property
    def _arena(self) -> Arena:
        return Arena(self._memory.arena_bytes)

    def _program(self, rows: int) -> Program:
        if rows not in self._programs:
            self._programs[rows] = Program(
                self._spec.graph,
                rows,
                self.group,
                self._memory.weights,
                seed=self._spec.train.seed,
                recompute=self.layout.recompute,
                arena=self._arena,
            )
        return self._programs[rows]

    def _scorer(self, rows: int) -> Scorer:
        if rows not in self._scorers:
            graph, weights = self._spec.graph, self._memory.weights
            self._scorers[rows] = Scorer(graph, rows, self.group, weights, self._arena)
        return self._scorers[rows]

    def _before_use(self, parameter: str) -> None:
        if self._copies.is_awaited(parameter):
            with self._clock.paused():
                self._copies.wait_for(parameter)


def _group(layout: Layout, rank: int, memory: HostMemory, mesh: Mesh) -> Group:
    ranks = layout.group_of(rank)
    if layout.tp == 1:
        return Alone()
    if ranks[0] in memory.groups:
        return SharedGroup(memory.groups[ranks[0]], rank % layout.tp, mesh.spin)
    return MeshGroup(mesh, ranks)
