"""Compares the numbers in a trained graph, such as each norm's epsilon, with the stock class's.

That shows an edit which hardly moves the outputs of a few rows. If the graphs have different kinds
of operations, one may only be written in another way, and the rows alone decide.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from samebits import nn
from samebits.config import Train
from samebits.graph.graph import Graph
from samebits.graph.nodes import DTYPES, Field, Node
from samebits.graph.ops.attention import optional_inputs
from samebits.interop.pytorch.model import Imported

Numbers = tuple[float, ...]
Settings = dict[str, list[Numbers]]  # by what a message calls them, with an entry for each use

_FACTOR, _GELU = "a factor", "a GELU's cubic term"
_KINDS = ("softmax", "matmul", "sum", "max", "function", "activation", "top", "delta_rule")
_ROUNDING, _SHORT_ROUNDING = 3e-5, 2.0**-8


def settings_of(graph: Graph, outputs: Sequence[int], weights: Container[str]) -> Settings:
    """The numbers between the `weights` and the `outputs`. Adapters' branches are left out."""
    learned, adapters = set[int](), set[int]()
    for at, node in enumerate(graph.value_nodes):
        if node.op == "parameter":
            (learned if node.name in weights else adapters).add(at)
        elif node.op != "add" and not adapters.isdisjoint(node.inputs):
            adapters.add(at)
        elif not learned.isdisjoint(node.inputs) and graph.types[at].dtype == "float32":
            learned.add(at)
    found: Settings = defaultdict(list)
    needed = set(outputs)
    for at in sorted(learned, reverse=True):
        if at in needed:
            needed.update((node := graph.value_nodes[at]).inputs)
            for name, numbers in _settings(graph, node):
                found[name].append(numbers)
    return dict(found)


def _settings(graph: Graph, node: Node) -> Iterator[tuple[str, Numbers]]:
    def constant(at: int | None) -> Any:
        is_one = at is not None and graph.nodes[at].op == "constant"
        return graph.constants[graph.nodes[at or 0].ints[0]].array() if is_one else np.zeros(0)

    if node.op == "norm":
        yield "a norm's epsilon", node.floats
    elif node.op == "attention":
        yield _FACTOR, node.floats[:1]
        rotary, _, _ = optional_inputs([graph.types[at] for at in node.inputs], node.inputs)
        if rotary is not None:
            yield "a rotary frequency", tuple(constant(rotary).tolist())
    elif node.op == "activation" and node.name in ("gelu", "gelu_tanh"):
        yield _GELU, (0.044715 * (node.name == "gelu_tanh"),)
    elif node.op in _KINDS:
        yield node.name or node.op, ()
    for place, values in enumerate(map(constant, node.inputs)):
        if values.size != 1 or not math.isfinite(number := abs(values.item())) or not number:
            continue
        if node.op in ("multiply", "divide"):
            yield _FACTOR, (1 / number if node.op == "divide" and place else number,)
        elif node.op in ("add", "subtract", "power"):
            yield "an exponent" if node.op == "power" else "an added number", (number,)


def stock_settings(torch: Any, model: Any, arguments: Mapping[str, Any]) -> Settings:
    """Imports a model of transformers, for rows like those of its `arguments`."""

    def forward(**batch: Any) -> Any:
        output = model(**batch, return_dict=True)
        tensors = {name: x for name, x in output.items() if torch.is_tensor(x) and x.ndim}
        logits = [x for name, x in tensors.items() if name.endswith("logits")]
        return torch.mean(sum(x.flatten(1)[:, 0] for x in logits or tensors.values()))

    wrapper = torch.nn.ModuleList([model])
    wrapper.forward = forward
    fields = {name: Field(x.shape[1:], DTYPES[x.dtype.kind]) for name, x in arguments.items()}
    train = Train(1, 2)
    graph = nn.trace(Imported(wrapper, {}, {}).for_a_job(fields, train, None, False), fields, train)
    return settings_of(graph, [graph.loss], {info.name for info in graph.parameters})


def changed_setting(ours: Settings, stock: Settings) -> str | None:
    """Describes a number that only our graph has, if no other difference can make up for it."""
    if ours.keys() - {_FACTOR} != stock.keys() - {_FACTOR}:
        return None
    for name, own in ours.items():
        theirs = stock.get(name, []) + [(1.0,)] * (name == _FACTOR)
        extra = [x for x in dict.fromkeys(own) if not any(_is_rounded(x, y) for y in theirs)]
        if name == _FACTOR and (len(extra) > 1 or _have_one_product(own, theirs)):
            continue
        if extra:
            return f"{name} of {extra[0][-1]:.6g}"
    return None


def _is_rounded(own: Numbers, stock: Numbers) -> bool:
    """Whether they are the same but for rounding, as in a module that was cast to 16 bits."""
    if len(own) != len(stock):
        return False
    digits = np.frexp(own)[0] * 2**11
    if not np.allclose(digits, digits.round(), 3e-6, 0):  # An import may change the last bits.
        return np.allclose(own, stock, _ROUNDING, 0)
    return np.allclose(own, stock, _SHORT_ROUNDING, 2.0**-25 * (len(own) > 1))


def _have_one_product(own: Sequence[Numbers], stock: Sequence[Numbers]) -> bool:
    return bool(abs(np.log(own).sum() - np.log(stock).sum()) < _ROUNDING)
