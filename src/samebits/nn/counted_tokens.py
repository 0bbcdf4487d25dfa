"""Finds the tokens that a loss reads, by following its masks back to the model's last layers.

Outside its mask, a node has no part in the loss.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence

import numpy as np

from samebits.graph import ops
from samebits.graph.graph import LINEAR, needed_nodes
from samebits.graph.nodes import Node, Shape
from samebits.graph.ops.attention import optional_inputs
from samebits.graph.ops.elementwise import Elementwise
from samebits.nn.early_data import EarlyData
from samebits.nn.indexing import take_along_dim
from samebits.nn.masks import (
    Mask,
    aligned,
    before,
    both,
    first_axes,
    reshaped,
    shrunk,
    spread,
    union,
)
from samebits.nn.support import Support
from samebits.nn.tape import Tape


class CountedTokens:
    """For the routers of a finished tape that each get `tokens` tokens of the batch.

    The search ends at the first layers that have so many, or else at the routers' own `results`.
    """

    def __init__(
        self, old: Tape, data: EarlyData, loss: int, tokens: int, results: Collection[int]
    ) -> None:
        self._old, self._data, self._tokens = old, data, tokens
        self._support = Support(old, data)
        self._ends: dict[int, Mask] = {}
        masks: dict[int, list[Mask]] = defaultdict(list, {loss: [None]})
        for index in reversed(needed_nodes(old.nodes, [loss])):
            self._support.weighed(old.nodes[index])
            if index not in masks:
                continue
            mask = union(masks[index])
            if index in results or self._is_a_layer_of_tokens(index):
                self._ends[index] = before(mask, len(old.types[index].shape) - 1)
                continue
            for at, source in _differentiable(old, index):
                if source not in data.nodes:
                    masks[source].append(self._of_input(index, at, mask))

    def of(self, results: Collection[int], shape: Shape) -> Mask:
        """A router's tokens that count. If the loss pools a row, those that attention sees."""
        later = same_token_readers(self._old.nodes, results)
        found = {index: mask for index, mask in self._ends.items() if index in later}
        counted = union(self._by_token(x, index, shape) for index, x in found.items())
        is_pooled = all(mask is None or mask.numel() < self._tokens for mask in found.values())
        return both(counted, self._attended(results, shape)) if is_pooled else counted

    def _by_token(self, mask: Mask, index: int, shape: Shape) -> Mask:
        tokens = self._old.types[index].shape[:-1]
        return None if mask is None else spread(mask, tokens).reshape(shape)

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
            return shrunk(self._within(mask, self._read(node, at), result), source)
        moved = self._moved(node, at, mask, source, result)
        return self._within(moved, self._read(node, at), source)

    def _moved(self, node: Node, at: int, mask: Mask, source: Shape, result: Shape) -> Mask:
        if node.op == "slice" and not self._is_vocabulary(source, node.ints[0]):
            return self._of_sliced(node, mask, source, result)
        if node.op == "take" and node.inputs[1] in self._data.nodes:
            return self._of_taken(node, mask, source, result)
        if mask is None or node.op in ("gather", "split", "dropout"):
            return mask
        match node.op:
            case "reshape":
                return reshaped(mask, source)
            case "transpose" if min(node.ints) < mask.ndim:
                return spread(mask, result[: max(node.ints) + 1]).transpose(*node.ints)
            case "concatenate" if (axis := node.ints[0]) < mask.ndim:
                sizes = [self._old.types[i].shape[axis] for i in node.inputs]
                return mask.split(sizes, axis)[at]
            case "transpose" | "concatenate":
                return mask
            case "sum" | "max" if node.ints[0] < mask.ndim - 1:
                return spread(mask, source[: mask.ndim])
            case "sum" | "max" | "slice" | "take" | "cumsum":
                return before(mask, node.ints[0])
            case "matmul" if at:
                return shrunk(before(mask, len(source) - 2), source)
        return shrunk(before(mask, len(source) - 1), source)  # The rest mix the last axis.

    def _of_sliced(self, node: Node, mask: Mask, source: Shape, result: Shape) -> Mask:
        axis, *bounds = node.ints
        if result[axis] == 1 and math.prod(source[: axis + 1]) == self._tokens:
            return before(mask, axis)  # One token stands for its row.
        mask = spread(mask, result[: axis + 1])
        places = np.full(source[axis], -1)
        places[slice(*bounds)] = np.arange(result[axis])
        along = places.reshape([-1 if each == axis else 1 for each in range(mask.ndim)])
        return take_along_dim(mask.float(), along.clip(0), axis).bool() & (along >= 0)

    def _of_taken(self, node: Node, mask: Mask, source: Shape, result: Shape) -> Mask:
        (axis,) = node.ints
        if math.prod(source[: axis + 1]) != self._tokens or source[axis] == 1:
            return before(mask, axis)
        picked = first_axes(self._data[node.inputs[1]], axis + 1).unsqueeze(-1)
        places = np.arange(source[axis])
        # A lone token stands for its row up to there, as the last one before the padding does.
        hits = picked >= places if result[axis] == 1 else picked == places
        read = spread(before(mask, axis + 1), result[: axis + 1])
        return (read.unsqueeze(-1) & hits).amax(axis)

    def _read(self, node: Node, at: int) -> Mask:
        """Where the data lets a node read an input, in a shape that broadcasts to that.

        For an elementwise node it broadcasts to the result.
        """
        match node.op:
            case "multiply":
                return self._support.nonzero(node.inputs[1 - at])
            case "where":
                return (self._support.nonzero if at == 1 else self._support.false)(node.inputs[0])
            case "add" | "subtract":
                return self._support.masked_sums.get(node)
            case "matmul" if (other := self._support.nonzero(node.inputs[1 - at])) is not None:
                other = aligned(other, self._old.types[node.inputs[1 - at]].shape)
                if other.type.batch and other.ndim > 2:
                    source = self._old.types[node.inputs[at]].shape
                    return shrunk(other.amax(-2 if at else -1, keepdim=True).mT, source)
        return None if at else self._support.weighed(node)

    def _within(self, mask: Mask, factor: Mask, shape: Shape) -> Mask:
        if factor is None:
            return mask
        factor = factor.reshape(*[1] * (len(shape) - factor.ndim), *factor.shape)
        axes = len(shape)
        while axes > 1 and (factor.shape[axes - 1] == 1 or self._is_vocabulary(shape, axes - 1)):
            axes -= 1
        factor = first_axes(factor, axes)
        if not factor.type.batch or factor.shape != shape[:axes]:
            factor = spread(None, shape[:axes]) & factor
        if mask is None:
            return factor
        return spread(mask, factor.shape) & spread(factor, mask.shape)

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
