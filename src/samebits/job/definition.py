"""`Job`, which traces a model and completes its spec."""

import copy
import warnings
from collections.abc import Callable, Mapping
from itertools import chain
from os import PathLike
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samebits import config, models, nn
from samebits import data as datasets
from samebits.arithmetic.tree import Span
from samebits.config import Evaluation, Optimizer, Schedule, Train
from samebits.data.corpus import corpora_of
from samebits.data.dataset import Batch, sample_order
from samebits.data.document_ends import document_ends
from samebits.data.formats import require_apart
from samebits.data.held_out_leaks import trained_held_out_rows
from samebits.data.mixture import to_score
from samebits.data.recorded import sources_of
from samebits.data.text.tokenizer_hashes import tokenizer_hashes
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.interop.pytorch.model import Imported
from samebits.job.adapting import layers_for
from samebits.job.batches import OtherBatches
from samebits.job.checks import check_parameters
from samebits.job.kept_rows import rows_to_keep
from samebits.job.starting import as_weights, flaw_of, meant_for, parts_and_ties, with_inherited
from samebits.models.arrays import FromArrays
from samebits.models.lora import unclear_teacher, with_adapters
from samebits.models.peft import FromAdapter
from samebits.models.published_parts import led_by_the_trained
from samebits.models.weights import starting_rows
from samebits.nn.tracing import trace_with_choice
from samebits.optim.quanta import too_many_terms
from samebits.runtime.likelihood import has_frozen_output
from samebits.runtime.targets import any_target
from samebits.sources import EDITION, Sources
from samebits.spec import ARITHMETIC, Spec, model_table
from samebits.text import first_few

_ROWS_SEARCHED = 20_000  # for a first target, unless a batch has more
# Gives the sources of the run that a job goes on with: none, if that run is new.
Recorded = Callable[[], Sources]
MakeRows = Callable[[int], Batch]  # calls a feed's function for a step
# Gives that for a job, and for a function that has the working copy which each step reads.
Feeder = Callable[["Job", Callable[[int], Mapping[str, NDArray[Any]]]], MakeRows]


class Unchecked:
    """An imported model, until it has been checked against PyTorch. No other process gets it."""

    def __init__(self, model: Imported | None = None) -> None:
        self.model = model

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return Unchecked, ()


class Job:
    """What to train, on what, and how. The model is traced at once, and ranks get only its graph.

    `model(batch)` returns an `nn.Loss`. `data` is a `Dataset`, a dict of arrays, or any object
    with `__len__` and `__getitem__`. `weights` come from `pretrained` or `from_torch`, or are a
    dict of arrays by name, or the path of a safetensors file, an export or a run. With `lora`, the
    model is frozen and adapters train. `held_out_sets` are more held-out datasets, by name.
    """

    held_out_fingerprint: str | None = None  # not in the spec, since no trained bit depends on it
    moved_branch: str | None = None  # why it may not be the run's job
    other_batches: OtherBatches | None = None
    feeder: Feeder | None = None  # if it is to be trained, and has a feed with a function

    def __init__(
        self,
        model: nn.Module,
        data: Any,
        train: Train,
        optimizer: Optimizer | None = None,
        schedule: Schedule | None = None,
        *,
        weights: models.Weights | Mapping[str, Any] | str | PathLike[str] | None = None,
        lora: models.LoRA | None = None,
        held_out: Any = None,
        held_out_sets: Mapping[str, Any] | None = None,
        sources: Sources | None = None,
    ) -> None:
        weights = as_weights(weights, model)
        self.data = datasets.as_dataset(data, may_be_fed=True)
        self.held_out = None if held_out is None else to_score(held_out)
        train = config.convert(train, Train, "train")
        fields = self.data.fields
        recorded = Sources(edition=EDITION, mended=1)
        if isinstance(model, Imported):
            model = model.for_a_job(fields, train, weights, adapted=lora is not None)
            recorded = model.sources | recorded
        graph, choice = trace_with_choice(model, fields, train)
        self.other_batches = OtherBatches(model, fields, train, graph, thawed=())
        weights = weights and meant_for(model, weights, train.seed)
        sources = sources or Sources(model=weights.origin if weights else {})
        self.sources = replace(sources | recorded, output=choice)
        self._spec = Spec(
            ARITHMETIC,
            train,
            config.convert(optimizer or {}, Optimizer, "optimizer"),
            config.convert(schedule or {}, Schedule, "schedule"),
            graph,
            data="",
            model=model_table(model),
            mixture=self.data.shares,
            fed=dict(fields) if self.data.is_fed else {},
        ).with_the_newest_order()
        self.weights = weights and weights.fitted(self.graph.parameters)
        self.unchecked = Unchecked(model if isinstance(model, Imported) else None)
        self._sealed = False
        self.sources |= parts_and_ties(model, self.weights)
        if lora is not None:
            self._adapt(model, config.convert(lora, models.LoRA, "lora"))
        if weights or self.sources.model:
            origin = led_by_the_trained(self.sources.model, model, self.graph)
            self.sources = replace(self.sources, model=origin)
        self.sources = with_inherited(model, self.graph, self.weights, self.sources)
        if isinstance(self.weights, FromAdapter):
            self.sources = replace(self.sources, adapter_base=self.weights.base)
            self.weights = self.weights.placed(self.graph, self._spec.lora)
        check_parameters(self._spec, model, self.weights)
        self._spec = replace(
            self._spec.with_the_newest_sums(),
            needs_weight=isinstance(model, Imported) and model.needs_weight,
        )
        self.hold_out(held_out_sets or {})
        self._require_sound_inputs()
        if self.weights and (unused := self.weights.unused):
            kind = "given" if isinstance(self.weights, FromArrays) else "published"
            warnings.warn(
                f"{len(unused)} {kind} tensors are not used, because their layers were replaced "
                f"or the loss doesn't depend on them: {first_few(unused, 5)}",
                stacklevel=2,
            )

    def _require_sound_inputs(self) -> None:
        held = list(self._held_out().values())
        if problem := (
            flaw_of(self.weights)
            or trained_held_out_rows(self.data, held)
            or too_many_terms(self.graph)
        ):
            raise Refused(problem)

    def require_fit_for_a_new_run(self) -> None:
        """Refuses starting weights that a fork, or a run that has begun, would not read."""
        if isinstance(self.weights, FromArrays) and self.weights.new_run_flaw:
            raise Refused(self.weights.new_run_flaw)

    def _adapt(self, model: nn.Module, lora: models.LoRA) -> None:
        plain = self.graph
        layers = layers_for(model, plain, lora, self.weights)
        # A trace leaves out what only a gradient needs, such as a no_grad, where nothing learns.
        frozen = {info.name for info in plain.parameters if not info.trainable}
        thawed = set(chain(*layers))
        graph = with_adapters(plain, lora, *layers)
        if frozen & thawed or has_frozen_output(graph):
            fields, train = self.data.fields, self._spec.train
            try:
                retraced, choice = trace_with_choice(model, fields, train, thawed)
            except Refused as error:
                raise Refused(
                    f"A frozen model is traced again for its adapters, and then: {error} "
                    "If a cache is the cause, leave the freezing to LoRA."
                ) from error
            self.sources = replace(self.sources, output=choice)
            graph = with_adapters(retraced, lora, *layers)
            self.other_batches = OtherBatches(model, fields, train, retraced, thawed)
        if problem := unclear_teacher(plain, graph):
            raise Refused(problem)
        self._spec = replace(self._spec, graph=graph, lora=lora)

    @classmethod
    def stored(
        cls,
        spec: Spec,
        data: datasets.Dataset,
        weights: models.Weights | None = None,
        *,
        sealed: bool = True,
    ) -> "Job":
        """The job of a spec from a store. The caller compares the fingerprints.

        Unless it is `sealed`, they are computed again from `data` and `weights`.
        """
        job = cls.__new__(cls)
        job.data, job.held_out, job.sources = data, None, Sources()
        job.held_out_sets, job.unchecked = {}, Unchecked()
        job.weights = weights and weights.fitted(spec.graph.parameters)
        job._spec, job._sealed = spec, sealed
        return job

    def hold_out(self, sets: Mapping[str, Any]) -> None:
        """Take these as the named held-out sets."""
        if not isinstance(sets, Mapping):
            raise Refused(f"held_out_sets is a dict of datasets, not a {type(sets).__name__}.")
        for name in sets:
            if not config.is_name(name):
                raise Refused(f"A held-out set's name must be {config.NAME_RULE}, not {name!r}.")
        self.held_out_sets = {name: to_score(sets[name]) for name in sorted(sets)}
        for name, dataset in self._held_out().items():
            if isinstance(dataset, datasets.Tokens):
                require_apart(self.data.paths, dataset.paths)
            if dataset.fields != self.data.fields:
                raise Refused(
                    f"The {name} has the fields {dict(dataset.fields)}, "
                    f"but the training data has {dict(self.data.fields)}. "
                    "Make both in the same way."
                )

    @property
    def scored_sets(self) -> dict[str, datasets.Dataset]:
        """Every held-out set, by the prefix of its metrics."""
        named = {f"eval/{name}": each for name, each in self.held_out_sets.items()}
        return named if self.held_out is None else {"eval": self.held_out} | named

    def _held_out(self) -> dict[str, datasets.Dataset]:
        """Every held-out set, by what a message calls it."""
        named = {f"held-out set {name}": each for name, each in self.held_out_sets.items()}
        return named if self.held_out is None else {"held-out data": self.held_out} | named

    def with_spec(self, spec: Spec) -> "Job":
        """The same data and starting weights under another spec."""
        job = copy.copy(self)
        job._spec = spec
        return job

    def with_data(self, data: datasets.Dataset, held_out: datasets.Dataset | None) -> "Job":
        """The same model and starting weights on other data, which has the same fields."""
        job = self.with_spec(replace(self._spec, mixture=data.shares))
        job.data, job.held_out, job.held_out_fingerprint = data, held_out, None
        job.sources = replace(self.sources, held_out=None)
        job._sealed = False
        job.hold_out(self.held_out_sets)
        job._require_sound_inputs()
        return job

    @property
    def graph(self) -> Graph:
        return self._spec.graph

    @property
    def draft(self) -> Spec:
        """The spec, perhaps still without its fingerprints, which can take long to compute."""
        return self._spec

    @property
    def spec(self) -> Spec:
        return self.seal()

    def seal(self, memo: datasets.Memo | None = None) -> Spec:
        """Complete the spec with fingerprints. A `memo` spares reading large files twice."""
        if not self._sealed:
            weights = None if self.weights is None else self.weights.seal(memo)
            self._spec = replace(
                self._spec, data=self.data.seal(memo), weights=weights, mixture=self.data.shares
            )
            # The memo could take held-out files for the training files, or for those that they
            # replace. Rows that were held out of the training files are sealed by now.
            if self.held_out is not None:
                self.held_out_fingerprint = self.held_out.seal()
                self.sources = replace(self.sources, held_out=self.held_out_fingerprint)
            if sealed := {name: each.seal() for name, each in self.held_out_sets.items()}:
                self.sources = replace(self.sources, held_out_sets=sealed)
            if not self.sources.data:
                corpora = msgspec.to_builtins(corpora_of(self.data, self._spec.data))
                self.sources = replace(self.sources, corpora=corpora)
                if ends := document_ends(self.data):
                    self.sources = replace(self.sources, documents=ends)
            if self.sources.kept_rows is None:
                kept = rows_to_keep(self.graph, self.data, self.sources)
                self.sources = replace(self.sources, kept_rows=kept)
            if hashes := tokenizer_hashes(self.sources):
                hashes |= self.sources.tokenizer_hashes
                self.sources = replace(self.sources, tokenizer_hashes=hashes)
            self._sealed = True
        return self._spec

    def initial_rows(self, info: ParameterInfo, start: int, stop: int) -> NDArray[np.float32]:
        return starting_rows(self.weights, self._spec.train.seed, info, start, stop)

    def batch(self, step: int, leaves: Span) -> dict[str, NDArray[Any]]:
        """The rows of some leaves of a step's global batch."""
        if isinstance(self.data, datasets.Feed):
            raise Refused("A feed's rows are in its run. Read them with samebits.rows(run, step).")
        batch = self.data.read(self._rows(step, leaves))
        if self.data.remote and step < self._spec.train.steps:
            # A rank's leaves seldom change from one step to the next.
            self.data.prefetch(self._rows(step + 1, leaves))
        return batch

    def _rows(self, step: int, leaves: Span) -> NDArray[np.int64]:
        spec, first = self._spec, self._spec.rows(step).lo
        return spec.order(self.data, Span(*(first + at * spec.train.leaf_rows for at in leaves)))

    def require_targets(self, after: int = 0, evaluation: Evaluation | None = None) -> None:
        """Refuses data in which the steps `after` one, or the held-out loss, would find nothing."""
        spec, train = self.draft, self.draft.train
        first, end = spec.rows(after + 1).lo, spec.rows(train.steps).hi
        most = min(2 * len(self.data), max(_ROWS_SEARCHED, train.batch))  # at least a whole epoch
        positions = Span(first, min(end, first + most))
        searched = {"training data": (self.data, spec.order(self.data, positions))}
        taken, due = (spec.rows_used(step) for step in (after, train.steps))
        for share in spec.mixture:
            if due.get(share.data, 0) > taken.get(share.data, 0):
                firsts = Span(0, min(share.rows, _ROWS_SEARCHED))
                shuffle = spec.shuffle(share.data, share.name)
                rows = sample_order(share.rows, train.seed, firsts, shuffle)
                searched[f"source {share.name}"] = sources_of(self.data)[share.name], rows
        if evaluation:
            for name, each in self._held_out().items():
                searched[name] = each, np.arange(min(len(each), evaluation.batches * train.batch))
        for name, (dataset, rows) in searched.items():
            if not any_target(spec.graph, dataset.read, rows):
                raise Refused(
                    f"The {name} has no targets: the loss's mask is false throughout the "
                    f"first {len(np.unique(rows)):,} rows that would be used. Check the mask or "
                    "the labels. If prompts fill whole rows, use longer rows."
                )
