"""Looking for targets in rows of data, without running the model."""

import math
from collections.abc import Callable, Mapping

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.likelihood import (
    Masked,
    entropies_of_the_output,
    likelihood,
    read_by,
    with_its_masks,
)
from samebits.runtime.program import Forward


def any_target(graph: Graph, read: Callable[[Array], Mapping[str, Array]], rows: Array) -> bool:
    """Whether the loss's mask holds anywhere in `rows`. True if the data alone doesn't say."""
    mask = before_broadcast(graph, graph.mask)
    if not graph.types[mask].batch or is_learned(graph, mask):
        return True
    masks = Forward(graph, [mask], graph.leaf_rows, Alone(), {})
    leaves = np.resize(rows, (-(-len(rows) // graph.leaf_rows), graph.leaf_rows))
    return any(masks.run(read(leaf))[0].any() for leaf in leaves)


def counted_targets(graph: Graph, rows: int) -> Callable[[Mapping[str, Array]], Array] | None:
    """What says, for a batch of so many `rows`, which of its `targets` the likelihood counts.

    None if the model has no cross-entropy of them all, or if the data alone doesn't say.
    """
    return _counted_by(graph, likelihood(graph), rows)


def main_likelihood(graph: Graph) -> Masked | None:
    """A loss may have more cross-entropies of its logits, as of prompts or of tokens further on.

    The first is the main one, unless it looks further ahead than the next token, or goes against
    the batch's `targets` or `mask`, while another doesn't.
    """
    entropies = entropies_of_the_output(graph)
    if len(entropies) < 2:
        return likelihood(graph)
    if _tokens_ahead(graph, entropies[0]) > 1:
        entropies = [index for index in entropies if _tokens_ahead(graph, index) == 1] or entropies
    main, *others = entropies
    if _follows_the_batch(graph, main) is False:
        main = next((index for index in others if _follows_the_batch(graph, index)), main)
    return with_its_masks(graph, main)


def _tokens_ahead(graph: Graph, entropy: int) -> int:
    """By the slices of its logits and its targets. A batch's `targets` are one ahead already."""

    def start(index: int) -> int:
        node = graph.nodes[index]
        if node.op == "where":
            return max(map(start, node.inputs[1:]))
        if node.op in ("slice", "reshape", "transpose"):
            return start(node.inputs[0]) + (node.ints[1] if node.op == "slice" else 0)
        return int((node.op, node.name) == ("input", "targets"))

    logits, targets = graph.nodes[entropy].inputs[:2]
    return start(targets) - start(logits)


def _follows_the_batch(graph: Graph, entropy: int) -> bool | None:
    """Whether it counts only targets of a made-up batch, within its mask. None if unknown."""
    rows, targets = graph.leaf_rows, graph.nodes[entropy].inputs[1]
    found = with_its_masks(graph, entropy)
    counted = _counted_by(graph, found, rows)
    if not found or not counted or is_learned(graph, targets):
        return None
    deciding = (targets, *(each.node for each in found.masks))
    fields = {name for i in deciding for name in read_by(graph, i, "input")}
    if fields - {"inputs", "targets", "mask"}:
        return None
    batch = {name: np.ones((rows, *x.shape), x.dtype) for name, x in graph.fields.items()}
    given = batch["targets"].reshape(-1)
    given[:] = np.arange(given.size) % graph.types[graph.nodes[entropy].inputs[0]].shape[-1]
    wanted = given.copy()
    if "mask" in fields and batch["mask"].size == given.size:
        batch["mask"].reshape(-1)[::3] = 0
        wanted[::3] = -1
    try:
        (taken,) = Forward(graph, [targets], rows, Alone(), {}).run(batch)
        agree = (taken.reshape(-1) == wanted)[counted(batch)]
    except Refused:  # as for an index that is out of range
        return None
    return bool(agree.all()) if agree.size else None


def _counted_by(
    graph: Graph, found: Masked | None, rows: int
) -> Callable[[Mapping[str, Array]], Array] | None:
    size = math.prod(graph.fields["targets"].shape) if "targets" in graph.fields else 0
    if found is None or graph.types[found.node].size != size * graph.batch:
        return None
    masks = [each._replace(node=before_broadcast(graph, each.node)) for each in found.masks]
    masks = [each for each in masks if graph.types[each.node].size > 1]
    for each in masks:
        kind = graph.types[each.node]  # A fixed mask has the values of one row.
        if kind.size != size * (graph.batch if kind.batch else 1) or is_learned(graph, each.node):
            return None
    forward = Forward(graph, [x.node for x in masks], rows, Alone(), {}) if masks else None

    def counted(batch: Mapping[str, Array]) -> Array:
        result = np.ones(rows * size, bool)
        for each, values in zip(masks, forward.run(batch) if forward else (), strict=True):
            result &= (np.resize(values, rows * size) == 0) == each.keeps_zeros
        return result

    return counted


def least_counted(graph: Graph) -> int:
    """How many targets of each row the loss surely counts, if nothing can leave any out. Else 0."""
    nodes, types = graph.nodes, graph.types
    after: set[int] = set()  # the cross-entropies, and what is computed from them
    for index in needed_nodes(nodes, [graph.loss]):
        node = nodes[index]
        if node.op == "cross_entropy":
            after.add(index)
        elif after.intersection(node.inputs):
            others = [i for i in node.inputs if i not in after and types[i].size > 1]
            if others or node.op in ("slice", "take", "top", "max"):
                return 0
            after.add(index)
    sizes = [types[i].size for i in after if nodes[i].op == "cross_entropy"]
    return max(sizes, default=0) // graph.batch


def is_learned(graph: Graph, index: int) -> bool:
    """Or drawn at random, so that the data alone doesn't say."""
    ops = {graph.nodes[i].op for i in needed_nodes(graph.nodes, [index])}
    return bool(ops & {"parameter", "dropout"})


def before_broadcast(graph: Graph, index: int) -> int:
    """Sees through `expand_as`, which reads the losses only for their shape."""
    node = graph.nodes[index]
    if node.op == "where" and (shape := graph.nodes[node.inputs[0]]).op == "where":
        either = [graph.nodes[i] for i in shape.inputs[1:]]
        if all(n.op == "constant" and graph.constants[n.ints[0]].array().all() for n in either):
            return node.inputs[1]
    return index
