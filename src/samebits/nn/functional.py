"""Functions of tensors, under the names that PyTorch gives them where it has them."""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike

from samebits.arithmetic import elementary
from samebits.arithmetic.floats import Array
from samebits.graph.expressions import before_layout
from samebits.graph.ops import OPS
from samebits.graph.ops.base import require
from samebits.graph.ops.elementwise import Elementwise
from samebits.nn import tape
from samebits.nn.loss import Loss
from samebits.nn.parameter import Parameter
from samebits.nn.statistics import shifted_logits
from samebits.nn.tensor import Fixed, Operand, Tensor, as_tensor, chosen_by, record, where


def constant(value: ArrayLike) -> Tensor:
    """An array as a tensor. Its bytes become part of the spec."""
    return Fixed(value)


def gather(x: Tensor) -> Tensor:
    """The whole of `x` on every rank. Operations that need this do it by themselves."""
    return x if x.type.split is None else record("gather", x)


def positions(x: Tensor, documents: Tensor | None = None) -> Tensor:
    """For a tensor of shape [batch, length, ...], each token's position: [batch, length].

    With `documents`, as `attention` takes them, positions start from 0 in each.
    """
    return record("positions", x, *_documents(documents))


def _documents(documents: Tensor | None) -> list[Tensor]:
    if documents is None:
        return []
    dtype = as_tensor(documents).dtype
    require(dtype == "int32", f"documents must be an integer for each token, not {dtype}.")
    return [documents]


def one_hot(ids: Tensor, classes: int) -> Tensor:
    return chosen_by("one_hot", ids, classes).float()


def zeros_like(x: Tensor) -> Tensor:
    return constant(np.zeros((), x.dtype)).expand_as(x)


def cat(tensors: Sequence[Operand], dim: int = 0) -> Tensor:
    require(tensors, "cat needs at least one tensor.")
    parts = [as_tensor(x) for x in tensors]
    if len(dtypes := {x.dtype for x in parts}) > 1:
        parts = [x.float() if "float32" in dtypes else x * 1 for x in parts]
    return record("concatenate", *parts, ints=(parts[0].axis(dim),))


def stack(tensors: Sequence[Operand], dim: int = 0) -> Tensor:
    return cat([as_tensor(x).unsqueeze(dim) for x in tensors], dim)


def _chosen(x: Tensor, y: Operand, takes_y: Tensor) -> Tensor:
    """`y` where `takes_y`, and else `x`. Ties share the gradient, and any NaN is the result."""
    other = as_tensor(y)
    if "float32" not in (x.dtype, other.dtype):
        return where(takes_y, y, x)
    share = where(x == y, 0.5, 1.0)
    return where((x < y) | (x > y), where(takes_y, y, x), x * share + other * share)


def maximum(x: Tensor, y: Operand) -> Tensor:
    return _chosen(x, y, x < y)


def minimum(x: Tensor, y: Operand) -> Tensor:
    return _chosen(x, y, x > y)


def _softmax_axis(x: Tensor, dim: int | None) -> int:
    require(
        dim is not None or x.ndim <= 2,
        f"Give the softmax of shape {x.shape} its dim, such as -1. PyTorch's default isn't that.",
    )
    return -1 if dim is None else dim


def softmax(x: Tensor, dim: int | None = None) -> Tensor:
    return x.softmax(_softmax_axis(x, dim))


def log_softmax(x: Tensor, dim: int | None = None) -> Tensor:
    return x.log_softmax(_softmax_axis(x, dim))


def gelu(x: Tensor, approximate: Literal["none", "tanh"] = "none") -> Tensor:
    name = "gelu" if approximate == "none" else f"gelu_{approximate}"
    return record("activation", as_tensor(x).float(), name=name)


def silu(x: Tensor) -> Tensor:
    return record("activation", as_tensor(x).float(), name="silu")


def softplus(x: Tensor) -> Tensor:
    """log(1 + exp(x)), without overflow."""
    positive = x > 0
    large, small = where(positive, x, 0.0), where(positive, -x, x).exp()
    return large + small.log1p()


def logsigmoid(x: Tensor) -> Tensor:
    return -softplus(-x)


def swiglu(gate: Tensor, up: Tensor) -> Tensor:
    """silu(gate) * up, in one pass."""
    return record("activation", as_tensor(gate).float(), as_tensor(up).float(), name="silu")


def dropout(x: Tensor, p: float = 0.5) -> Tensor:
    """Zeroes a share `p` of the elements while training, and scales up the rest."""
    if not p:
        return x
    return record("dropout", as_tensor(x).float(), floats=(p,), name=tape.current().stream())


def linear(x: Operand, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    """`x @ weight.T + bias`, for a weight of shape [outputs, inputs]."""
    x = as_tensor(x).float()
    if not isinstance(weight, Parameter):
        y = x @ weight.mT
    elif isinstance(bias, Parameter) and bias.type.split == weight.type.split:
        return record("linear", x, weight, bias)
    else:
        y = record("linear", x, weight)
    return y if bias is None else y + bias


def embedding(ids: Operand, weight: Parameter) -> Tensor:
    return record("embedding", ids, weight)


def _norm(kind: str, x: Tensor, weight: Tensor | None, bias: Tensor | None, eps: float) -> Tensor:
    x, affine = as_tensor(x).float(), [each for each in (weight, bias) if each is not None]
    require(
        not any(isinstance(each, int | tuple | list) for each in affine),
        f"{kind}_norm takes no shape: it is over the last axis. Pass x, then any weight and bias.",
    )
    plain = all(isinstance(each, Parameter) and each.type.split is None for each in affine)
    if weight is not None and weight.ndim == 1 and plain and x.type.split is None:
        return record("norm", x, *affine, floats=(eps,), name=kind)
    # On split activations, the gain's gradient must go through the tree, as any broadcast's does.
    x = record("norm", x, floats=(eps,), name=kind)
    x = x if weight is None else x * weight
    return x if bias is None else x + bias


def rms_norm(x: Tensor, weight: Tensor | None = None, eps: float = 1e-5) -> Tensor:
    """RMSNorm over the last axis."""
    return _norm("rms", x, weight, None, eps)


def layer_norm(
    x: Tensor, weight: Tensor | None = None, bias: Tensor | None = None, eps: float = 1e-5
) -> Tensor:
    """LayerNorm over the last axis."""
    return _norm("layer", x, weight, bias, eps)


def rotary_frequencies(head_dim: int, theta: float = 10000.0) -> Array:
    """The angle by which each pair of a head's columns turns from one position to the next."""
    return np.asarray(elementary.power(theta, -np.arange(0, head_dim, 2) / head_dim))


def attention(
    q: Tensor,
    k: Tensor,
    v: Tensor,
    heads: int,
    *,
    causal: bool = True,
    rotary: ArrayLike | None = None,
    scale: float | None = None,
    dropout: float = 0.0,
    documents: Tensor | None = None,
    mask: Tensor | None = None,
    window: int | None = None,
    sinks: Tensor | None = None,
    penalty: float | None = None,
) -> Tensor:
    """Self-attention on tensors of shape [batch, length, heads * head_dim].

    Keys and values may have fewer heads than the queries. `rotary` holds head_dim / 2 frequencies,
    and turns columns i and i + head_dim / 2 of each query and key head together.

    `documents` and `mask` are [batch, length]. Each run of equal numbers in `documents` is one
    document: a query sees only its own, and rotary positions start from 0 in each. No query sees a
    key whose `mask` is false or 0, nor one that is `window` or more positions away. A query that
    sees no key gives zeros. Generation takes a sequence as one document with no padding.

    `sinks` has a logit for each head. It joins the scores in the softmax, but has no value.
    `penalty` is for a model that only lowers hidden scores by that much. A call is then refused
    if its scores might outweigh that.
    """
    require(
        window is None or (type(window) is int and 0 < window < 2**31),
        f"The window of attention must be a count of positions or None, not {window!r}.",
    )
    require(heads > 0, f"attention needs at least one head, not {heads}.")
    scale = 1 / math.sqrt(q.size(-1) / heads) if scale is None else scale
    frequencies = [] if rotary is None else [Fixed(rotary).float()]
    name = tape.current().stream() if dropout else ""
    masks = [] if mask is None else [as_tensor(mask).bool()]
    sunk = [] if sinks is None else [_sinks_by_query(sinks / scale, q, heads)]
    inputs = q, k, v, *sunk, *frequencies, *_documents(documents), *masks
    ints = (heads, causal, window) if window else (heads, causal)
    floats = (scale, dropout) if penalty is None else (scale, dropout, penalty)
    return record("attention", *inputs, ints=ints, floats=floats, name=name)


def _sinks_by_query(sinks: Tensor, q: Tensor, heads: int) -> Tensor:
    require(
        tuple(sinks.shape) == (heads,),
        f"The sinks of attention need the shape [heads], here ({heads},), not {sinks.shape}.",
    )
    return sinks.expand_as(q.reshape(*q.shape[:2], heads, -1)[..., 0])


def output(x: Tensor) -> Tensor:
    """Marks `x` as what `predict` returns and `generate` samples from. The loss must use it."""
    require(x.type.batch, f"An output needs the batch on axis 0, but shape {x.shape} lacks it.")
    on = tape.current()
    node = x.clone().node(on)
    if on.output is not None and before_layout(on.nodes, on.output) != before_layout(
        on.nodes, node
    ):
        on.choice = tape.SEVERAL
    on.output = node
    return x


def _predicting(x: Tensor, loss: Loss) -> Loss:
    """Notes what a built-in loss was given. It may turn out that only a metric reads that loss."""
    if x.type.batch:
        on = tape.current()
        on.predictions.append((x.clone().node(on), loss.unmasked.node(on)))
    return loss


def _ends_in_classes(logits: Tensor) -> bool:
    """Whether the last axis is a layer's outputs, which nothing has moved since."""
    on = tape.current()
    node = on.nodes[logits.node(on)]
    while node.op in ("gather", "slice", "reshape") or isinstance(OPS.get(node.op), Elementwise):
        source = max(node.inputs, key=lambda i: (on.types[i].learns, on.types[i].size))
        if node.op == "reshape" and on.types[source].shape[-1:] != logits.shape[-1:]:
            return False
        node = on.nodes[source]
    by_weight = node.op == "matmul" and not on.types[node.inputs[1]].batch
    return by_weight or (node.op in OPS and OPS[node.op].weight is not None)


def _require_mask(loss: str, mask: object) -> None:
    require(
        mask is None or not isinstance(mask, int | str),
        f"The third argument of {loss} is a mask, not {mask!r}. For a sum, use the loss's values.",
    )


def cross_entropy(
    logits: Tensor,
    targets: Tensor,
    mask: Tensor | None = None,
    *,
    ignore_index: int | None = None,
    label_smoothing: float = 0.0,
) -> Loss:
    """Classes are on the last axis of the logits. Targets outside the mask may be anything."""
    _require_mask("cross_entropy", mask)
    require(
        logits.ndim <= 2 or len(set(logits.shape[1:])) > 1 or _ends_in_classes(logits),
        f"In logits of shape {logits.shape}, the classes could be on axis 1, as in PyTorch, or on "
        "the last, as here. Put them last, and pass logits.flatten(0, -2) and targets.flatten().",
    )
    if ignore_index is not None:
        mask = targets != ignore_index if mask is None else (targets != ignore_index) & mask
    targets = targets if mask is None else where(mask, targets, 0)
    losses = record("cross_entropy", logits, targets)
    if label_smoothing:
        require(0 < label_smoothing <= 1, f"label_smoothing is 0 to 1, not {label_smoothing}.")
        shifted, total = shifted_logits(logits, -1)
        uniform = total.squeeze(-1) - shifted.mean(-1)
        losses = (1 - label_smoothing) * losses + label_smoothing * uniform
    return _predicting(logits, Loss(losses, mask))


def _require_prediction(loss: str, prediction: Tensor, target: Tensor, mask: Tensor | None) -> None:
    _require_mask(loss, mask)
    shape = as_tensor(target).shape
    require(
        prediction.shape == shape,
        f"{loss} got a prediction of shape {prediction.shape} and a target of {shape}.",
    )


def binary_cross_entropy_with_logits(
    logits: Tensor, target: Tensor, mask: Tensor | None = None
) -> Loss:
    _require_prediction("binary_cross_entropy_with_logits", logits, target, mask)
    target = target if mask is None else where(mask, target, 0.0)
    return _predicting(logits, Loss(logistic_losses(logits, target), mask))


def logistic_losses(logits: Tensor, target: Tensor, gain: Operand | None = None) -> Tensor:
    """Each element's binary cross-entropy. `gain` is `1 + (pos_weight - 1) * target`."""
    if tape.current().rules == 1:  # Its two terms cancel for a logit far under 0.
        first, second = (1.0 - target) * logits, softplus(-logits)
        return first + (second if gain is None else as_tensor(gain) * second)
    positive = target if gain is None else target + (as_tensor(gain) - 1.0)
    losses = (1.0 - target) * softplus(logits) + positive * softplus(-logits)
    return losses + where(logits == -math.inf, math.nan, 0.0)  # as in PyTorch


def mse_loss(prediction: Tensor, target: Tensor, mask: Tensor | None = None) -> Loss:
    _require_prediction("mse_loss", prediction, target, mask)
    error = prediction - target
    error = error if mask is None else where(mask, error, 0.0)
    return _predicting(prediction, Loss(error.square(), mask))


exp, log, sqrt, sin, cos = Tensor.exp, Tensor.log, Tensor.sqrt, Tensor.sin, Tensor.cos
relu, tanh, sigmoid = Tensor.relu, Tensor.tanh, Tensor.sigmoid
