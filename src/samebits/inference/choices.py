"""Which output of a model, or which term of its loss, an inference uses.

Where several could be meant, the user names one by its number in a list. The list follows from
the stored graph alone, in the order in which `forward` computed them, so every run has it.
"""

import dataclasses
from numbers import Integral

from msgspec.structs import replace

from samebits.errors import Refused
from samebits.graph.expressions import before_layout, expression
from samebits.graph.graph import Graph, learning_nodes, needed_nodes
from samebits.models.trained.model import Trained
from samebits.nn.tape import MARKED, SEVERAL
from samebits.runtime.decoding import logits_node
from samebits.runtime.likelihood import Term, given_targets, has_frozen_output, terms
from samebits.runtime.targets import before_broadcast


class Unnamed(Refused):
    """The user has to name one of the `candidates`."""

    candidates: tuple[str, ...] = ()


def _unnamed(problem: str, kind: str, candidates: list[str]) -> Unnamed:
    lines = [f"  {number}: {each}" for number, each in enumerate(candidates, 1)]
    advice = f"Name one of these with {kind}=N in Python, or --{kind} N in a command:"
    refusal = Unnamed("\n".join([f"{problem} {advice}", *lines]))
    refusal.candidates = tuple(candidates)
    return refusal


def with_output(trained: Trained, output: int) -> Trained:
    """The model with another node as its output."""
    if output == trained.graph.output:
        return trained
    return dataclasses.replace(trained, graph=replace(trained.graph, output=output))


def chosen_output(trained: Trained, graph: Graph, number: int | None) -> int:
    """The node that `predict` returns and `generate` samples from."""
    candidates = _outputs(graph)
    if number is None and graph.output is not None and _is_settled(trained, graph, candidates):
        return graph.output
    if not candidates:
        raise Refused(f"{trained.name} predicts nothing: no nn.output(x) leads to its loss.")
    if _is_among(number, len(candidates)):
        return candidates[int(number or 0) - 1]
    if number is not None:
        problem = f"{trained.name} has no output {number!r}."
    elif graph.output is None:
        problem = f"{trained.name} has no output on record: no nn.output(x) leads to its loss."
    elif has_frozen_output(graph):
        problem = f"The output on record comes from layers that {trained.name} never trained."
    elif len(candidates) == 1:
        problem = f"The loss of {trained.name} uses its output in several ways, and may change it."
    else:
        problem = f"{trained.name} has several outputs that could be meant."
    raise _unnamed(problem, "output", [_output_text(graph, each) for each in candidates])


def require_no_temperature(trained: Trained) -> None:
    """Refuses unmarked logits that a loss has scaled outside the language model that gave them.

    The factor may be a part of the model, or the temperature at which a policy samples.
    """
    graph, sources = trained.graph, trained.sources
    if graph.output is None or sources.output == MARKED:
        return
    node = graph.nodes[before_layout(graph.nodes, logits_node(graph))]
    numbers = [at for at in node.inputs if graph.nodes[at].op == "constant"]
    if node.op not in ("multiply", "divide") or [graph.types[at].size for at in numbers] != [1]:
        return
    if (graph.constants[graph.nodes[numbers[0]].ints[0]].array() == 1).all():
        return
    inner = [model["prefix"] for model in (sources.transformers_models or ())]
    is_outside = inner and not f"{node.layer}.".startswith(tuple(inner))
    if is_outside or sources.architecture:
        problem = (
            f"The loss of {trained.name} scales the logits, as by a temperature, and no "
            "nn.output(x) says whether to sample before or after that."
        )
        raise _unnamed(problem, "output", [_output_text(graph, each) for each in _outputs(graph)])


def chosen_term(trained: Trained, graph: Graph, number: int | None) -> Term | None:
    """The cross-entropy that gives a likelihood. None if the loss has none."""
    candidates = terms(graph)
    if _is_among(number, len(candidates)):
        return candidates[int(number or 0) - 1]
    if not candidates and number is None:
        return None
    if not candidates:
        raise Refused(f"{trained.name} has no term {number!r}: it trains on no cross-entropy.")
    if number is not None:
        problem = f"{trained.name} has no term {number!r}."
    elif len(candidates) > 1:
        problem = f"The loss of {trained.name} has several terms that could be meant."
    elif graph.output not in needed_nodes(graph.nodes, [candidates[0].node]):
        problem = f"The cross-entropy of {trained.name} is not that of its output."
    else:
        return candidates[0]
    raise _unnamed(problem, "term", [_term_text(graph, each) for each in candidates])


def _is_among(number: object, count: int) -> bool:
    return isinstance(number, Integral) and 1 <= int(number) <= count


def _is_settled(trained: Trained, graph: Graph, candidates: list[int]) -> bool:
    """Whether the graph's own output was marked, or is the only one that could be meant.

    A last layer's result is no rival of an output that is made from it, as by a sigmoid.
    """
    if graph.output is None or has_frozen_output(graph):
        return False
    recorded = trained.sources.output
    if recorded == MARKED or (_logits(graph) and candidates == [graph.output]):
        return True
    if recorded == SEVERAL or not (recorded or _has_one_use(graph, graph.output, candidates)):
        return False
    behind = needed_nodes(graph.nodes, [graph.output])
    own = before_layout(graph.nodes, graph.output)
    has_other_logits = any(before_layout(graph.nodes, each) != own for each in _logits(graph))
    return not has_other_logits and set(candidates) <= set(behind)


def _has_one_use(graph: Graph, output: int, candidates: list[int]) -> bool:
    """Whether the candidates reach the loss only through one operation on `output`.

    A run from before 0.5.0 has no record of its loss functions, so any other use may be a rival's.
    """
    nodes = graph.nodes
    own, behind = before_layout(nodes, output), set(needed_nodes(nodes, [output]))
    leading = {before_layout(nodes, each) for each in candidates}
    uses = set()
    for index in sorted(learning_nodes(nodes, graph.types, graph.loss)):
        if leading.intersection(nodes[index].inputs):
            if index in behind or before_layout(nodes, index) == own:
                leading.add(index)
            else:
                uses.add(index)
    return len(uses) <= 1


def _outputs(graph: Graph) -> list[int]:
    """The graph's own output, its cross-entropies' logits and its last layers, if they train."""
    own = [] if graph.output is None or has_frozen_output(graph) else [graph.output]
    learning = learning_nodes(graph.nodes, graph.types, graph.loss)
    layers = [_layers_result(graph, i) for i in learning if i in graph.last_linear_layers]
    found: dict[int, int] = {}
    for index in (*own, *_logits(graph), *layers):
        if graph.types[index].batch:
            found.setdefault(before_layout(graph.nodes, index), index)
    return [found[source] for source in sorted(found)]


def _logits(graph: Graph) -> list[int]:
    learning = learning_nodes(graph.nodes, graph.types, graph.loss)
    entropies = (graph.nodes[i] for i in reversed(learning) if graph.nodes[i].op == "cross_entropy")
    return [each.inputs[0] for each in entropies]


def _layers_result(graph: Graph, index: int) -> int:
    """A linear layer's product, with what the same layer adds to it: an adapter's, or a bias."""
    readers = [i for i, node in enumerate(graph.nodes) if index in node.inputs]
    reader = graph.nodes[readers[0]]
    goes_on = reader.op in ("add", "gather") and reader.layer == graph.nodes[index].layer
    return _layers_result(graph, readers[0]) if goes_on and len(readers) == 1 else index


def _output_text(graph: Graph, index: int) -> str:
    return f"{expression(graph, index)}, of shape {graph.types[index].shape} for a batch"


def _term_text(graph: Graph, term: Term) -> str:
    targets = expression(graph, given_targets(graph, term.node))
    text = f"the cross-entropy of {expression(graph, term.logits)} against {targets}"
    conditions: dict[str, None] = {}
    for mask in term.masks or ():
        node = before_broadcast(graph, mask.node)
        if graph.types[node].size > 1:
            test = " == 0" if mask.keeps_zeros else " != 0" * (graph.types[node].dtype != "bool")
            conditions[expression(graph, node) + test] = None
    return f"{text}, where {' and '.join(conditions)}" if conditions else text
