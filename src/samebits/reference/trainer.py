"""The single-process trainer that every layout must equal. It knows no rank, shard or socket."""

import time
from functools import cache, partial
from operator import add

import numpy as np

from samebits.arithmetic import kernels, tree
from samebits.arithmetic.tree import Span
from samebits.compat import capped_quanta
from samebits.data import Dataset
from samebits.errors import Damaged, Diverged
from samebits.graph.blocks import Block, blocks_of
from samebits.graph.nodes import ParameterInfo
from samebits.job import Job
from samebits.job.step_rows import RowReader
from samebits.optim import clipping, optimizer, quanta
from samebits.optim.optimizer import Floats
from samebits.reference.compiled import Compiled
from samebits.reference.footprint import footprint_for, use_shapes
from samebits.reference.integer_sums import IntegerSums, first_quanta, sum_until_it_fits
from samebits.reference.plain.interpreter import Interpreter, Take
from samebits.results import digest, held_out, metrics, worst_rows
from samebits.results.non_finite import naming_bad_data
from samebits.results.record import StepRecord
from samebits.store.backends.files import Store
from samebits.store.checkpoints.contents import read_state
from samebits.store.checkpoints.manifests import Manifest


class Reference:
    """A job's whole state, and the steps that change it.

    `arrays` holds each parameter's master weights and moments after `steps` steps.

    With `plain`, the plain interpreter takes the forward and backward passes, and not the runtime.
    It begins from the initial weights, or from the checkpoint `start`.
    """

    def __init__(
        self, job: Job, plain: bool = False, start: tuple[Store, Manifest] | None = None
    ) -> None:
        self.job, self._rows = job, RowReader(job)
        self.spec = job.spec
        self.graph = job.spec.graph
        self.blocks = blocks_of(self.graph)
        self.footprint = footprint_for(job.spec, plain)
        self._zeros = self.footprint.zeros  # for all that has the size of the whole model
        self.steps = 0
        self.arrays = self._empty_state()
        self._last: StepRecord | None = None
        self._sums: list[tuple[str, metrics.Total]] = []  # of the last `gradients`
        self._worst: worst_rows.Worst = ()
        self._summary: quanta.Summary | None = None  # of the last integer sums
        self._masters = {name: state[0] for name, state in self.arrays.items()}
        self.weights_read = {  # by the passes of the next step
            info.name: optimizer.weights_read(job.spec, info, self.arrays[info.name])
            for info in self.graph.parameters
        }
        self._passes = self._passes_on(self.weights_read, plain)
        # Held-out losses are of the master weights.
        self._scoring = (
            self._passes_on(self._masters, plain) if job.spec.train.delay else self._passes
        )
        if start:
            self.load(*start)
        else:
            self._initialize()

    def load(self, place: Store, manifest: Manifest) -> None:
        """Go on from a checkpoint of any layout."""
        name = f"The checkpoint of step {manifest.step} in {place.url}"
        if manifest.spec != self.spec.hash:
            raise Damaged(f"{name} belongs to another spec.")
        read_state(place, self.spec, manifest, {block.id: arrays for block, arrays in self.state()})
        if self.digest() != manifest.digest:
            raise Damaged(f"{name} doesn't match its step digest.")
        self.steps, self._last = manifest.step, None

    def step(self, norms: bool = False) -> StepRecord:
        """Takes the next step. With `norms`, its record has each layer's norms."""
        started = time.perf_counter()
        step = self.steps + 1
        loss, count, gradients = self.gradients(step)
        squares = self._measure(gradients, norms)
        self.check()
        sums = metrics.add_by_name(self._sums)
        with naming_bad_data(self.spec, self.job.data, step):
            divisor = metrics.divisor(self.graph, sums, count)
            has_weight = metrics.has_weight(self.graph, sums, count)
            totals = loss, divisor, squares, self._summary, has_weight
            decision = optimizer.decide(self.spec, step, *totals)
        for info in self.graph.parameters:
            if info.trainable:
                self._update(info, decision, gradients[info.name])
        self.steps = step
        digest = self.digest()
        seconds = time.perf_counter() - started
        saturated = self._summary.saturated if self._summary else ()
        self._last = StepRecord(
            step,
            decision.loss,
            decision.grad_norm,
            count,
            seconds,
            digest,
            not decision.applies,
            metrics=metrics.of_step(self.graph, sums, count)
            | metrics.of_saturation(saturated, decision.grad_norm)
            | metrics.of_retry(quanta.retried(self.spec, step, decision.attempt)),
            worst=self._worst,
            row_hash=self._rows.hash_of(step),
        )
        return self._last

    def check(self) -> None:
        """Raises Diverged unless the state still has the digest that the last step took."""
        if self._last and self._last.digest != self.digest():
            raise Diverged(
                f"The master weights or moments changed in memory after step {self._last.step}. No "
                "committed step or checkpoint holds the change. Test this machine's memory."
            )

    def gradients(self, step: int) -> tuple[np.float32, int, dict[str, Floats]]:
        """A step's summed loss, its count of targets, and the summed loss's gradients."""
        self._passes.read_weights()
        self._sums, self._worst = [], ()
        if self.graph.integer_sums:
            return self._integer_sums(step)
        shapes = {use.parameter: self._masters[use.parameter].shape for use in self.graph.uses}
        gradients = self._zeros(shapes, np.float32)

        def add_use(use: int, gradient: Floats) -> None:
            gradients[self.graph.uses[use].parameter] += gradient

        with np.errstate(all="ignore"):
            loss, count = self._tree(step, Span(0, self.spec.leaves(step)), add_use)
        return loss, count, gradients

    def evaluate(self, dataset: Dataset, batches: int) -> metrics.Metrics:
        """The loss and metrics, without dropout, over the rows of the first `batches` batches."""
        self._scoring.read_weights()
        graph = self.graph
        parts: list[tuple[str, metrics.Total]] = []
        end = held_out.rows_used(graph, dataset, batches)
        most = self.footprint.leaves * graph.leaf_rows
        scorer_for = cache(self._scorer)
        for first in range(0, end, most):
            rows = Span(first, min(first + most, end))
            totals = held_out.score(scorer_for, dataset, rows, graph.leaf_rows)
            parts += zip(held_out.names(graph), totals, strict=True)
        self.check()
        return held_out.means(graph, metrics.add_by_name(parts))

    def state(self) -> list[tuple[Block, list[Floats]]]:
        """Every block, with its rows of the master weights and moments."""
        return [
            (block, [array[block.start : block.stop] for array in self.arrays[name]])
            for name, blocks in self.blocks.items()
            for block in blocks
        ]

    def digest(self) -> str:
        return digest.finish(digest.add(digest.of_block(*block) for block in self.state()))

    def _empty_state(self) -> dict[str, list[Floats]]:
        shapes = {
            (info.name, slot): shape
            for info in self.graph.parameters
            for slot, shape in enumerate(optimizer.state_shapes(self.spec, info, info.shape[0]))
        }
        state: dict[str, list[Floats]] = {}
        for (name, _), array in self._zeros(shapes, np.float32).items():
            state.setdefault(name, []).append(array)
        return state

    def _initialize(self) -> None:
        for info in self.graph.parameters:
            state = self.arrays[info.name]
            state[0][:] = self.job.initial_rows(info, 0, info.shape[0])
            optimizer.begin(self.spec, info, state)

    def _measure(self, gradients: dict[str, Floats], norms: bool) -> int | None:
        """The gradient's sum of squares. Notes experts' loads, and with `norms` layers' norms."""
        biases = self.graph.router_biases  # which have counts in place of gradients
        in_norm = {name: gradient for name, gradient in gradients.items() if name not in biases}
        self._sums += [metrics.of_loads(name, gradients[name]) for name in biases]
        squares = []
        for name, gradient in in_norm.items():
            for block in self.blocks[name]:
                rows = slice(block.start, block.stop)
                squares.append(clipping.squares(gradient[rows]))
                if norms:
                    self._sums += metrics.of_block(name, gradient[rows], self.arrays[name][0][rows])
        return clipping.add_squares(squares)

    def _update(self, info: ParameterInfo, decision: optimizer.Decision, gradient: Floats) -> None:
        optimizer.update_alone(self.spec, info, decision, self.arrays[info.name], gradient)

    def _scorer(self, rows: int) -> held_out.RowScorer:
        return self._scoring.scorer(rows)

    def _passes_on(self, weights: dict[str, Floats], plain: bool) -> Interpreter | Compiled:
        if plain:
            return Interpreter(self.graph, weights, self.spec.train.seed)
        return Compiled(self.graph, weights, self.spec.train.seed, self.footprint)

    def _pass(self, step: int, leaves: Span, take: Take) -> tuple[np.float32, int]:
        batch = self._rows.batch(step, leaves)
        return self._passes.gradients(batch, step, leaves.lo * self.graph.leaf_rows, take)

    def _note_pass(self) -> None:
        self._sums += metrics.of_pass(self._passes.metrics)
        self._worst = worst_rows.merge([self._worst, self._passes.worst])

    @np.errstate(all="ignore")
    def _integer_sums(self, step: int) -> tuple[np.float32, int, dict[str, Floats]]:
        if capped_quanta.needs_first(self.spec, step):
            first = first_quanta(self.spec, lambda at, take: self._pass(1, Span(at, at + 1), take))
            for name, quantum in first.items():
                self.arrays[name][-1].fill(quantum)
        sizes = {use.parameter: self.arrays[use.parameter][-1][:, 0] for use in self.graph.uses}
        add_leaves = partial(self._add_leaves, step)
        (loss, targets), sums = sum_until_it_fits(self.spec, sizes, step, add_leaves, self._zeros)
        summary, gradients = sums.summary(), sums.into_gradients()
        peaks = {name: quanta.peak(gradient) for name, gradient in gradients.items()}
        self._summary = summary._replace(peaks=peaks)
        return loss, targets, gradients

    def _add_leaves(self, step: int, sums: IntegerSums) -> tuple[np.float32, int]:
        """One try of a step. Returns its summed loss and its count of targets."""
        self._sums, self._worst = [], ()
        leaves = self.spec.leaves(step)
        losses = {}
        targets = 0
        for leaf in range(leaves):
            span = Span(leaf, leaf + 1)
            losses[span], count = self._pass(step, span, partial(sums.add, leaf))
            targets += count
            self._note_pass()
        return tree.fold(Span(0, leaves), losses, add), targets

    def _tree(self, step: int, span: Span, take: Take) -> tuple[np.float32, int]:
        """Gives `take` each use's gradient over a subtree, and returns its loss and its targets."""

        def finish(use: int, gradient: Floats) -> None:
            gradient[...] = kernels.rounded(gradient, self.graph.gradient_format)
            take(use, gradient)

        if span.size <= self.footprint.leaves:
            loss, count = self._pass(step, span, finish)
            self._note_pass()
            return loss, count
        kept = self._zeros(use_shapes(self.graph), np.float32)

        def keep_left(use: int, gradient: Floats) -> None:
            kept[use][...] = gradient

        def add_right(use: int, gradient: Floats) -> None:
            finish(use, np.add(kept.pop(use), gradient, out=gradient))

        left, right = span.halves()
        left_loss, left_count = self._tree(step, left, keep_left)
        right_loss, right_count = self._tree(step, right, add_right)
        return left_loss + right_loss, left_count + right_count
