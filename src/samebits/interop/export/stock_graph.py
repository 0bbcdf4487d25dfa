"""Imports a class of transformers as the run's module was imported, and compares the graphs."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.config import Train
from samebits.graph.graph import Graph
from samebits.graph.nodes import DTYPES, Field
from samebits.interop.export.predictions import fields_behind
from samebits.interop.export.same_graph import Traced, first_difference
from samebits.interop.pytorch.model import Imported


class Claim(msgspec.Struct, frozen=True):
    """That a class computes each of a run's `predictions`, from the arguments of that pass."""

    run: Traced
    train: Train
    predictions: dict[int, int]  # by pass
    prefix: str  # of the model in the run's module
    aliases: dict[str, str]  # the first name of each tensor that the module has tied

    def tensor(self, name: str) -> str:
        """The run's name for a tensor of the stock model in its wrapper."""
        own = self.prefix + name.removeprefix("0.")
        return self.aliases.get(own, own)


def compared_outputs(torch: Any, output: Mapping[str, Any]) -> dict[str, Any]:
    """A model's logits, or else all its tensors."""
    tensors = {name: x for name, x in output.items() if torch.is_tensor(x) and x.ndim}
    return {name: x for name, x in tensors.items() if name.endswith("logits")} or tensors


def difference(
    torch: Any, model: Any, claim: Claim, prediction: int, arguments: Mapping[str, Array]
) -> str | None:
    """Where the run's graph parts from the model's, unless a prediction is one of its outputs."""
    stock = _traced(torch, model, claim, prediction, arguments)
    found = [first_difference(claim.run, prediction, stock, at) for at in _outputs(stock.graph)]
    return found[0] if all(found) else None


def _traced(
    torch: Any, model: Any, claim: Claim, prediction: int, arguments: Mapping[str, Array]
) -> Traced:
    def forward(**batch: Any) -> Any:
        output = model(**{name: batch[name] for name in arguments}, return_dict=True)
        return sum(x.tanh().mean() for x in compared_outputs(torch, output).values())

    wrapper = torch.nn.ModuleList([model])
    wrapper.forward = forward
    graph, rows = claim.run.graph, len(next(iter(arguments.values())))
    fields = {name: Field(x.shape[1:], DTYPES[x.dtype.kind]) for name, x in arguments.items()}
    if is_packed := "documents" in fields_behind(graph, prediction):
        fields["documents"] = graph.fields["documents"]
    train = replace(claim.train, batch=graph.batch * rows)  # A wrapper may stack its fields.
    imported = _like_the_run(wrapper, claim).for_a_job(fields, train, None, False)
    imported.on_tokens = is_packed
    places = {k: replace(x, tensor=claim.tensor(x.tensor)) for k, x in imported.places.items()}
    return Traced(nn.trace(imported, fields, train, rules=graph.rules), places)


def _like_the_run(wrapper: Any, claim: Claim) -> Imported:
    """An import with the choices that the run's made for its loss, or for what it trains."""
    graph, places = claim.run.graph, claim.run.places
    # Adapters freeze their base only after the import.
    frozen = (x.name for x in graph.parameters if not (x.trainable or claim.run.adapters))
    frozen_tensors = {places[name].tensor for name in frozen}
    cut = {place.tensor for place in places.values() if place.start}
    names = {name: claim.tensor(name) for name, _ in wrapper.named_parameters()}
    for name, tensor in names.items():
        wrapper.get_parameter(name).requires_grad_(tensor not in frozen_tensors)
    imported = Imported(wrapper, {}, {})
    imported.rules = graph.rules
    imported.uncut = frozenset(name for name, tensor in names.items() if tensor not in cut)
    imported.bias_rate = float(any(x.op == "add_gradient" and x.floats for x in graph.nodes))
    return imported


def _outputs(graph: Graph) -> Sequence[int]:
    """What the wrapper's loss takes the tanh of."""
    found, waiting = [], [graph.loss]
    while waiting:
        node = graph.nodes[waiting.pop()]
        if node.name == "tanh":
            found.append(node.inputs[0])
        else:
            waiting += node.inputs
    return found
