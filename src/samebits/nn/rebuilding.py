"""Records a traced graph again, with more operations after some of its nodes."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from samebits.graph import ops
from samebits.graph.graph import Graph, learning_nodes, parameter_type, stored_parameters
from samebits.graph.nodes import Node, ParameterInfo
from samebits.nn.tape import Tape
from samebits.nn.tensor import Tensor, where

# Gets a node's place in the old graph, the node on the new tape, and its result.
Extension = Callable[[int, Node, Tensor], Tensor]
_BOUNDED = ("activation", "norm", "softmax", "attention", "cross_entropy")


def rebuilt(graph: Graph, parameters: Iterable[ParameterInfo], extended: Extension) -> Graph:
    """`graph` with these `parameters`, in which each node's readers get its `extended` result."""
    tape = Tape({})
    tape.constants = {constant: index for index, constant in enumerate(graph.constants)}
    tape.parameters = {info.name: info for info in parameters}
    moved: list[int] = []
    with tape.recording():
        for index, (node, kind) in enumerate(zip(graph.nodes, graph.types, strict=True)):
            node = replace(node, inputs=tuple(moved[i] for i in node.inputs))
            sources = [tape.types[i] for i in node.inputs]
            if node.op == "gather" and sources[0].split is None:  # An extension has gathered it.
                moved.append(node.inputs[0])
                continue
            if node.op == "parameter":
                kind = parameter_type(tape.parameters[node.name])
            elif node.op in ops.OPS:
                kind = ops.infer(node, sources)
            tape.layer = node.layer
            moved.append(extended(index, node, Tensor(tape, tape.append(node, kind))).node(tape))
    loss, declared = moved[graph.loss], tape.parameters.values()
    return replace(
        graph,
        parameters=stored_parameters(
            declared, tape.nodes, tape.types, loss, graph.grain, graph.precision
        ),
        constants=tuple(tape.constants),
        nodes=tuple(tape.nodes),
        loss=loss,
        mask=moved[graph.mask],
        output=None if graph.output is None else moved[graph.output],
        metrics=tuple(replace(each, node=moved[each.node]) for each in graph.metrics),
    )


def with_selecting_relus(graph: Graph) -> Graph:
    """Where a `relu` is off, its kernel multiplies the gradient by 0, and PyTorch selects 0.

    That differs for an infinite gradient, so each `relu` that may get one is made to select.
    """
    steep: set[int] = set()  # the nodes whose gradient may be infinite
    relus = set()
    for index in learning_nodes(graph.nodes, graph.types, graph.loss):
        node = graph.nodes[index]
        if node.op == "power" or (node.op == "function" and node.name in ("sqrt", "log")):
            steep.add(node.inputs[0])
        elif node.op == "divide":
            steep.add(node.inputs[1])
        if index not in steep or node.op not in ops.OPS:
            continue
        if (node.op, node.name) == ("activation", "relu"):
            relus.add(index)
        elif node.op not in _BOUNDED and ops.OPS[node.op].weight is None:
            steep.update(node.inputs)

    def selecting(index: int, node: Node, result: Tensor) -> Tensor:
        return where(result == 0, 0.0, result) if index in relus else result

    return rebuilt(graph, graph.parameters, selecting) if relus else graph
