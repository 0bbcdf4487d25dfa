"""A model to run or export: a checkpoint of a run, or published weights."""

import dataclasses
import math
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import Protocol, cast

import msgspec

from samebits import models, nn
from samebits.config import PrecisionName, Table, Train, convert
from samebits.data import Memo
from samebits.data.chunks import fingerprint_of
from samebits.data.document_ends import recorded_ends
from samebits.data.text.tokenizer import Tokenizer, TokenizerName, load_tokenizer
from samebits.data.text.tokenizer_hashes import unchanged_tokenizer
from samebits.errors import Damaged, Refused
from samebits.graph.graph import LINEAR, Graph
from samebits.graph.nodes import Field, ParameterInfo
from samebits.interop.hf.common import SPECIAL_TOKENS
from samebits.models.architecture import has_logits_of
from samebits.models.arrays import FromArrays
from samebits.models.lora import adapted, factors, with_adapters
from samebits.models.places import published_places
from samebits.models.published_parts import changing_weights
from samebits.models.table import build
from samebits.optim.optimizer import Floats
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.store.checkpoints.masters import OnRead, open_masters
from samebits.store.checkpoints.reading import (
    open_named,
    read_whole,
    require_proven_start,
    require_still_proven,
    warn_if_unknown,
    when_kept,
)
from samebits.store.log.held_out import HeldOut, held_out_at
from samebits.store.memo import StoreMemo
from samebits.store.starting import StoredWeights, stored_weights

_READ = ("inputs", "targets", "documents")  # all that a built-in model needs for its logits


class WeightReader(Protocol):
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
    sources: Sources
    weights: WeightReader
    data: str = ""  # the fingerprint of a run's training data
    memo: Memo | None = None
    starting: StoredWeights | FromArrays | None = None  # the arrays that it began with
    began_with: str | None = None  # the fingerprint of its starting weights
    spec: str = ""  # the hash of a run's spec
    digest: str = ""  # of its checkpoint
    lora: models.LoRA | None = None
    is_fed: bool = False
    lost: str | None = None  # the damage that its copy of `starting` has
    forked: bool = False  # Its frozen weights are then its parent's, not its starting weights.
    measured_on: Callable[[], HeldOut] | None = None  # A restart may have brought other data.
    # Gives the graph of a published PyTorch model for other rows of tokens, or another precision.
    captured_for: Callable[[Mapping[str, Field], Train], Graph] | None = None
    # Raises if the log no longer vouches for the checkpoint. Readers call it before they answer.
    require_proven: Callable[[], object] = lambda: None

    @staticmethod
    def from_run(
        run: str | os.PathLike[str],
        step: int | None = None,
        on_read: OnRead = lambda done, total: None,
    ) -> "Trained":
        """The kept checkpoint of `step`, or the last one. `run` may be a voided one's folder."""
        log, voided = open_named(run, step)
        if voided:
            run, step = log.store.url, voided.step
        spec, sources = Spec.decode(log.spec()), log.sources()
        starting, lost = None, None
        try:
            starting = stored_weights(log.store, spec.weights, sources)
        except Damaged as damage:  # A checkpoint can be run without them.
            lost = str(damage)
        if not log.state.first_step and (log.state.step if step is None else step) == 0:
            if lost:
                raise Damaged(lost)
            amendments = log.state.amendments_before(1)  # They may have set the seed.
            spec, sources = log.spec_after(amendments), log.sources(amendments)
            start = Trained.at_start(run, spec, sources, starting or _published(spec, sources))
            check_start = partial(require_proven_start, log.store)
            warn_if_unknown(check_start())
            return dataclasses.replace(start, spec=spec.hash, require_proven=check_start)
        if voided:
            checkpoint, masters = voided, open_masters(log, spec, voided, on_read)
        else:
            log, checkpoint, masters = read_whole(
                log, step, lambda log, found: (log, found, open_masters(log, spec, found, on_read))
            )
        state = when_kept(log, voided)[1] if voided else log.state
        if amendments := state.amendments_before(checkpoint.step):
            spec, sources = log.spec_after(amendments), log.sources(amendments)
        trained = dataclasses.replace(
            Trained.at_start(run, spec, sources, starting),
            step=checkpoint.step,
            weights=masters,
            memo=StoreMemo(log.store, read_only=True),
            spec=spec.hash,
            digest=checkpoint.digest,
            lost=lost,
            forked=log.state.first_step > 0,
            measured_on=partial(held_out_at, log, sources, checkpoint),
        )
        if voided:
            return trained
        check = partial(require_still_proven, log.store, checkpoint)
        return dataclasses.replace(trained, require_proven=check)

    @staticmethod
    def at_start(
        name: str | os.PathLike[str], spec: Spec, sources: Sources, weights: models.Weights | None
    ) -> "Trained":
        """The model before step 1."""
        parameters = {info.name: info for info in spec.graph.parameters}
        begun_as = Sources(architecture={"prefix": "", "model": spec.model} if spec.model else {})
        return Trained(
            name=os.fspath(name),
            step=0,
            train=spec.train,
            graph=spec.graph,
            table=_built_in(spec),
            sources=begun_as | sources,
            weights=_Initial(parameters, spec.train, weights),
            data=spec.data,
            began_with=spec.weights,
            starting=weights if isinstance(weights, StoredWeights | FromArrays) else None,
            lora=spec.lora,
            is_fed=bool(spec.fed),
        )

    @property
    def held_out(self) -> HeldOut:
        return self.measured_on() if self.measured_on else HeldOut.of(self.sources)

    @cached_property
    def fingerprint(self) -> str:
        """Of the weights. Those that no checkpoint holds are read for it."""
        return self.digest or cast("_Initial | models.Weights", self.weights).seal()

    @property
    def imported(self) -> bool:
        """Whether it is a PyTorch module."""
        return bool(self.sources.captured_with)

    def model(self) -> models.LanguageModel | None:
        return None if self.table is None else build(self.table)

    def graph_for(self, fields: Mapping[str, Field], precision: PrecisionName | None) -> Graph:
        """The graph for such rows. A run's own model can't be traced again for others."""
        train = msgspec.structs.replace(self.train, precision=precision or self.train.precision)
        train, needs = convert(train, Train), self.graph.fields
        fits = train == self.train and all(fields.get(name) == needs[name] for name in needs)
        if self.table and "mask" in fields.keys() - needs.keys():
            fits = False
        unread = "documents" in fields and "documents" not in needs and "inputs" in needs
        # A model that trained on packed rows without reading their documents has no use for them.
        if fits and (not unread or (self.table is None and recorded_ends(self.sources))):
            return self.graph
        if fits and self.table is None:
            raise Refused(
                f"The data holds packed documents, which the model of {self.name} was not traced "
                "to keep apart. Give it data without documents, or prepare it without --pack."
            )
        if self.captured_for and {"inputs", "targets"} <= fields.keys() and not unread:
            graph = self.captured_for(fields, train).with_rules(self.graph.rules)
            if _stored(graph) == _stored(self.graph):
                return graph
        if (model := self.model()) is None:
            how = f"on {needs}, not on {dict(fields)}"
            if train != self.train:
                how = f"in {self.train.precision}, not in {train.precision}"
            raise Refused(
                f"{self.name} holds a user's own model or one from PyTorch, which runs only as it "
                f"was trained: {how}."
            )
        plain = nn.trace(model, fields, train, rules=self.graph.rules)
        return adapted_like(self.graph, self.lora, plain)

    def architecture(self) -> tuple[str, models.LanguageModel] | None:
        """The Llama or GPT-2 whose logits it computes, and the prefix of that one's parameters."""
        if exact := self.model():
            return "", exact
        return self._computed(found) if (found := self.sources.architecture) else None

    def trained_architecture(self) -> tuple[str, models.LanguageModel] | None:
        """The one such model that trains, unlike a teacher or a reference model beside it."""
        if self.table:
            return self.architecture()
        others = map(self._computed, self.sources.other_architectures)
        changing = changing_weights(self.graph)
        found = [
            part
            for part in (self.architecture(), *others)
            if part and changing.intersection(published_places(*part))
        ]
        return found[0] if len(found) == 1 else None

    def _computed(self, part: Table) -> tuple[str, models.LanguageModel] | None:
        """A model that the sources record, if the graph has its logits."""
        if "inputs" not in self.graph.fields:
            return None
        prefix, model = part["prefix"], build(part["model"])
        fields = {"targets": self.graph.fields["inputs"]} | self.graph.fields
        read = {name: field for name, field in fields.items() if name in _READ}
        try:
            plain = nn.trace(model, read, self.train, rules=self.graph.rules)
        except Refused:
            return None
        plain = adapted_like(self.graph, self.lora, plain, prefix)
        return (prefix, model) if has_logits_of(self.graph, prefix, plain) else None

    @cached_property
    def rows(self) -> dict[str, int]:
        """How many rows each parameter has, without its padding."""
        return {info.name: info.rows for info in self.graph.parameters}

    @cached_property
    def by_inputs(self) -> set[str]:
        """The weights that are stored as [inputs, outputs]."""
        return self.graph.by_inputs

    @cached_property
    def named_by_inputs(self) -> set[str]:
        """The weights in `by_inputs`, except those named after a tied layer of another kind."""
        nodes = self.graph.nodes
        layers = [node for node in nodes if node.op in (*LINEAR, "embedding")]
        others = {
            nodes[at].name
            for node in layers
            for at in node.inputs
            if node.op != "row_linear" and nodes[at].name == f"{node.layer}.weight"
        }
        return self.by_inputs - others

    @property
    def base_parameters(self) -> list[str]:
        """The names of all parameters but the adapters'."""
        added = {each for name in adapted(self.graph) for each in factors(name) if self.lora}
        return [info.name for info in self.graph.parameters if info.name not in added]

    @property
    def seq(self) -> int:
        """The length of the rows that a language model was traced for."""
        inputs = self.graph.fields.get("inputs")
        if inputs is None and "input_ids" in self.graph.fields:
            raise Refused(
                f"{self.name} trained on input_ids, and text is made into `inputs` and `targets`. "
                "In Python, give it a dataset with the fields that it trained on."
            )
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
    def tokenizer(self) -> TokenizerName | None:
        """The tokenizer that it was trained with, if that is known. Refused if it has changed."""
        return unchanged_tokenizer(self.sources)

    @property
    def given_tokens(self) -> Table:
        """The special tokens that the user set in an import's config, such as `eos_token_id`."""
        given = self.sources.model | self.sources.edited_settings
        return {key: given[key] for key in SPECIAL_TOKENS if given.get(key) is not None}

    def load_tokenizer(self, chosen: str | os.PathLike[str] | None = None) -> Tokenizer:
        if chosen:
            return load_tokenizer(chosen)
        if (named := self.tokenizer) is None:
            raise Refused(
                f"{self.name} doesn't name its tokenizer, so it can't read text. Pass --tokenizer "
                "with a Hugging Face name or folder, or bytes."
            )
        return load_tokenizer(*named)


@dataclass(frozen=True)
class _Initial:
    """The weights before step 1. No checkpoint holds them, since the spec gives them again."""

    parameters: Mapping[str, ParameterInfo]
    train: Train
    published: models.Weights | None

    def seal(self) -> str:
        published = None if self.published is None else self.published.seal()
        return fingerprint_of(self.train.seed, published)

    def read(self, name: str, start: int, stop: int) -> Floats:
        if self.published is not None and name in self.published:
            return self.published.read(name, start, stop)
        return nn.initial_rows(self.parameters[name], self.train.seed, start, stop)


def _published(spec: Spec, sources: Sources) -> models.Weights | None:
    if spec.weights is None:
        return None
    weights = models.from_table(sources.model, Path())[1] if sources.model else None
    if weights is None or weights.seal() != spec.weights:
        source = sources.model.get("pretrained", "the place that it recorded")
        raise Refused(f"The run's starting weights are no longer in {source}. Restore them.")
    return weights.fitted(spec.graph.parameters)


def adapted_like(graph: Graph, config: models.LoRA | None, plain: Graph, prefix: str = "") -> Graph:
    """`plain` with the adapters that a run's `graph` has."""
    if config is None:
        return plain
    return with_adapters(plain, config, {n.removeprefix(prefix) for n in adapted(graph)})


def _built_in(spec: Spec) -> Table | None:
    """The spec's `[model]` table, unless a script changed that model after building it."""
    if spec.model is None:
        return None
    try:
        plain = nn.trace(build(spec.model), spec.graph.fields, spec.train, rules=spec.graph.rules)
    except Refused:
        return None
    graph = adapted_like(spec.graph, spec.lora, plain)
    return spec.model if _structure(spec.graph) == _structure(graph) else None


def _structure(graph: Graph) -> object:
    return graph.nodes, graph.constants, [info.shape for info in graph.parameters]


def _stored(graph: Graph) -> object:
    return [(info.name, info.shape, info.split) for info in graph.parameters], graph.by_inputs
