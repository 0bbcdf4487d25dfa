"""A trained model's weights under the names and shapes that their source used."""

import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.graph.nodes import Shape
from samebits.inference.trained import Trained
from samebits.models.arrays import Part, published_places
from samebits.models.hf.tensors import transposed


class Named(NamedTuple):
    shape: Shape
    read: Callable[[], NDArray[Any]]


def tensors_at(trained: Trained, places: Mapping[str, Part]) -> dict[str, Named]:
    """The tensors that the parameters make up, in the order of their names."""
    infos = {info.name: info for info in trained.graph.parameters}
    parts: dict[str, list[str]] = {}
    for name in sorted(infos, key=lambda name: (places[name].tensor, places[name].start)):
        parts.setdefault(places[name].tensor, []).append(name)

    def read(names: Sequence[str]) -> NDArray[Any]:
        rows = [trained.weights.read(name, 0, infos[name].rows) for name in names]
        whole = np.concatenate(rows) if len(rows) > 1 else rows[0]
        return transposed(whole) if places[names[0]].transposed else whole

    found = {}
    for tensor, names in parts.items():
        shape = sum(infos[name].rows for name in names), *infos[names[0]].shape[1:]
        turned = places[names[0]].transposed
        found[tensor] = Named(shape[::-1] if turned else shape, partial(read, names))
    return found


def source_tensors(trained: Trained) -> dict[str, Named]:
    """Every tensor of the source once. A linear layer's weight is [outputs, inputs] by default."""
    graph, starting = trained.graph, trained.starting
    rows = {graph.nodes[node.inputs[1]].name for node in graph.nodes if node.op == "row_linear"}
    places = {info.name: Part(info.name, info.name in rows) for info in graph.parameters}
    if starting is None:
        model = trained.model() if "pretrained" in trained.sources.get("model", {}) else None
        return tensors_at(trained, places if model is None else published_places(model))
    index = starting.index
    found = {name: Named(e.shape, partial(starting.rest, name)) for name, e in index.rest.items()}
    found |= tensors_at(trained, places | index.places)
    return {
        name: each._replace(shape=index.shapes.get(name, each.shape))
        for name, each in found.items()
    }


def state_dict(run: str | os.PathLike[str], step: int | None = None) -> dict[str, NDArray[Any]]:
    """The weights of the last checkpoint, or that of `step`, as their source named and shaped them.

    For a model from `from_torch`, these are the keys of the module's own `state_dict()`.
    """
    trained = Trained.from_run(run, step)
    arrays = {
        name: each.read().reshape(each.shape) for name, each in source_tensors(trained).items()
    }
    aliases = trained.starting.index.aliases if trained.starting else {}
    return arrays | {name: arrays[first] for name, first in aliases.items() if first in arrays}
