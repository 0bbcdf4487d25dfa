"""The Llama or GPT-2 that a run of samebits' own layers has trained.

Its graph is compared with that model's, operation by operation, so this needs no PyTorch or data.
"""

from typing import NamedTuple

from samebits import nn
from samebits.data import token_fields
from samebits.errors import Refused
from samebits.interop.export.loss_terms import why_unclear
from samebits.interop.export.predictions import (
    before_moves,
    fields_behind,
    predictions,
    tokens_behind,
    with_all_positions,
)
from samebits.models import LanguageModel
from samebits.models.architecture import is_logits_of
from samebits.models.places import SourceRows, published_places
from samebits.models.published_parts import changing_weights
from samebits.models.table import build
from samebits.models.trained.model import Trained, adapted_like
from samebits.nn.tape import MARKED


class BuiltIn(NamedTuple):
    """A model whose parameters have a `prefix` in the run."""

    prefix: str
    model: LanguageModel

    @property
    def places(self) -> dict[str, SourceRows]:
        return published_places(self.prefix, self.model)


def trained_parts(trained: Trained) -> list[BuiltIn]:
    """The Llamas and GPT-2s in a run's model that train, and still have all their parameters."""
    sources, changing = trained.sources, changing_weights(trained.graph)
    tables = filter(None, [sources.architecture, *sources.other_architectures])
    parts = [BuiltIn(table["prefix"], build(table["model"])) for table in tables]
    shapes = {info.name: info.real_shape for info in trained.graph.parameters}

    def is_whole(part: BuiltIn) -> bool:
        needed = part.model.named_parameters()
        return all(shapes.get(part.prefix + name) == each.shape for name, each in needed)

    return [part for part in parts if changing.intersection(part.places) and is_whole(part)]


def built_in_model(trained: Trained) -> BuiltIn | None:
    """The one trained part that computes the marked output, or else all the logits in the loss.

    If the loss takes no softmax either, it is enough that the graph has that part's logits.
    """
    if exact := trained.model():
        return BuiltIn("", exact)
    graph, is_marked = trained.graph, trained.sources.output == MARKED
    results: list[int | None] = [*predictions(graph)]
    if is_marked and graph.output is not None:
        results = [graph.output]
    elif why_unclear(graph):
        return None
    found = [
        part
        for part in trained_parts(trained)
        if all(computes(part, trained, at) for at in results or [None])
    ]
    return found[0] if len(found) == 1 else None


def computes(part: BuiltIn, trained: Trained, index: int | None) -> bool:
    """Whether node `index` of the run's graph, or else any node, has the part's logits."""
    graph = trained.graph
    if index is not None and with_all_positions(graph, index) != before_moves(graph, index):
        return False
    last = graph.loss if index is None else index
    tokens = tokens_behind(graph, last, f"{part.prefix}embed.weight")
    if tokens is None or len(shape := graph.types[tokens].shape) != 2:
        return False
    fields = dict(token_fields(shape[1]))
    if "documents" in fields_behind(graph, last):
        fields["documents"] = graph.fields["documents"]
    try:
        plain = nn.trace(part.model, fields, trained.train, rules=trained.graph.rules)
    except Refused:
        return False
    plain = adapted_like(graph, trained.lora, plain, part.prefix)
    return is_logits_of(graph, part.prefix, plain, index, tokens)
