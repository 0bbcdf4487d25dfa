"""Finds the tokens that a loss reads, by following its masks back to the model's last layers.

A **mask** here is a bool tensor over the first few axes of a node, and None stands for all of it.
Outside its mask, the node has no part in the loss.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import reduce
from operator import or_

import numpy as np
from msgspec.structs import replace

from samebits.graph import ops
from samebits.graph.graph import LINEAR, needed_nodes
from samebits.graph.nodes import Node, Shape
from samebits.graph.ops.attention import optional_inputs
from samebits.graph.ops.elementwise import Elementwise
from samebits.graph.origins import data_nodes, takes_only_a_shape
from samebits.nn.functional import constant, gather
from samebits.nn.indexing import take_along_dim
from samebits.nn.tape import Tape, current
from samebits.nn.tensor import Tensor, record

Mask = Tensor | None


class EarlyData:
    """Gives a finished tape's nodes on the one that copies it. Those of the data can come early."""

    def __init__(self, old: Tape, moved: Sequence[int]) -> None:
        self._old, self._moved = old, moved
        self._copies: dict[int, Tensor] = {}
        self.nodes = data_nodes(old.nodes)

    def __getitem__(self, index: int) -> Tensor:
        if index < len(self._moved):
            return Tensor(current(), self._moved[index])
        if index not in self._copies:
            self._copies[index] = self._copy(index)
        return self._copies[index]

    def _copy(self, index: int) -> Tensor:
        on, node, kind = current(), self._old.nodes[index], self._old.types[index]
        if node.op == "constant":
            return constant(list(self._old.constants)[node.ints[0]].array())
        if not takes_only_a_shape(self._old.nodes, node):
            inputs = tuple(self[i].node(on) for i in node.inputs)
            return Tensor(on, on.append(replace(node, inputs=inputs), kind))
        shaped = _spread(None, kind.shape) if kind.batch else constant(np.ones(kind.shape, bool))
        copy = record(node.op, shaped, *(self[i] for i in node.inputs[1:]))
        return copy if kind.split is None else record("split", copy, ints=(kind.split,))


class CountedTokens:
    """For the routers of a finished tape that each get `tokens` tokens of the batch.

    The search ends at the first layers that have so many, or else at the routers' own `results`.
    """

    def __init__(
        self, old: Tape, data: EarlyData, loss: int, tokens: int, results: Collection[int]
    ) -> None:
        self._old, self._data, self._tokens = old, data, tokens
        self._ends: dict[int, Mask] = {}
        masks: dict[int, list[Mask]] = defaultdict(list, {loss: [None]})
        for index in range(loss, -1, -1):
            if index not in masks:
                continue
            mask = _union(masks[index])
            if index in results or self._is_a_layer_of_tokens(index):
                self._ends[index] = _before(mask, len(old.types[index].shape) - 1)
                continue
            for at, source in _differentiable(old, index):
                if source not in data.nodes:
                    masks[source].append(self._of_input(index, at, mask))

    def of(self, results: Collection[int], shape: Shape) -> Mask:
        """A router's tokens that count. If the loss pools a row, those that attention sees."""
        later = same_token_readers(self._old.nodes, results)
        found = {index: mask for index, mask in self._ends.items() if index in later}
        counted = _union(self._by_token(x, index, shape) for index, x in found.items())
        is_pooled = all(mask is None or mask.numel() < self._tokens for mask in found.values())
        return _both(counted, self._attended(results, shape)) if is_pooled else counted

    def _by_token(self, mask: Mask, index: int, shape: Shape) -> Mask:
        tokens = self._old.types[index].shape[:-1]
        return None if mask is None else _spread(mask, tokens).reshape(shape)

    def _attended(self, results: Collection[int], shape: Shape) -> Mask:
        nodes, types = self._old.nodes, self._old.types
        for node in (nodes[index] for index in reversed(needed_nodes(nodes, results))):
            if node.op == "attention":
                mask = optional_inputs([types[i] for i in node.inputs], node.inputs)[2]
                if mask is not None and types[mask].size == self._tokens:
                    return self._data[mask].reshape(shape)
        return None

    def _is_a_layer_of_tokens(self, index: int) -> bool:
        name, shape = self._old.nodes[index].op, self._old.types[index].shape
        is_a_layer = name in (*LINEAR, "expert_linear", "norm", "attention")
        return is_a_layer and math.prod(shape[:-1]) == self._tokens

    def _of_input(self, index: int, at: int, mask: Mask) -> Mask:
        """The mask of a node's input, from that of its result."""
        node, types = self._old.nodes[index], self._old.types
        source, result = types[node.inputs[at]].shape, types[index].shape
        if isinstance(ops.OPS.get(node.op), Elementwise):
            return _shrunk(self._within(mask, self._factor(node, at), result), source)
        if node.op == "slice" and not self._is_vocabulary(source, node.ints[0]):
            return self._of_sliced(node, mask, source, result)
        if node.op == "take" and node.inputs[1] in self._data.nodes:
            return self._of_taken(node, mask, source, result)
        if mask is None or node.op in ("gather", "split", "dropout"):
            return mask
        match node.op:
            case "reshape":
                sizes = np.cumprod(source)
                axes = 1 + int(np.argmax(sizes % mask.numel() == 0))
                flat = _spread(mask.flatten(), (mask.numel(), sizes[axes - 1] // mask.numel()))
                return flat.reshape(source[:axes])
            case "transpose" if min(node.ints) < mask.ndim:
                return _spread(mask, result[: max(node.ints) + 1]).transpose(*node.ints)
            case "concatenate" if (axis := node.ints[0]) < mask.ndim:
                return mask.split([types[i].shape[axis] for i in node.inputs], axis)[at]
            case "transpose" | "concatenate":
                return mask
            case "sum" | "max" if node.ints[0] < mask.ndim - 1:
                return _spread(mask, source[: mask.ndim])
            case "sum" | "max" | "slice" | "take" | "cumsum":
                return _before(mask, node.ints[0])
            case "matmul" if at:
                return _shrunk(_before(mask, len(source) - 2), source)
        return _shrunk(_before(mask, len(source) - 1), source)  # The rest mix the last axis.

    def _of_sliced(self, node: Node, mask: Mask, source: Shape, result: Shape) -> Mask:
        axis, *bounds = node.ints
        if result[axis] == 1 and math.prod(source[: axis + 1]) == self._tokens:
            return _before(mask, axis)  # One token stands for its row.
        mask = _spread(mask, result[: axis + 1])
        places = np.full(source[axis], -1)
        places[slice(*bounds)] = np.arange(result[axis])
        along = places.reshape([-1 if each == axis else 1 for each in range(mask.ndim)])
        return take_along_dim(mask.float(), along.clip(0), axis).bool() & (along >= 0)

    def _of_taken(self, node: Node, mask: Mask, source: Shape, result: Shape) -> Mask:
        (axis,) = node.ints
        if math.prod(source[: axis + 1]) != self._tokens or source[axis] == 1:
            return _before(mask, axis)
        picked = _first_axes(self._data[node.inputs[1]], axis + 1).unsqueeze(-1)
        places = np.arange(source[axis])
        # A lone token stands for its row up to there, as the last one before the padding does.
        hits = picked >= places if result[axis] == 1 else picked == places
        read = _spread(_before(mask, axis + 1), result[: axis + 1])
        return (read.unsqueeze(-1) & hits).amax(axis)

    def _factor(self, node: Node, at: int) -> Mask:
        """Where an elementwise node reads an input, in a shape that broadcasts to its result."""
        if node.op == "multiply":
            return self._nonzero(node.inputs[1 - at])
        if node.op == "where" and at == 1:
            return self._nonzero(node.inputs[0])
        if node.op == "where" and node.inputs[0] in self._data.nodes:
            return ~gather(self._data[node.inputs[0]])
        return None

    def _nonzero(self, index: int) -> Mask:
        """Where the data allows a node not to be zero, in a shape that broadcasts to it."""
        nodes, types = self._old.nodes, self._old.types
        node = nodes[index]
        tables = (nodes[i].op == "constant" and types[i].size > 1 for i in node.inputs)
        is_one_hot = node.op == "equal" and any(tables)
        if is_one_hot or (node.op == "where" and takes_only_a_shape(nodes, node)):
            return None
        if node.op == "constant" and list(self._old.constants)[node.ints[0]].array().all():
            return None
        if node.op in ("detach", "divide", "split", "gather"):
            return self._nonzero(node.inputs[0])
        if node.op == "multiply":
            return _both(*map(self._nonzero, node.inputs))
        if index in self._data.nodes:
            return gather(self._data[index]).bool()
        if node.op == "where" and self._data.nodes.issuperset(node.inputs[::2]):
            return _union(map(self._nonzero, node.inputs[::2]), broadcasts=True)
        return None

    def _within(self, mask: Mask, factor: Mask, shape: Shape) -> Mask:
        if factor is None:
            return mask
        factor = factor.reshape(*[1] * (len(shape) - factor.ndim), *factor.shape)
        axes = len(shape)
        while axes > 1 and (factor.shape[axes - 1] == 1 or self._is_vocabulary(shape, axes - 1)):
            axes -= 1
        factor = _first_axes(factor, axes)
        if not factor.type.batch or factor.shape != shape[:axes]:
            factor = _spread(None, shape[:axes]) & factor
        if mask is None:
            return factor
        return _spread(mask, factor.shape) & _spread(factor, mask.shape)

    def _is_vocabulary(self, shape: Shape, axis: int) -> bool:
        """Whether an axis follows the tokens, and is too long to be worth a mask."""
        a_row = self._tokens // self._old.types[0].batch
        return 2 * math.prod(shape[:axis]) > self._tokens and shape[axis] > a_row


def same_token_readers(nodes: Sequence[Node], sources: Iterable[int]) -> set[int]:
    """The `sources`, and all that is computed from them other than as keys or values."""
    found = set(sources)
    for index in range(min(found), len(nodes)):
        node = nodes[index]
        inputs = node.inputs[:1] if node.op in ("attention", "matmul") else node.inputs
        if not found.isdisjoint(inputs):
            found.add(index)
    return found


def gradient_path(old: Tape, loss: int) -> set[int]:
    """The values of the batch that backward would reach, if all of them learned."""
    found = {loss}
    for index in range(loss, -1, -1):
        if index in found:
            found.update(source for _, source in _differentiable(old, index))
    return found


def _differentiable(old: Tape, index: int) -> Iterator[tuple[int, int]]:
    """The place and the node of each input from the batch that can get a gradient."""
    node = old.nodes[index]
    for at, source in enumerate(() if node.op == "detach" else node.inputs):
        if old.types[source].batch and old.types[source].dtype == "float32":
            yield at, source


def _spread(mask: Mask, shape: Shape) -> Tensor:
    """`mask` with at least these axes, in their full sizes."""
    if mask is None:
        field = Tensor(current(), 0)  # A tape begins with the batch's fields.
        rows = field.type.batch
        each_row = constant(True).expand_as(field.reshape(rows, -1)[:, 0])
        mask = _spread(each_row, (rows, shape[0] // rows)).flatten()
    mask = mask.reshape(*mask.shape, *[1] * (len(shape) - mask.ndim))
    for axis, size in enumerate(shape):  # one at a time, since each needs a constant of its size
        if mask.shape[axis] != size:
            mask = mask.expand(*mask.shape[:axis], size, *mask.shape[axis + 1 :])
    return mask


def _first_axes(x: Tensor, axes: int) -> Tensor:
    return x if x.ndim <= axes else x.amax(list(range(axes, x.ndim)))


def _before(mask: Mask, axis: int) -> Mask:
    """`mask` for a node whose elements are mixed from `axis` on."""
    return None if mask is None else _first_axes(mask, axis)


def _shrunk(mask: Mask, shape: Shape) -> Mask:
    """`mask` for a node of `shape` that was broadcast."""
    if mask is None:
        return None
    axes = [axis for axis in range(1, mask.ndim) if shape[axis] < mask.shape[axis]]
    return mask.amax(axes, keepdim=True) if axes else mask


def _both(x: Mask, y: Mask) -> Mask:
    if x is None or y is None:
        return y if x is None else x
    return x & y


def _union(masks: Iterable[Mask], broadcasts: bool = False) -> Mask:
    every = list(masks)
    tensors = list({id(mask): mask for mask in every if mask is not None}.values())
    if not tensors or any(mask is None for mask in every):
        return None
    longest = max((mask.shape for mask in tensors), key=len)
    return reduce(or_, tensors if broadcasts else [_spread(mask, longest) for mask in tensors])
