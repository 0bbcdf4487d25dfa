"""Finds a model in starting weights that hold it in another wrapper, or in none."""

from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import numpy as np

from samebits import nn
from samebits.interop.hf import gpt2, llama
from samebits.interop.pytorch.model import Imported
from samebits.interop.pytorch.module_weights import by_modules_names
from samebits.interop.pytorch.transformers_models import models_in
from samebits.models.architecture import built_in_part, built_in_parts
from samebits.models.arrays import FromArrays
from samebits.models.gpt2 import GPT2
from samebits.models.lazy_arrays import LazyArray, unread_state
from samebits.models.llama import Llama
from samebits.models.places import published_places


class _Naming(NamedTuple):
    """A part takes each of its tensors as `prefix` and one of the `names`."""

    prefix: str
    names: list[str]


def by_models_names(model: nn.Module, weights: FromArrays) -> FromArrays:
    """`weights`, renamed if they have the model's one network only under other names."""
    if isinstance(model, Imported):
        weights = by_modules_names(model.module, weights)
        own = {*unread_state(model.module)}
    else:
        weights, own = _with_fused_experts(model, weights), {*dict(model.named_parameters())}
    given, namings = weights.arrays(), list(_namings(model))
    if any(prefix + names[0] in given for prefix, names in namings):
        return weights
    for naming in namings:
        if names := _new_names(naming, given, own):
            return weights.renamed(names)
    return weights


def _with_fused_experts(model: nn.Module, weights: FromArrays) -> FromArrays:
    """An export has tensors for each expert, which a built-in model takes as two in a layer."""
    _, part = built_in_part(model) or ("", None)
    if not (isinstance(part, Llama) and (experts := part.config.experts)):
        return weights
    arrays = dict(weights.arrays())
    for family in llama.SAVED_EXPERTS:
        for name, saved in llama.saved_names(part.config.layers, family).items():
            keys = dict.fromkeys(x.format(at) for at in range(experts.count) for x in saved)
            if keys.keys() <= arrays.keys() and len({arrays[x].shape for x in keys}) == 1:
                pieces = list(map(arrays.pop, keys))
                arrays[name] = _joined(pieces, experts.count) if "{}" in saved[0] else pieces[0]
    return weights if arrays.keys() == weights.arrays().keys() else weights.converted(arrays)


def _joined(pieces: list[Any], experts: int) -> LazyArray:
    rows, *rest = pieces[0].shape
    shape = experts, len(pieces) // experts * rows, *rest
    return LazyArray(shape, pieces[0].dtype, lambda: np.concatenate(pieces).reshape(shape))


def _namings(model: nn.Module) -> Iterator[_Naming]:
    """There are none for a model with several networks, since the weights could be any one's."""
    if isinstance(model, Imported):
        inner = list(models_in(model.module)) or [("", model.module)]
        for prefix, part in inner if len(inner) == 1 else ():
            if names := list(part.state_dict(keep_vars=True)):
                yield _Naming(prefix, names)
    elif len(parts := list(built_in_parts(model))) == 1:
        ((prefix, plain),) = parts
        places = published_places("", plain)
        ours = sorted(places, key=lambda name: name != "embed.weight")
        theirs = [places[name].tensor for name in ours]
        body = (gpt2 if isinstance(plain, GPT2) else llama).PREFIX
        yield _Naming(prefix, ours)
        yield _Naming("", theirs)
        yield _Naming(body, [name.removeprefix(body) for name in theirs if name.startswith(body)])


def _new_names(naming: _Naming, given: Collection[str], own: Collection[str]) -> dict[str, str]:
    """The part's names for the given ones, if just one ends like its first, and isn't `own`."""
    first = naming.names[0]
    prefixes = [name.removesuffix(first) for name in given if f".{name}".endswith(f".{first}")]
    if len(prefixes) != 1 or prefixes[0] + first in own:
        return {}
    names = {prefixes[0] + name: naming.prefix + name for name in naming.names}
    is_taken = any(new in given and new not in names for new in names.values())
    return {} if is_taken else names
