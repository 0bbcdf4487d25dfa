"""The tensors that earlier releases exported, by which `verify --export` checks their exports."""

import re
from functools import partial

from samebits.interop.export.imported import Tensors, tensors_of
from samebits.models.places import SourceRows
from samebits.models.trained import naming
from samebits.models.trained.model import Trained
from samebits.models.trained.naming import LazyTensor, tensors_at


def first_edition_tensors(trained: Trained) -> dict[str, LazyTensor]:
    """`source_tensors` of a run that began from arrays, as releases up to 0.3.0 gave them.

    Their exports are checked against these.
    """
    assert trained.starting is not None
    index, rest = trained.starting.index, trained.starting.rest
    own = {name: SourceRows(name, name in trained.by_inputs) for name in trained.base_parameters}
    found = {name: LazyTensor(e.shape, partial(rest, name)) for name, e in index.rest.items()}
    found |= tensors_at(trained, {name: index.places.get(name, own[name]) for name in own})
    return {name: x._replace(shape=index.shapes.get(name, x.shape)) for name, x in found.items()}


_WRAPPED = re.compile(r"(^|\.)(_orig_mod|base_layer|base_model\.model)\.")


def earlier_tensors(trained: Trained) -> Tensors:
    """What release 0.4.0 exported, by which its exports are verified."""
    named, config = naming.source_tensors(trained), trained.sources.transformers
    if not config or trained.sources.unlike_config or any(map(_WRAPPED.search, named)):
        return named
    return tensors_of(trained, "", config)
