"""The tensors of an export whose `samebits.json` has no edition, to check it against its run."""

from functools import partial

from samebits.models.places import SourceRows
from samebits.trained_model.model import Trained
from samebits.trained_model.naming import LazyTensor, tensors_at


def source_tensors(trained: Trained) -> dict[str, LazyTensor]:
    """Those of any model that began from arrays were all floats, laid out as those arrays were."""
    assert trained.starting is not None
    index, rest = trained.starting.index, trained.starting.rest
    own = {name: SourceRows(name, name in trained.by_inputs) for name in trained.base_parameters}
    found = {name: LazyTensor(e.shape, partial(rest, name)) for name, e in index.rest.items()}
    found |= tensors_at(trained, {name: index.places.get(name, own[name]) for name in own})
    return {name: x._replace(shape=index.shapes.get(name, x.shape)) for name, x in found.items()}
