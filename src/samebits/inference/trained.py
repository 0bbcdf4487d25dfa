"""A model to run or export: a checkpoint of a run, or published weights."""

import dataclasses
import math
import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import msgspec

from samebits import job as jobs
from samebits import models, nn
from samebits.config import PrecisionName, Table, Train, convert
from samebits.data import Memo, Zipf, token_fields, tokenizer_of
from samebits.data.tokenizer import Named, Tokenizer, load_tokenizer
from samebits.errors import Refused, SamebitsError
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field, ParameterInfo
from samebits.models.arrays import FromArrays
from samebits.models.pytorch.model import Imported
from samebits.nn import editions
from samebits.optim.optimizer import Floats
from samebits.spec import Spec
from samebits.store import RunLog
from samebits.store.masters import open_masters
from samebits.store.memo import StoreMemo
from samebits.store.reading import read_whole
from samebits.store.records import entry_name
from samebits.store.starting import StoredWeights, stored_weights
from samebits.userfiles import expanded

_PUBLISHED_TRAIN = Train(steps=1, batch=64)
_PUBLISHED_SEQ = 1024


class Rows(Protocol):
    def read(self, name: str, start: int, stop: int) -> Floats:
        """Rows of a stored parameter, without its padding."""


@dataclass(frozen=True)
class Trained:
    """`step` is None for published weights, and `table` is None for a user's own model."""

    name: str
    step: int | None
    train: Train
    graph: Graph
    table: Table | None
    sources: Table
    weights: Rows
    data: str = ""  # the fingerprint of a run's training data
    memo: Memo | None = None
    starting: StoredWeights | FromArrays | None = None  # the arrays that it began with

    @staticmethod
    def open(source: str | os.PathLike[str], step: int | None = None) -> "Trained":
        """A run, by its store, or a published model, by its Hugging Face name or folder."""
        name = os.fspath(source)
        if "://" in name or _holds_a_run(expanded(name)):
            return Trained.from_run(name, step)
        if step is not None:
            raise Refused(f"{name} is not a run, so it has no step {step}.")
        model, weights = models.pretrained(source)
        if isinstance(model, Imported):
            seq = min(_PUBLISHED_SEQ, model.positions or _PUBLISHED_SEQ)
            rows = Zipf(seq=seq, vocab=model.vocab)  # Only their shape matters.
            job = jobs.Job(model, rows, _PUBLISHED_TRAIN, weights=weights)
            start = Trained._at_start(name, job.draft, job.sources, job.weights)
            return dataclasses.replace(start, step=None)
        seq = min(_PUBLISHED_SEQ, getattr(model.config, "positions", _PUBLISHED_SEQ))
        graph = nn.trace(model, token_fields(seq), _PUBLISHED_TRAIN)
        table, sources = models.to_table(model), {"model": weights.origin}
        return Trained(name, None, _PUBLISHED_TRAIN, graph, table, sources, weights)

    @staticmethod
    def from_run(run: str | os.PathLike[str], step: int | None = None) -> "Trained":
        """The kept checkpoint of `step`, or the last one."""
        log = RunLog.open(run)
        spec = Spec.decode(log.spec())
        starting = stored_weights(log.store, spec.weights)
        if not log.state.first_step and (log.state.step if step is None else step) == 0:
            sources = log.sources()
            return Trained._at_start(
                run, spec, sources, starting or _starting_weights(spec, sources)
            )
        checkpoint, weights = read_whole(
            log, step, lambda log, found: (found, open_masters(log, spec, found))
        )
        sources = log.sources()
        known = checkpoint.step, spec.train, spec.graph, _built_in(spec), sources
        memo = StoreMemo(log.store, read_only=True)
        return Trained(os.fspath(run), *known, weights, spec.data, memo, starting)

    @staticmethod
    def from_config(path: str | os.PathLike[str]) -> "Trained":
        """The model that a config's run would start from."""
        job, _ = jobs.load(path)
        return Trained._at_start(path, job.draft, job.sources, job.weights)

    @staticmethod
    def _at_start(
        name: str | os.PathLike[str], spec: Spec, sources: Table, weights: models.Weights | None
    ) -> "Trained":
        rows = _Initial({info.name: info for info in spec.graph.parameters}, spec.train, weights)
        known = spec.train, spec.graph, _built_in(spec), sources
        starting = weights if isinstance(weights, StoredWeights | FromArrays) else None
        return Trained(os.fspath(name), 0, *known, rows, spec.data, None, starting)

    def model(self) -> models.LanguageModel | None:
        model = None if self.table is None else models.from_table(self.table, Path())[0]
        return None if isinstance(model, Imported) else model

    def graph_for(self, fields: Mapping[str, Field], precision: PrecisionName | None) -> Graph:
        """The graph for such rows. Only a built-in model can be traced again for other ones."""
        train = msgspec.structs.replace(self.train, precision=precision or self.train.precision)
        train, needs = convert(train, Train), self.graph.fields
        if train == self.train and all(fields.get(name) == needs[name] for name in needs):
            return self.graph
        if (model := self.model()) is None:
            raise Refused(
                f"{self.name} holds a user's own model, which runs only as it was trained: in "
                f"{self.train.precision}, on {needs}. It was given {dict(fields)}."
            )
        return nn.trace(model, fields, train)

    @property
    def seq(self) -> int:
        """The length of the rows that a language model was traced for."""
        inputs = self.graph.fields.get("inputs")
        if inputs is None or inputs.dtype != "int32" or len(inputs.shape) != 1:
            raise Refused(f"{self.name} is not a language model: it reads no row of input tokens.")
        return inputs.shape[0]

    @property
    def vocab(self) -> int:
        output = self.graph.output
        shape = () if output is None else self.graph.types[output].shape
        if math.prod(shape[:-1]) != self.graph.batch * self.seq:  # its loss may flatten them
            raise Refused(f"{self.name} is not a language model: it has no logits for each token.")
        return shape[-1]

    @property
    def tokenizer(self) -> Named | None:
        """The tokenizer that it was trained with, if that is known."""
        return tokenizer_of(self.sources)

    def load_tokenizer(self, chosen: str | os.PathLike[str] | None = None) -> Tokenizer:
        if chosen:
            return load_tokenizer(chosen)
        if self.tokenizer is None:
            raise Refused(
                f"{self.name} doesn't name its tokenizer, so it can't read text. Pass --tokenizer "
                "with a Hugging Face name or folder, or bytes."
            )
        return load_tokenizer(*self.tokenizer)

    def known_tokenizer(self) -> Tokenizer | None:
        """Its tokenizer, if that is known and within reach."""
        try:
            return self.load_tokenizer()
        except SamebitsError:
            return None


@dataclass(frozen=True)
class _Initial:
    """The weights before step 1. No checkpoint holds them, since the spec gives them again."""

    parameters: Mapping[str, ParameterInfo]
    train: Train
    published: models.Weights | None

    def read(self, name: str, start: int, stop: int) -> Floats:
        if self.published is not None and name in self.published:
            return self.published.read(name, start, stop)
        return nn.initial_rows(self.parameters[name], self.train.seed, start, stop)


def _starting_weights(spec: Spec, sources: Table) -> models.Weights | None:
    if spec.weights is None:
        return None
    weights = models.from_table(sources["model"], Path())[1] if "model" in sources else None
    if weights is None or weights.seal() != spec.weights:
        source = sources.get("model", {}).get("pretrained", "the place that it recorded")
        raise Refused(f"The run's starting weights are no longer in {source}. Restore them.")
    return weights.fitted(spec.graph.parameters)


def _holds_a_run(folder: Path) -> bool:
    """A run may have been exported into its own folder, and have trained on since."""
    published = (folder / "config.json").exists() and not (folder / entry_name(0)).exists()
    return folder.is_dir() and not published


def _built_in(spec: Spec) -> Table | None:
    """The spec's `[model]` table, unless a script changed that model after building it."""
    if spec.model is None:
        return None
    try:
        model = models.from_table(spec.model, Path())[0]
        plain, _ = editions.in_each(lambda: nn.trace(model, spec.graph.fields, spec.train))
    except Refused:
        return None
    return spec.model if _structure(spec.graph) in map(_structure, plain.values()) else None


def _structure(graph: Graph) -> object:
    return graph.nodes, graph.constants, [info.shape for info in graph.parameters]
