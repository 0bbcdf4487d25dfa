"""Takes the output layer, the cross-entropy and its gradient together, some rows at a time.

The logits then stay in cache, and in bf16 only one chunk of them exists in float32. A pass that
only scores has no gradient, and keeps none of them.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder, Call
from samebits.calls.site import Backward, Lowered, Site
from samebits.calls.views import View
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.passes import lean_logits
from samebits.tensor_parallel.cross_entropy import SoftmaxRows, checked_targets

# With fewer rows in a chunk, packing the weight again for each one starts to cost time.
_CHUNK_ROWS = 256
_CHUNK_LOGITS = 1 << 21

_Rows = tuple[int, int, int]  # the arguments of `View.cut`


def lower(
    b: Builder,
    graph: Graph,
    site: Site,
    values: Mapping[int, View],
    backwards: dict[int, Backward | None],
    recompute: float,
) -> Lowered | None:
    """Lowers a linear layer and its cross-entropy together, a chunk of rows at a time.

    Returns None if `site` is anything else. The layer's own call is left dead.

    A layer that `lean_logits` takes over gets a new entry in `backwards`.
    """
    if site.node.op != "cross_entropy" or b.decoding:
        return None
    if sum(node.inputs.count(site.node.inputs[0]) for node in graph.nodes) > 1:
        return None  # A metric reads the logits, which would then be computed twice.
    shape, product = site.inputs[0].shape, _product_of(b, b.rows(site.inputs[0]))
    if product is None:
        return None
    if not (b.training and site.type.learns):
        return _losses_alone(b, site, product).reshape(*shape[:-1]), None
    if (mask := _known_gradient(b, graph, site, values)) is None:
        return None
    logits = product.args[0]
    targets, losses, mask = checked_targets(b, site), b.new(logits.shape[:1]), mask.reshape(-1)
    dlogits = b.new(logits.shape)
    in_place, lean = dlogits if b.precision.linear is Format.FP32 else None, None
    if (layer := lean_logits.layer_of(graph, logits, values, recompute)) is not None:
        label, classes = f"{site.label}.backward", site.types[0].shape[-1]
        lean = lean_logits.LeanOutputLayer(b, label, product, classes, targets, mask)
        backwards[layer] = lean.gradients
        if recompute > 1:  # Two whole sets of panels would save a twentieth of its time.
            b.never_packed.add(product.args[2].buffer)
    for rows, chunk in _chunks(b, product, None if lean else in_place):
        softmax = SoftmaxRows(b, site, chunk, targets.cut(*rows))
        gradient = b.new(chunk.shape) if lean else dlogits.cut(*rows)
        factors = softmax.differentiate(gradient, losses.cut(*rows), mask.cut(*rows))
        if lean:
            lean.take(rows[1], gradient, softmax, factors)
    return losses.reshape(*shape[:-1]), lambda _: [dlogits.reshape(*shape), None]


def _losses_alone(b: Builder, site: Site, product: Call) -> View:
    targets = checked_targets(b, site)
    losses, ones = b.new(targets.shape), b.fixed(np.ones(targets.size, np.float32))
    for rows, chunk in _chunks(b, product, None):
        softmax = SoftmaxRows(b, site, chunk, targets.cut(*rows))
        softmax.finish(losses.cut(*rows), ones.cut(*rows))
    return losses


def _chunks(b: Builder, product: Call, out: View | None) -> Iterator[tuple[_Rows, View]]:
    """Computes the logits of some rows at a time, in those rows of `out` if it is given."""
    logits, x, weight = product.args
    count, width = logits.shape
    size = max(_CHUNK_ROWS, _CHUNK_LOGITS // width)
    for start in range(0, count, size):
        rows = 0, start, min(start + size, count)
        chunk = b.new((rows[2] - start, width)) if out is None else out.cut(*rows)
        inputs = x.cut(*rows).operand(x.format)
        b.call(kernels.matmul, chunk.written, inputs, weight, **product.options)
        yield rows, chunk


def _product_of(b: Builder, logits: View) -> Call | None:
    """The call of the linear layer that made the logits, if one did."""
    for call in reversed(b.calls):
        if call.function is kernels.matmul and call.args[0].buffer is logits.buffer:
            plain = isinstance(call.args[1], View) and call.args[0].shape == logits.shape
            return call if plain and logits.whole else None
    return None


def _known_gradient(
    b: Builder, graph: Graph, site: Site, values: Mapping[int, View]
) -> View | None:
    """A node's gradient, if it is known before backward since the node is the unmasked loss."""
    index, kind = site.number, site.type
    if index == graph.loss:
        return b.packed(b.filled(b.shape(kind), 1.0))
    last, mask = graph.nodes[graph.loss], graph.types[graph.mask]
    known = (
        (last.op, last.inputs[:2]) == ("where", (graph.mask, index))
        and graph.mask < index
        and graph.mask in values  # which an earlier pipeline stage may not have
        and (kind.shape, kind.batch) == (mask.shape, mask.batch)
        and sum(graph.nodes[i].inputs.count(index) for i in needed_nodes(graph.nodes, [graph.loss]))
        == 1
    )
    if not known:
        return None
    with b.in_common(False):  # each rank reads all of it at once
        return b.map(np.multiply, values[graph.mask], 1.0)
