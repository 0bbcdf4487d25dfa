"""One rank's step. This is its owner side: from the summed gradient to the new weights.

Forward and backward are in `training.compute`. With `train.delay` they run a step ahead of this
side. Loads and snapshots are in `training.owned_state`.
"""

import math
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import cast

from msgspec import UNSET
from msgspec.structs import replace

from samebits.arithmetic import float_mode, kernels, selftest
from samebits.arithmetic.kernels import Array
from samebits.arithmetic.tree import Span
from samebits.compat import capped_quanta
from samebits.data import Dataset
from samebits.errors import Refused, SamebitsError
from samebits.job import Job
from samebits.job.definition import MakeRows
from samebits.layout.layout import Layout
from samebits.optim import optimizer, quanta
from samebits.results import digest, held_out, metrics
from samebits.results.non_finite import naming_bad_data
from samebits.results.record import StepRecord
from samebits.results.spot_checks import Difference, Turns
from samebits.system import shared
from samebits.training.compute import ComputeSide
from samebits.training.compute.assigned import AssignedCompute
from samebits.training.compute.claimed import ClaimedCompute
from samebits.training.compute.integer import IntegerCompute
from samebits.training.compute.replica import Replica
from samebits.training.compute.staged import StagedCompute
from samebits.training.feeding import Feeding, no_function
from samebits.training.host_memory import HostMemory
from samebits.training.kept_weights import KeptWeights
from samebits.training.loop import StepPart
from samebits.training.owned_state import OwnedState
from samebits.training.spawn import RankProcess
from samebits.training.spot_checks.checks import SpotChecks
from samebits.training.spot_checks.tally import Tally
from samebits.training.state_loader import StateLoader
from samebits.training.totals import ABANDON, TRIAL, Totals, TotalsAllReduce, named
from samebits.training.working_copies import WorkingCopies
from samebits.zero.all_gather import WeightAllGather
from samebits.zero.sharded_optimizer import ShardedOptimizer
from samebits.zero.whole_matrices import WholeMatrices


class StepAbandoned(Exception):
    """Raised on every rank at the leader's order or a feed's stop, before a step changes state."""


def _summary(total: Totals, attempt: quanta.Try) -> quanta.Summary:
    sizes = total.term_peaks, total.coarsest, total.peaks
    return quanta.Summary(attempt, total.saturated, *sizes, total.noises)


def _touch_weights(layout: Layout, memory: HostMemory, rank: int) -> ThreadPoolExecutor:
    """The first touch of a working copy can take seconds, so it goes on beside the load."""
    ranks = layout.ranks_on(memory.host)
    # Only a host with every tp_rank reads all of the copy.
    used = memory.weight_bytes if len(ranks) >= layout.tp else memory.weight_bytes[:0]
    touching = ThreadPoolExecutor(1, "first touch")
    touching.submit(shared.will_use, used, rank - ranks.start, len(ranks))
    return touching


class Worker:
    """Every rank of a layout must make the same calls, in the same order.

    `spot_checks` is the part of the time to spend on those, and the same on every rank.
    `machines` says which hosts share one, as in `Judges`. `make_rows` is this rank's feeder.
    """

    def __init__(
        self,
        job: Job,
        layout: Layout,
        memory: HostMemory,
        process: RankProcess,
        spot_checks: float = 0.0,
        turns: Turns | None = None,
        machines: Sequence[int] = (),
        make_rows: MakeRows | None = None,
    ) -> None:
        kernels.configure(layout.isa, layout.threads[memory.host])
        selftest.check()
        self.job, self.layout, self.process = job, layout, process
        self.mesh = mesh = process.mesh
        self.rank = rank = mesh.rank
        self._checks = SpotChecks(layout, mesh, process.spin, spot_checks, turns, machines)
        self._spec = spec = job.spec
        self._memory, self._delay, self._span = memory, spec.train.delay, mesh.timeline.span
        touching = _touch_weights(layout, memory, rank)
        all_gathers = [
            WeightAllGather(layout, memory, mesh, process.spin, turn)
            for turn in range(len(memory.copies))
        ]
        shards = [each.own for each in all_gathers]
        gradients = memory.summed_gradients(rank)
        space = memory.state.spaces[rank] if memory.state else None
        self.optimizer = ShardedOptimizer(spec, rank, memory, gradients, shards, space)
        self._matrices = WholeMatrices(layout, memory, memory.matrices, mesh, process.spin)
        self._totals = TotalsAllReduce(layout, memory.totals, mesh, process.spin)
        self._copies = WorkingCopies(memory, all_gathers, self.optimizer, self._totals)
        loader = StateLoader(spec, self.optimizer, self._matrices, self._totals, mesh.timeline)
        kept_weights = KeptWeights(memory, rank, all_gathers, self._totals)
        self._feeding = Feeding(job.data, make_rows, rank, self._totals)
        self._replica = Replica(job, layout, memory, process, all_gathers, self._checks)
        for_integers = StagedCompute if layout.stages else ClaimedCompute
        side = for_integers if spec.graph.integer_sums else AssignedCompute
        self.compute: ComputeSide = side(
            spec, layout, memory, mesh, self._replica, self.optimizer, self._totals
        )
        self.state = OwnedState(
            job,
            layout,
            memory,
            self.optimizer,
            loader,
            self._copies,
            kept_weights,
            self.compute,
            mesh.timeline,
            touching,
        )
        self._allowed = 0  # the last whose passes may begin
        self._holds_masters = False  # in a working copy, in place of the weights that a step reads

    def use_kept_weights(self, step: int, may_begin: bool) -> bool:
        """Before the state after `step` is loaded. Returns whether `begin_early` must follow."""
        self.state.step = self._allowed = step
        can_begin = isinstance(self.compute, IntegerCompute) and not self._spec.fed
        can_begin &= not quanta.measures(self._spec, step + 1)  # Its kept quanta are out of date.
        with self._span("kept weights"):
            self.state.kept_weights.compare(step, may_begin and can_begin)
        return bool(self.state.kept_weights.early_readers)

    def begin_early(self, scored: bool) -> None:
        """Run the next step's passes during the load, or without the weights get ready for them."""
        step = self.state.step + 1
        if self._memory.host in self.state.kept_weights.early_readers:
            self.optimizer.set_masters_apart()
            self._allow_through(self._last_to_begin(step, scored, quanta.FIRST_TRY))
        elif isinstance(self.compute, IntegerCompute) and not self._memory.left.blocks:
            self.compute.warm_up(step)

    def all_reduce(self, part: Totals) -> Totals:
        return self._totals.all_reduce(part)

    def step(
        self,
        step: int,
        flags: Callable[[], int] = int,
        norms: bool = False,
        scored: bool = False,
        before_update: Callable[[int], None] = lambda flags: None,
    ) -> StepPart:
        """Run one step. The `flags` of all ranks come back OR-ed, so that all can act together.
        They are read as late as can be, so that an order to stop costs no further step.
        `before_update` gets them as soon as the step's sums and decision are recorded.

        With `norms`, the record has each layer's. If the step will be `scored` on held-out data, no
        work is done ahead: a pass that failed would leave its TP group unable to run another.
        Pipeline stages run later passes among this step's, so they need that for a last step too.
        """
        began, compute = time.perf_counter(), self.compute
        attempt = quanta.first_try(self._spec, step)

        # 1. Forward and backward, with the reduce-scatter behind them. With a delay, this step's
        # began in the last call, and the next step's go on through the rest of this one.
        self._allow_through(self._last_to_begin(step, scored, attempt))
        self._checks.work_on(step)
        ours = compute.passes(step)
        ours = replace(ours, checks=self._checks.redo(step))

        # 2. The rest of the reduce-scatter: each owner gets its shard of the batch's gradient.
        ours = self._reduce(step, ours)
        ours = replace(ours, checks=self._checks.with_first_kinds(step, ours.checks))

        # 3. All-reduce the loss, the count of targets and the gradient's norm. If integer sums
        # didn't fit their quanta, parts 1 to 3 come once more.
        buckets = self._copies.all_gather_for(step).expect(step)
        total = self._add_up(step, ours, norms, flags, began)
        checked = self._checks.conclude(step, total.checks, self._third_opinion)
        may_abandon = not (checked and checked.difference)
        if total.flags & ABANDON and may_abandon:
            raise StepAbandoned
        if again := quanta.next_try(self._spec, step, _summary(total, attempt)):
            attempt = again
            ours = self._try_again(step, attempt, scored, buckets)
            total = self._add_up(step, ours, norms, flags, began)
            if total.flags & ABANDON and may_abandon:
                raise StepAbandoned
        decision = self._decide(step, total, attempt)
        if recorder := self.optimizer.recorder:
            recorder.add_decision(decision)
        before_update(total.flags)

        # 4. The sharded update, and 5. the all-gather, which a later forward pass waits for.
        self._checks.enter("update")
        with self._span("update"):
            partial_digest = self._update_and_all_gather(decision, buckets)
        float_mode.require_standard()  # If it changed in this step, no part of that may count.
        self._checks.end(step, decision.applies, total.compute)
        self.state.step = step
        record = self._record(decision, total, time.perf_counter() - began)
        return StepPart(record, partial_digest.tobytes(), total.flags, checked)

    def evaluate(self, dataset: Dataset, batches: int) -> metrics.Metrics:
        """The loss and metrics, without dropout, over the rows of the first `batches` batches."""
        if self._delay and not self._holds_masters:
            self._copies.all_gather_now(self.state.step, self.state.step, later=None)
            self._holds_masters = True
        ours = self.compute.score(dataset, batches, self.state.step)
        total = self._totals.all_reduce(ours)
        # The next step's checks would come after these scores had been committed.
        self._copies.check_all(self.state.step)
        return held_out.means(self._spec.graph, total.sums)

    def tell_of_differences(self, differed: Callable[[Difference, bool], None]) -> None:
        self._checks.differed = differed

    def all_flags(self, flags: int) -> int:
        """All ranks' flags, OR-ed, after a held-out pass: orders may have come during it."""
        ours = Totals(f"the orders after step {self.state.step}", self.rank, flags=flags)
        return self._totals.all_reduce(ours).flags

    def weights(self) -> Mapping[str, Array]:
        """The working copy that this host reads in the next step, once all of it has arrived."""
        self._copies.all_gather_for(self.state.step + 1).wait_for_all()
        return self._memory.copies[self._memory.turn_of(self.state.step + 1)].weights

    def close(self) -> None:
        """Return once every rank has all that was sent to it, so that any may exit."""
        self.compute.halt()
        self._copies.wait_for_all()
        self._totals.all_reduce(Totals("the end", self.rank))

    def _last_to_begin(self, step: int, scored: bool, attempt: quanta.Try) -> int:
        """No work is done ahead of a try that only measures, since the second would wait for it."""
        measures = attempt.number == 1 and quanta.measures(self._spec, step)
        return step if scored or measures else step + self._delay

    def _allow_through(self, last: int) -> None:
        """Let the compute side begin these steps, once the working copies are on their way."""
        if not self._get_rows(self.state.step + 1):
            raise StepAbandoned if self._feeding.is_stopped else no_function(self.state.step + 1)
        needs_quanta = capped_quanta.needs_first(self._spec, self.state.step + 1)
        if needs_quanta and isinstance(self.compute, IntegerCompute):
            self._set_first_quanta(self.compute)
        elif self._holds_masters:
            self._copies.all_gather_now(self.state.step + 2, self.state.step, later=1)
        self._holds_masters = False
        # A replay may run past the spec's last step, but no work is done ahead for that.
        last = max(min(last, self._spec.train.steps), self.state.step + 1)
        for step in range(max(self._allowed, self.state.step) + 1, last + 1):
            if not self._get_rows(step):  # No work is done ahead for a step that can't follow.
                break
            self._checks.begin(step)
            self.compute.allow(step)
            self._allowed = step

    def _get_rows(self, step: int) -> bool:
        """A feed makes them with the very weights that the step reads."""
        return self._feeding.get_rows(step, self._copies.all_gather_for(step).wait_for_all)

    def _set_first_quanta(self, compute: IntegerCompute) -> None:
        """No gradient has been seen yet, so the first leaves' are measured."""
        first = capped_quanta.first(self._spec, compute.peaks_by_leaf())
        self.state.detach_snapshot()
        self.optimizer.set_quanta(first)
        for later in range(1 + self._delay):
            self._copies.all_gather_now(1 + later, self.state.step, later)

    def _reduce(self, step: int, ours: Totals) -> Totals:
        self._checks.enter("reduction")
        with self._span("reduce-scatter"):
            ours = self.compute.reduce(step, ours)
        with self._span("check"):
            self._copies.check_read_by(step)
        return ours

    def _add_up(
        self, step: int, ours: Totals, norms: bool, flags: Callable[[], int], began: float
    ) -> Totals:
        not_finite = self.compute.not_finite(step)
        ours = replace(ours, named=ours.named | named(self.optimizer.loads()))
        if norms:
            ours = replace(ours, named=ours.named | named(self.optimizer.layer_squares(not_finite)))
        if row_hash := self._replica.rows.hash_of(step):
            ours = replace(ours, readers={row_hash: frozenset([self._memory.host])})
        ours = replace(ours, flags=flags(), seconds=time.perf_counter() - began)
        self._totals.root = Span(0, self._spec.leaves(step))
        with self._span("totals"):
            total = self.compute.all_reduce(step, ours)
        if row_hash and len(total.readers) > 1:
            self._refuse_other_rows(step, row_hash, total.readers)
        return total

    def _try_again(
        self, step: int, attempt: quanta.Try, scored: bool, buckets: list[int]
    ) -> Totals:
        """This rank's totals of a second try, which reads the same working copy as the first."""
        compute, all_gather = cast(IntegerCompute, self.compute), self._copies.all_gather_for(step)
        if recorder := self.optimizer.recorder:
            recorder.drop_sums()
        all_gather.cancel()
        compute.retry(step, attempt)
        self._allow_through(self._last_to_begin(step, scored, attempt))
        ours = self._reduce(step, compute.passes(step))
        all_gather.resume(buckets)
        return ours

    def _refuse_other_rows(
        self, step: int, ours: str, readers: Mapping[str, frozenset[int]]
    ) -> None:
        """No host goes on. A majority waits, so that the leader leaves out only the others."""
        hosts = sum(map(len, readers.values()))
        if 2 * len(readers[ours]) > hosts:
            threading.Event().wait()
        raise Refused(
            f"The dataset's class gave this host other rows for step {step} than it gave "
            f"{hosts - len(readers[ours])} more, though all state one fingerprint. Give every host "
            "the same data. A row must depend on its index alone."
        )

    def _decide(self, step: int, total: Totals, attempt: quanta.Try) -> optimizer.Decision:
        spec = self._spec
        if total.flags & TRIAL:  # Nothing is committed, and spot checks need more steps.
            spec = replace(spec, train=replace(spec.train, non_finite="skip"))
        divisor = metrics.divisor(spec.graph, total.sums, total.count)
        if total.exact_sum is None or not math.isfinite(total.loss + divisor):
            # If a corrupted weight or a bad core is the cause, some rank must report that instead.
            # After an update that spoiled the weights, no spot check would see another.
            self._checks.work_on(None)
            selftest.check()
            self._checks.work_on(step)
            self.optimizer.check_all(self._memory.turn_of(step))
            self._totals.all_reduce(Totals(f"the check after step {step}", self.rank))
        try:
            with naming_bad_data(spec, self.job.data, step):
                summary = _summary(total, attempt) if spec.graph.integer_sums else None
                has_weight = metrics.has_weight(spec.graph, total.sums, total.count)
                totals = total.loss, divisor, total.exact_sum, summary, has_weight
                return optimizer.decide(spec, step, *totals)
        except SamebitsError:
            self._copies.all_gather_for(step).cancel()
            raise

    def _third_opinion(self, part: Tally) -> Tally:
        return self._totals.all_reduce(Totals("a third opinion", self.rank, checks=part)).checks

    def _update_and_all_gather(
        self, decision: optimizer.Decision, buckets: list[int]
    ) -> digest.Partial:
        """Each bucket's weights leave as soon as they are written, the first layers' first."""
        step, layout = decision.step, self.layout
        if decision.applies and self._memory.matrices.homes:
            self._orthogonalize(decision)
        self.state.detach_snapshot()
        self.state.mark(0)
        self._copies.all_gather_for(step).begin_writing(step + 1 + self._delay)
        digests = [self.optimizer.frozen_digest]
        # What other threads updated would have to come back from their caches to be hashed. But
        # with a delay they are computing the next step.
        kernels.configure(layout.isa, layout.threads[self._memory.host] if self._delay else 1)
        for bucket in buckets:
            digests.append(self.optimizer.update(bucket, decision, self._matrices.orthogonalized))
            self._copies.all_gather_for(step).send(bucket, step)
        kernels.configure(layout.isa, layout.threads[self._memory.host])
        self.state.mark(step)
        return digest.add(digests)

    def _orthogonalize(self, decision: optimizer.Decision) -> None:
        """Muon's long part, which needs every host and changes no state.

        If each step is a checkpoint, no rank goes on before all can. A host that is lost meanwhile
        then leaves the others with the committed state and its weights.
        """
        with self._span("orthogonalize"):
            self._matrices.run(decision.step, partial(self.optimizer.write_direction, decision))
            if self.optimizer.recorder:
                self._matrices.wait_for_all()
                self.state.detach_snapshot()
                self._totals.all_reduce(Totals(f"the update of step {decision.step}", self.rank))

    def _record(self, decision: optimizer.Decision, total: Totals, seconds: float) -> StepRecord:
        hosts = range(len(self.layout.ranks))
        found = metrics.of_step(self._spec.graph, total.sums, total.count)
        found |= metrics.of_retry(quanta.retried(self._spec, decision.step, decision.attempt))
        return StepRecord(
            decision.step,
            decision.loss,
            decision.grad_norm,
            total.count,
            seconds,
            digest="",
            skipped=not decision.applies,
            compute=tuple(round(total.compute.get(x, 0.0), 4) for x in hosts),
            rows=tuple(total.rows.get(x, 0) for x in hosts),
            row_hash=next(iter(total.readers), UNSET),
            worst=total.worst,
            metrics=found | metrics.of_saturation(total.saturated, decision.grad_norm),
        )
