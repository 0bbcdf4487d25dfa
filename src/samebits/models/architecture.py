"""Recognizes a Llama or a GPT-2 inside a user's model, and in its graph."""

from collections.abc import Hashable, Iterator

import msgspec

from samebits import nn
from samebits.config import Table
from samebits.graph.graph import Graph
from samebits.models.gpt2 import GPT2
from samebits.models.llama import Llama

MOVES = ("gather", "split", "reshape", "slice", "transpose", "dropout")


def built_in_parts(model: nn.Module) -> Iterator[tuple[str, Llama | GPT2]]:
    """Each Llama or GPT-2 in a model, unchanged, and the prefix of its parameters' names."""
    parts = [("", model), *((f"{name}.", part) for name, part in model.named_parts())]
    for prefix, part in parts:
        if isinstance(part, Llama | GPT2) and "config" in vars(part):
            yield prefix, Llama(part.config) if isinstance(part, Llama) else GPT2(part.config)


def built_in_part(model: nn.Module) -> tuple[str, Llama | GPT2] | None:
    """The model's first Llama or GPT-2, whose tensors may have transformers' names."""
    return next(built_in_parts(model), None)


def table_of(model: Llama | GPT2) -> Table:
    kind = "llama" if isinstance(model, Llama) else "gpt2"
    return {"kind": kind, **msgspec.to_builtins(model.config)}


def has_logits_of(graph: Graph, prefix: str, plain: Graph) -> bool:
    """Whether `graph` computes the output of `plain`, and predicts nothing else in its place.

    Its parameters' names have a `prefix`. Dropout doesn't count, since only training has it.
    """
    return is_logits_of(graph, prefix, plain, graph.output, None)


def is_logits_of(
    graph: Graph, prefix: str, plain: Graph, index: int | None, tokens: int | None
) -> bool:
    """Whether node `index` of `graph`, or else any node, is the output of `plain`, perhaps cut.

    `plain` takes node `tokens` as its inputs, or else the field of that name.
    """
    if plain.output is None:
        return False
    known: dict[Hashable, int] = {}
    ours = _meanings(graph, prefix, known, None)
    logits = _meanings(plain, "", known, None if tokens is None else ours[tokens])[plain.output]
    if index is None:
        return logits in ours
    while ours[index] != logits and graph.nodes[index].op in MOVES:
        index = graph.nodes[index].inputs[0]
    return ours[index] == logits


def _meanings(
    graph: Graph, prefix: str, known: dict[Hashable, int], tokens: int | None
) -> list[int]:
    """A number for each node, which is the same for nodes that compute the same."""
    numbers: list[int] = []
    for node, kind in zip(graph.nodes, graph.types, strict=True):
        inputs = tuple(numbers[i] for i in node.inputs)
        key: Hashable = node.op, inputs, node.ints, node.floats, node.name
        if node.op == "parameter":
            key = node.name.removeprefix(prefix), node.name.startswith(prefix), kind.shape
        elif node.op == "constant":
            key = graph.constants[node.ints[0]]
        elif node.op == "attention":  # Its name and its second number are its dropout's.
            key = node.op, inputs, node.ints, node.floats[0]
        if node.op == "dropout":
            numbers.append(inputs[0])
        elif tokens is not None and (node.op, node.name) == ("input", "inputs"):
            numbers.append(tokens)
        else:
            numbers.append(known.setdefault(key, len(known)))
    return numbers
