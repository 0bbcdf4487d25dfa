"""Low-rank adapters (LoRA), added to a traced graph, so that they work for any model."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from itertools import count

from msgspec.structs import replace

from samebits import nn
from samebits.config import Count, Decay, Positive, Section
from samebits.errors import Refused
from samebits.graph.graph import LINEAR, PRODUCTS, Graph, needed_nodes, parameter_type
from samebits.graph.nodes import Init, Node, ParameterInfo
from samebits.graph.ops.experts import Settings as ExpertSettings
from samebits.nn.rebuilding import rebuilt
from samebits.nn.tape import Tape, current
from samebits.nn.tensor import record

_ZERO = Init("constant", 0.0)
_LAYERS = (*LINEAR, "expert_linear")


class LoRA(Section, frozen=True):
    """Freezes a model, and adds `alpha / rank * B(A(dropout(x)))` to the result of some layers.

    `layers` and `train` are patterns for the end of a layer's name. By default, every linear
    layer and expert is adapted, but no output layer or router. Those in `train` train in full.
    """

    rank: Count = 8
    alpha: Positive = 16.0
    dropout: Decay = 0.0
    layers: tuple[str, ...] = ()
    train: tuple[str, ...] = ()


def layer_of(parameter: str) -> str:
    return parameter.removesuffix(".weight").removesuffix(".bias")


def factors(weight: str) -> tuple[str, str]:
    """The names of the A and the B that adapt a weight."""
    return f"{layer_of(weight)}.lora_A.weight", f"{layer_of(weight)}.lora_B.weight"


def adapted(graph: Graph) -> list[str]:
    """The weights that `with_adapters` gave an adapter. A model's own may have such names too."""
    starts = {info.name: info.init for info in graph.parameters}
    reads = {(node.name, node.layer) for node in graph.nodes if node.op == "parameter"}
    found = []
    for node in (node for node in graph.nodes if node.op in _LAYERS):
        down, up = factors(weight := graph.nodes[node.inputs[1]].name)
        within = {(down, node.layer), (up, node.layer)} <= reads
        if within and starts[down].kind == "uniform" and starts[up] == _ZERO:
            found.append(weight)
    return list(dict.fromkeys(found))


def networks(graph: Graph) -> Iterator[set[str]]:
    """The parameters behind each output layer."""
    for index in graph.last_linear_layers:
        yield _parameters_behind(graph, index)


def _teachers(graph: Graph) -> set[str]:
    """The parameters of each network that is wholly frozen, beside another whose output trains."""
    infos = {info.name: info for info in graph.parameters}
    students: set[str] = set()
    frozen = []
    for network in networks(graph):
        if any(infos[name].trainable for name in network):
            students |= network
        else:
            frozen.append(network)
    teachers = [network for network in frozen if students and students.isdisjoint(network)]
    return set[str]().union(*teachers)


def unclear_teacher(plain: Graph, adapted_graph: Graph) -> str | None:
    """A message if LoRA would adapt a frozen network that may be meant as a teacher."""
    trained = {info.name for info in adapted_graph.parameters if info.trainable}
    weights = {name for name in adapted(adapted_graph) if factors(name)[0] in trained}
    frozen = weights & _teachers(plain)
    if not frozen or frozen == weights:
        return None
    return (
        f"{layer_of(min(frozen))} is in a frozen network beside one that trains, and LoRA would "
        "adapt both. If it is a teacher, detach its output. If it is to adapt, don't freeze it."
    )


def chosen(
    graph: Graph, lora: LoRA, other_names: Mapping[str, str], new: Collection[str]
) -> tuple[list[str], list[str]]:
    """The weights to adapt, and the parameters to train in full, which the `new` are among."""
    linear, every = _linear_weights(graph), [info.name for info in graph.parameters]
    full = _matching(graph, "train", lora.train, every, other_names)
    full += [name for name in every if name in new]
    # A metric that reads a weight gets the frozen one, and must not change what trains.
    nodes = [graph.nodes[index] for index in needed_nodes(graph.nodes, [graph.loss, graph.mask])]
    readers: dict[str, set[str]] = defaultdict(set)  # the operations that read each parameter
    for node in nodes:
        for source in node.inputs:
            readers[graph.types[source].parameter].add(node.op)
    tied = {name for name in linear if readers[name].difference(_LAYERS)}
    if lora.layers:
        weights = _matching(graph, "layers", lora.layers, linear, other_names)
    else:
        hidden = _linear_weights(graph, without=graph.output_layers | graph.routers)
        weights = [name for name in hidden if name not in {*tied, *full}]
    for name in weights:
        if name in tied or name in full:
            why = "more than linear layers read it" if name in tied else "it is trained in full"
            raise Refused(f"lora.layers has {layer_of(name)}, but {why}. Leave it out.")
        if len(readers[name]) > 1:
            raise Refused(
                f"{name} is the weight of both a ColumnLinear and a RowLinear, so no adapter fits "
                "both. Name the other layers in lora.layers."
            )
        if factors(name)[0] in every:
            raise Refused(f"{layer_of(name)} has an adapter already.")
    if not weights:
        raise Refused("The model has no hidden linear layer to adapt. Name some in lora.layers.")
    return weights, [*full, *_biases_of_routers(graph, {*weights, *full})]


def with_adapters(
    graph: Graph, lora: LoRA, weights: Collection[str], full: Collection[str] = ()
) -> Graph:
    """`graph` with an adapter on each of `weights`. Of its own parameters, only `full` train."""
    streams = (f"lora.{number}" for number in count())  # not by node, which a metric would shift

    def with_adapter(index: int, node: Node, result: nn.Tensor) -> nn.Tensor:
        on = current()
        if node.op in _LAYERS and on.types[node.inputs[1]].parameter in weights:
            return result + _adapter(on, node, lora, next(streams))
        return result

    parameters = [replace(info, trainable=info.name in full) for info in graph.parameters]
    return rebuilt(graph, parameters, with_adapter)


def _adapter(tape: Tape, layer: Node, lora: LoRA, stream: str) -> nn.Tensor:
    """The factor on the layer's split side is split like the layer, and the other is whole."""
    weight, by_rows = (
        tape.parameters[tape.types[layer.inputs[1]].parameter],
        layer.op == "row_linear",
    )
    inputs, outputs = weight.real_shape if by_rows else weight.real_shape[::-1]

    def factor(
        name: str, shape: tuple[int, int], split: bool, bound: float, padded: bool = False
    ) -> nn.Tensor:
        init = nn.uniform(bound) if bound else _ZERO
        info = ParameterInfo(name, shape, shape[0], split, False, True, init, padded)
        tape.parameters[name] = info
        node = Node("parameter", name=name, layer=tape.layer)
        return nn.Tensor(tape, tape.append(node, parameter_type(info)))

    x, (down, up) = nn.Tensor(tape, layer.inputs[0]), factors(weight.name)
    if lora.dropout:
        x = record("dropout", x, floats=(lora.dropout,), name=stream)
    if layer.op == "expert_linear":  # Each expert has its own pair, and both are split.
        experts, chosen = ExpertSettings(*layer.ints).experts, nn.Tensor(tape, layer.inputs[2])
        a = factor(down, (experts * lora.rank, inputs), True, 1 / math.sqrt(inputs))
        x = nn.expert_linear(x, a, chosen, experts) * (lora.alpha / lora.rank)
        b = factor(up, (outputs, lora.rank), True, 0.0)
        return record("expert_linear", x, b, chosen, ints=layer.ints)
    shape = (inputs, lora.rank) if by_rows else (lora.rank, inputs)
    x = record(layer.op, x, factor(down, shape, by_rows, 1 / math.sqrt(inputs)))
    x = x * (lora.alpha / lora.rank)
    split = weight.split and not by_rows
    return record("linear", x, factor(up, (outputs, lora.rank), split, 0.0, weight.padded))


def _linear_weights(graph: Graph, without: Collection[int] = ()) -> list[str]:
    layers = (x for i, x in enumerate(graph.nodes) if x.op in _LAYERS and i not in without)
    return list(dict.fromkeys(graph.nodes[node.inputs[1]].name for node in layers))


def _biases_of_routers(graph: Graph, trained: Collection[str]) -> Iterator[str]:
    """The biases that `bias_rate` is to move, since their routers' weights are `trained`."""
    for node in graph.nodes:
        if node.op == "add_gradient" and node.floats:
            behind = reversed(needed_nodes(graph.nodes, [node.inputs[2]]))
            router = next(graph.nodes[i] for i in behind if graph.nodes[i].op in PRODUCTS)
            if not _parameters_behind(graph, router.inputs[1]).isdisjoint(trained):
                yield from _parameters_behind(graph, graph.nodes[node.inputs[1]].inputs[1])


def _parameters_behind(graph: Graph, index: int) -> set[str]:
    return {graph.types[i].parameter for i in needed_nodes(graph.nodes, [index])} - {""}


def _spellings(graph: Graph, parameter: str, name: str, with_holders: bool) -> list[str]:
    """What a pattern may call a parameter that has this `name` in samebits or in its source."""
    found = [name, layer_of(name)]
    if parameter in graph.expert_weights:  # Published files have these two apart.
        found += [name.replace("gate_up", part) for part in ("gate", "up")]
    if with_holders:
        found += [name[:at] for at, letter in enumerate(name) if letter == "."]
    return found


def _matching(
    graph: Graph,
    key: str,
    patterns: Sequence[str],
    names: Sequence[str],
    other_names: Mapping[str, str],
) -> list[str]:
    """The `names` that the patterns mean, in our naming or in the source's.

    A pattern that means something else in each is read in the one that has all the patterns. So
    `gate` is an MLP's layer beside `up`, and a router beside `q_proj`.
    """

    def by_pattern(renamed: Mapping[str, str]) -> list[set[str]]:
        spelled = {x: _spellings(graph, x, renamed.get(x, x), key == "train") for x in names}
        return [
            {x for x in names if any(fnmatchcase(f".{way}", f"*.{pattern}") for way in spelled[x])}
            for pattern in patterns
        ]

    ours, theirs = by_pattern({}), by_pattern(other_names)
    either = [x | y for x, y in zip(ours, theirs, strict=True)]
    if not all(either):
        ends = dict.fromkeys(layer_of(other_names.get(n, n)).split(".")[-1] for n in names)
        raise Refused(
            f"lora.{key}: {patterns[either.index(set())]!r} matches no layer. "
            f"Their names end in {', '.join(list(ends)[:12])}."
        )
    namings = (theirs, ours) if key == "train" else (ours, theirs)
    found: set[str] = set()
    for at, preferred in enumerate(next(filter(all, namings), namings[0])):
        is_ambiguous = either[at] not in (ours[at], theirs[at])
        found |= preferred if is_ambiguous else either[at]
    return [name for name in names if name in found]
