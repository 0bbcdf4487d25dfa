"""Tokens say by two fields which targets count, and which tokens see each other.

A field that a model doesn't read is dropped, so the model must have no need of it.
"""

import math
from collections.abc import Iterable

import numpy as np

from samebits.data.dataset import Dataset, Rows
from samebits.data.mixture import Joined
from samebits.data.tokens import InMemoryTokens, Tokens, Zipf
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.job.definition import Job
from samebits.runtime.likelihood import entropies
from samebits.runtime.targets import counted_targets

_MOST_VALUES = 1 << 24  # of a mask that is read whole
_SEARCHED, _AT_ONCE = 4096, 256  # rows, spread over a larger one
_UNREAD = (
    "The data has a field named {0}, but the model's loss doesn't read it. Use it in forward, "
    "which a PyTorch module gets as the argument `{0}`, or give data without it."
)


def require_documents_read(job: Job) -> None:
    graph = job.graph
    attends = any(
        node.op in ("attention", "causal_conv", "delta_rule")
        or (node.op == "matmul" and all(graph.types[i].batch for i in node.inputs))
        for node in graph.nodes
    )
    if _is_unread(job, "documents") and (attends or job.unchecked.model):
        raise Refused(_UNREAD.format("documents"))


def require_mask_read(job: Job, datasets: Iterable[Dataset]) -> None:
    """Refuses an unread mask, unless the graph shows that the loss leaves out what it hides."""
    if not _is_unread(job, "mask"):
        return
    graph, fields = job.graph, job.data.fields
    is_imported = job.unchecked.model is not None
    has_targets = "targets" in graph.fields or entropies(graph)
    if not is_imported and (fields["mask"].shape != fields["targets"].shape or not has_targets):
        return  # The field is no mask of this model's targets.
    if any(_hides_counted_targets(graph, data, is_imported) for data in datasets):
        raise Refused(_UNREAD.format("mask"))


def fields_of_the_loss(graph: Graph) -> set[str]:
    """The fields that the loss reads. The graph's also has those that only a metric does."""
    nodes = (graph.nodes[index] for index in needed_nodes(graph.nodes, [graph.loss, graph.mask]))
    return {node.name for node in nodes if node.op == "input"}


def _is_unread(job: Job, name: str) -> bool:
    has_it = {"inputs", "targets", name} <= job.data.fields.keys()
    return has_it and name not in fields_of_the_loss(job.graph)


def _hides_counted_targets(graph: Graph, data: Dataset, is_imported: bool) -> bool:
    """Whether the data's mask hides a target that the loss may count.

    An import may have lost the mask by its argument's name. So for an import, a large mask is
    taken to hide some targets even if the sampled rows have none.
    """
    if data.is_fed:  # Rows that are still to come may hide any.
        return True
    if isinstance(data, Rows):
        return _hides_counted_targets(graph, data.whole, is_imported)
    if isinstance(data, Joined):
        return any(_hides_counted_targets(graph, x, is_imported) for x in data.sources.values())
    hides_none = not data.masks and "documents" not in data.fields
    if isinstance(data, Tokens | InMemoryTokens | Zipf) and hides_none:
        return False
    size = _AT_ONCE // graph.leaf_rows * graph.leaf_rows or graph.leaf_rows
    is_alike = data.fields["mask"].shape == data.fields["targets"].shape
    counted_in = counted_targets(graph, size) if is_alike else None
    is_large = len(data) * math.prod(data.fields["mask"].shape) > _MOST_VALUES
    rows = np.arange(0, len(data), len(data) // _SEARCHED + 1 if is_large else 1)
    hides_some = False
    for at in range(0, len(rows), size):
        batch = data.read(np.resize(rows[at : at + size], size))
        if (hidden := batch["mask"].ravel() == 0).any():
            if counted_in is None or counted_in(batch)[hidden].any():
                return True
            hides_some = True
    return is_imported and is_large and not hides_some
