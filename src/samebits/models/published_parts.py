"""Starting weights for a model with parts from several published ones, as in a distillation."""

import copy
from collections.abc import Collection, Iterable
from os.path import realpath
from pathlib import Path

import msgspec

from samebits import nn
from samebits.config import Table
from samebits.data import hub
from samebits.graph.graph import Graph
from samebits.interop.hf.load import PublishedWeights
from samebits.models.architecture import built_in_parts
from samebits.models.arrays import FromArrays
from samebits.models.lora import adapted, factors
from samebits.models.places import given_places, own_places
from samebits.models.table import from_table
from samebits.models.weights import Weights


def from_each_source(model: nn.Module, given: Weights) -> Weights:
    """The starting weights: `given`, or each part's own if `model` has several published parts."""
    published = {name: each for name, each in model.named_parameters() if each.source}
    origins = {each.source: msgspec.json.decode(each.source) for each in published.values()}
    files = set(map(_files, origins.values()))
    if isinstance(given, FromArrays | PublishedWeights) and (
        flaw := _unclear_part(model, given, files)
    ):
        given = copy.copy(given)
        given.flaw = flaw
        return given
    if not isinstance(given, PublishedWeights) or len(files) < 2:
        return given
    sources = {key: _weights(origin) for key, origin in origins.items()}
    places, arrays, grown = own_places(model), {}, set()
    for name, parameter in published.items():
        source, kept = sources[parameter.source], str(parameter.kept_name)
        rows = source.read(kept, 0, parameter.shape[0])
        arrays[name] = rows.T if places[name][0].transposed else rows
        if source.lacks(kept):
            grown.add(name)
    joined = FromArrays(arrays)
    joined.new_tensors = grown
    joined.origin = _beside(given.origin, origins.values())
    flaws = (source.flaw or source.ambiguity for source in sources.values())
    joined.flaw = next(filter(None, flaws), None)
    if _files(given.origin) not in files:
        joined.flaw = (
            f"The model has parts of {len(files)} published models, and the weights of "
            f"{given.origin['pretrained']} belong to none. Pass Job those of one of its parts."
        )
    return joined


def led_by_the_trained(origin: Table, model: nn.Module, graph: Graph) -> Table:
    """Puts the published model that trains first in `origin`, since an export takes after it."""
    changing = changing_weights(graph)
    trained = (p.source for name, p in model.named_parameters() if p.source and name in changing)
    if "beside" not in origin or not (source := next(trained, None)):
        return origin
    first = {key: value for key, value in origin.items() if key != "beside"}
    return _beside(msgspec.json.decode(source), [first, *origin["beside"]])


def changing_weights(graph: Graph) -> set[str]:
    """The parameters that train, by themselves or through an adapter."""
    trainable = {info.name for info in graph.parameters if info.trainable}
    return trainable | {name for name in adapted(graph) if factors(name)[1] in trainable}


def _beside(first: Table, origins: Iterable[Table]) -> Table:
    return first | {"beside": [each for each in origins if each != first]}


def _unclear_part(
    model: nn.Module, given: FromArrays | PublishedWeights, files: Collection[object]
) -> str | None:
    """A refusal's text, if the weights fit both a published part and a new one."""
    parameters = dict(model.named_parameters())
    names = [f"{prefix}embed.weight" for prefix, _ in built_in_parts(model)]
    embeddings = {name: parameters[name] for name in names if name in parameters}
    published = [name for name, each in embeddings.items() if each.source]
    shapes = {embeddings[name].shape for name in published}
    new = [name for name, each in embeddings.items() if not each.source and each.shape in shapes]
    if not new:
        return None
    if isinstance(given, PublishedWeights):
        if _files(given.origin) in files:
            return None
    else:
        places = given_places(model, given.arrays(), given.by_any_holder)
        by_own_name = [place.tensor for place in places[published[0]][:1]] == published[:1]
        if by_own_name or not places[published[0]] or any(places[name] for name in new):
            return None
    return (
        f"The weights fit both the published {published[0]} and the new {new[0]}. Get each part "
        "that has weights from samebits.pretrained, or give a dict with your parameters' names."
    )


def _files(origin: Table) -> tuple[object, ...]:
    """A key that is equal for models with the same weights, whatever their other settings."""
    name = origin["pretrained"]
    if commits := origin.get("commits"):
        return name, hub.pinned(name, origin.get("revision"), commits), origin.get("vocab")
    return realpath(name), None, origin.get("vocab")


def _weights(origin: Table) -> PublishedWeights:
    weights = from_table(origin, Path())[1]
    assert isinstance(weights, PublishedWeights)
    return weights
