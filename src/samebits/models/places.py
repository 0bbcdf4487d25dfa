"""Where a source of weights has each of a model's parameters, and under which names."""

from collections.abc import Collection

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.graph.nodes import Data, Shape
from samebits.interop.hf import gpt2, llama
from samebits.interop.hf.tensors import transposed
from samebits.models.architecture import built_in_part, built_in_parts
from samebits.models.gpt2 import GPT2
from samebits.models.llama import Llama
from samebits.nn.modules import holders

HEAD = "lm_head.weight"


class SourceRows(Data, frozen=True):
    """A parameter is the rows from `start` on of a source's tensor, or of its transpose.

    With `experts`, the tensor has a first axis of that many matrices, and each is taken in turn.
    """

    tensor: str
    transposed: bool = False
    start: int = 0
    experts: int | UnsetType = UNSET  # Unset, it stays out of the fingerprints of stored runs.

    def rows_in(self, source: Array) -> Array:
        """The source's tensor as the parameter is laid out, from the parameter's first row on."""
        if self.experts and source.ndim == 3:
            matrices = source.mT if self.transposed else source
            return matrices.reshape(-1, matrices.shape[-1])
        source = np.atleast_1d(source)
        return (source.T if self.transposed else source)[self.start :]

    def stored_shape(self, source: Shape) -> Shape:
        if self.experts:
            outputs, inputs = source[:0:-1] if self.transposed else source[1:]
            return self.experts * outputs, inputs
        return source[::-1] if self.transposed else source

    def source_shape(self, stored: Shape) -> Shape:
        """The tensor's shape, given that of all its parameters' rows together."""
        if self.experts:
            matrix = stored[0] // self.experts, stored[1]
            return self.experts, *(matrix[::-1] if self.transposed else matrix)
        return stored[::-1] if self.transposed else stored

    def as_in_source(self, rows: Array) -> Array:
        """The inverse of `rows_in`, for all of the tensor's rows."""
        if self.experts:
            matrices = rows.reshape(self.experts, -1, rows.shape[1])
            return np.ascontiguousarray(matrices.mT if self.transposed else matrices)
        return transposed(rows) if self.transposed else rows


class Placed(nn.Module):
    """A model that came from elsewhere, and knows where its parameters lie in the source."""

    places: dict[str, SourceRows]
    aliases: dict[str, str]
    buffers: set[str]


def published_places(prefix: str, model: Llama | GPT2) -> dict[str, SourceRows]:
    """Where transformers has the parameters of a built-in model, whose names have a `prefix`."""
    places = {}
    experts = {name: x.count for name, x in model.named_parts() if isinstance(x, nn.Experts)}
    for name, parameter in model.named_parameters():
        place = (gpt2 if isinstance(model, GPT2) else llama).place(name)
        count = experts.get(name.rpartition(".")[0], UNSET)
        start = place.part * parameter.shape[0]
        places[prefix + name] = SourceRows(place.tensor, place.transposed, start, count)
    return places


def source_places(model: nn.Module) -> dict[str, SourceRows]:
    """Where PyTorch or transformers has the parameters of a model, or of the Llama in it."""
    if isinstance(model, Placed):
        return model.places
    found = built_in_part(model)
    return published_places(*found) if found else {}


def own_places(model: nn.Module, by_any_holder: bool = False) -> dict[str, list[SourceRows]]:
    """Each parameter under its name, and then under those of the other layers that share it.

    A tensor is laid out as the layer that names it would have it in PyTorch. Up to release
    0.3.0 it was `by_any_holder`: transposed if any layer that shares it is a `RowLinear`.
    """
    held, places, parameters = holders(model), {}, dict(model.named_parameters())
    for name, parameter in parameters.items():
        every = [
            SourceRows(path, isinstance(layer, nn.RowLinear) and layer.weight is parameter)
            for path, layer in held[id(parameter)]
        ]
        transposed = any(each.transposed for each in (every if by_any_holder else every[:1]))
        # A published parameter keeps its name when it moves, so a path may be another's name.
        others = [x for x in every[1:] if parameters.get(x.tensor, parameter) is parameter]
        places[name] = [SourceRows(name, transposed), *others]
    return places


def part_named_by_transformers(
    model: nn.Module, given: Collection[str]
) -> tuple[str, Llama | GPT2] | None:
    """The first built-in part that the `given` tensors don't have under our names, if any."""
    parts = list(built_in_parts(model))
    unnamed = [part for part in parts if f"{part[0]}embed.weight" not in given]
    return next(iter(unnamed or parts), None)


def given_places(
    model: nn.Module, given: Collection[str], by_any_holder: bool
) -> dict[str, list[SourceRows]]:
    """Each parameter's places among the `given` tensors, by our names and then by transformers'."""
    places = own_places(model, by_any_holder)
    if found := part_named_by_transformers(model, given):
        prefix, plain = found
        as_built, own_names = own_places(plain), set(places)
        for name, theirs in published_places(prefix, plain).items():
            if name not in places:
                continue
            own = places[name][0]
            # A layer that replaces one of the other kind stores its weight the other way round.
            turned = own.transposed != as_built[name.removeprefix(prefix)][0].transposed
            if theirs.tensor not in own_names or own.tensor not in given:
                places[name].append(replace(theirs, transposed=theirs.transposed != turned))
        embedding = places.get(f"{prefix}embed.weight", [])
        if SourceRows(f"{prefix}head.weight") in embedding and HEAD not in own_names:
            embedding.append(SourceRows(HEAD))
    return {
        name: [place for place in dict.fromkeys(every) if place.tensor in given]
        for name, every in places.items()
    }
