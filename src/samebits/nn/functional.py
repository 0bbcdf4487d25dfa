"""Functions of tensors, under the names that PyTorch gives them where it has them."""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np
from numpy.typing import ArrayLike

from samebits.arithmetic import elementary
from samebits.nn import tape
from samebits.nn.group import Array
from samebits.nn.loss import Loss
from samebits.nn.ops.base import require
from samebits.nn.parameter import Parameter
from samebits.nn.tensor import Fixed, Operand, Tensor, as_tensor, record, where


def constant(value: ArrayLike) -> Tensor:
    """An array as a tensor. Its bytes become part of the spec."""
    return Fixed(value)


def gather(x: Tensor) -> Tensor:
    """The whole of `x` on every rank. Operations that need this do it by themselves."""
    return x if x.type.split is None else record("gather", x)


def positions(x: Tensor) -> Tensor:
    """For a tensor of shape [batch, length, ...], each token's position: [batch, length]."""
    return record("positions", x)


def one_hot(ids: Tensor, classes: int) -> Tensor:
    return (ids.unsqueeze(-1) == np.arange(classes)).float()


def zeros_like(x: Tensor) -> Tensor:
    return constant(0.0).expand_as(x)


def cat(tensors: Sequence[Operand], dim: int = 0) -> Tensor:
    require(tensors, "cat needs at least one tensor.")
    return record("concatenate", *tensors, ints=(as_tensor(tensors[0]).axis(dim),))


def stack(tensors: Sequence[Operand], dim: int = 0) -> Tensor:
    return cat([as_tensor(x).unsqueeze(dim) for x in tensors], dim)


def maximum(x: Tensor, y: Operand) -> Tensor:
    return where(x < y, y, x)


def minimum(x: Tensor, y: Operand) -> Tensor:
    return where(x > y, y, x)


def gelu(x: Tensor, approximate: Literal["none", "tanh"] = "none") -> Tensor:
    return record("activation", x, name="gelu" if approximate == "none" else f"gelu_{approximate}")


def silu(x: Tensor) -> Tensor:
    return record("activation", x, name="silu")


def softplus(x: Tensor) -> Tensor:
    """log(1 + exp(x)), without overflow."""
    positive = x > 0
    return where(positive, x, 0.0) + (1 + where(positive, -x, x).exp()).log()


def logsigmoid(x: Tensor) -> Tensor:
    return -softplus(-x)


def swiglu(gate: Tensor, up: Tensor) -> Tensor:
    """silu(gate) * up, in one pass."""
    return record("activation", gate, up, name="silu")


def dropout(x: Tensor, p: float = 0.5) -> Tensor:
    """Zeroes a share `p` of the elements while training, and scales up the rest."""
    return record("dropout", x, floats=(p,), name=tape.current().stream()) if p else x


def linear(x: Operand, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    """`x @ weight.T + bias`, for a weight of shape [outputs, inputs]."""
    x = as_tensor(x).float()
    if not isinstance(weight, Parameter):
        y = x @ weight.T
    elif isinstance(bias, Parameter) and bias.type.split == weight.type.split:
        return record("linear", x, weight, bias)
    else:
        y = record("linear", x, weight)
    return y if bias is None else y + bias


def embedding(ids: Operand, weight: Parameter) -> Tensor:
    return record("embedding", ids, weight)


def _norm(kind: str, x: Tensor, weight: Tensor | None, bias: Tensor | None, eps: float) -> Tensor:
    affine = [each for each in (weight, bias) if each is not None]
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
    """Over the last axis."""
    return _norm("rms", x, weight, None, eps)


def layer_norm(
    x: Tensor, weight: Tensor | None = None, bias: Tensor | None = None, eps: float = 1e-5
) -> Tensor:
    """Over the last axis."""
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
) -> Tensor:
    """Self-attention on tensors of shape [batch, length, heads * head_dim].

    Keys and values may have fewer heads than the queries. `rotary` holds head_dim / 2 frequencies,
    and turns columns i and i + head_dim / 2 of each query and key head together.
    """
    require(heads > 0, f"attention needs at least one head, not {heads}.")
    scale = 1 / math.sqrt(q.size(-1) / heads) if scale is None else scale
    frequencies = [] if rotary is None else [Fixed(rotary).float()]
    name = tape.current().stream() if dropout else ""
    inputs = q, k, v, *frequencies
    return record("attention", *inputs, ints=(heads, causal), floats=(scale, dropout), name=name)


def output(x: Tensor) -> Tensor:
    """Marks `x` as what `predict` returns and `generate` samples from. The loss must use it."""
    require(x.type.batch, f"An output needs the batch on axis 0, but shape {x.shape} lacks it.")
    on = tape.current()
    on.output = x.node(on)
    return x


def _note_output(x: Tensor) -> None:
    if tape.current().output is None and x.type.batch:
        output(x)


def cross_entropy(
    logits: Tensor,
    targets: Tensor,
    mask: Tensor | None = None,
    *,
    ignore_index: int | None = None,
    label_smoothing: float = 0.0,
) -> Loss:
    """Classes are on the last axis of the logits. Targets outside the mask may be anything."""
    _note_output(logits)
    if ignore_index is not None:
        mask = targets != ignore_index if mask is None else (targets != ignore_index) & mask
    targets = targets if mask is None else where(mask, targets, 0)
    losses = record("cross_entropy", logits, targets)
    if label_smoothing:
        require(0 < label_smoothing <= 1, f"label_smoothing is 0 to 1, not {label_smoothing}.")
        uniform = logits.logsumexp(-1) - logits.mean(-1)
        losses = (1 - label_smoothing) * losses + label_smoothing * uniform
    return Loss(losses, mask)


def _note_prediction(loss: str, prediction: Tensor, target: Tensor) -> None:
    shape = as_tensor(target).shape
    require(
        prediction.shape == shape,
        f"{loss} got a prediction of shape {prediction.shape} and a target of {shape}.",
    )
    _note_output(prediction)


def binary_cross_entropy_with_logits(
    logits: Tensor, target: Tensor, mask: Tensor | None = None
) -> Loss:
    _note_prediction("binary_cross_entropy_with_logits", logits, target)
    target = target if mask is None else where(mask, target, 0.0)
    return Loss(softplus(logits) - logits * target, mask)


def mse_loss(prediction: Tensor, target: Tensor, mask: Tensor | None = None) -> Loss:
    _note_prediction("mse_loss", prediction, target)
    error = prediction - target
    return Loss((error if mask is None else where(mask, error, 0.0)).square(), mask)


exp, log, sqrt, sin, cos = Tensor.exp, Tensor.log, Tensor.sqrt, Tensor.sin, Tensor.cos
relu, tanh, sigmoid = Tensor.relu, Tensor.tanh, Tensor.sigmoid
softmax, log_softmax = Tensor.softmax, Tensor.log_softmax
