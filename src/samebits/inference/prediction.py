"""What a trained model predicts for each row of a dataset."""

import math
from collections.abc import Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samebits import data as datasets
from samebits.arithmetic.tree import Span
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.graph.nodes import Field, Node
from samebits.inference.choices import chosen_output, require_no_temperature, with_output
from samebits.inference.masks import Unread, require_plain, unread_fields
from samebits.inference.ranks import RankState
from samebits.inference.runner import Runner, StrPath, runner_for
from samebits.models.trained.model import Trained
from samebits.system import shared


def predict(
    source: StrPath | Runner,
    data: datasets.Source,
    *,
    output: int | None = None,
    step: int | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
) -> NDArray[np.float32]:
    """What enters the model's loss, for each row: a classifier's or a language model's logits.

    `source` is a run, or a Hugging Face name or folder. `data` needs no targets. `output` names
    one of several outputs, by its number in the list that a refusal gives.
    """
    runner = runner_for(source, step=step, ranks=ranks, tp=tp, threads=threads)
    trained, dataset = runner.trained, runner.as_read(datasets.as_dataset(data))
    graph = runner.graph_for(_as_in_training(trained, runner.fields_of(dataset)))
    if output is None and trained.sources.output is None:  # Its release recorded no choice.
        require_no_temperature(trained)
    node = chosen_output(trained, graph, output)
    if graph is trained.graph:  # A built-in or published model's other graphs have one output.
        trained = with_output(trained, node)
    for name in _fields_behind(graph, node):
        if dataset.fields.get(name) != graph.fields[name]:
            raise Refused(
                f"{trained.name} reads {name}, as {graph.fields[name]}, but the data has "
                f"{dict(dataset.fields)}."
            )
    row_bytes = 4 * graph.types[node].size // graph.batch
    shared.require_memory(3 * row_bytes * len(dataset), "Predicting so many rows at once")
    dataset.seal()
    work = partial(_outputs, graph, node, dataset, unread_fields(trained, dataset))
    outputs = np.concatenate(runner.over_rows(graph, len(dataset), work))
    if trained.captured_for:  # A capture loses the axis of rows of one token.
        return outputs.reshape(len(dataset), -1, outputs.shape[-1])
    return outputs


def _fields_behind(graph: Graph, output: int) -> list[str]:
    """Those whose values count. `expand_as` takes only a shape, by a choice between equals."""

    def is_no_choice(node: Node) -> bool:
        branches = [graph.nodes[i] for i in node.inputs[1:]]
        if node.op != "where" or any(x.op != "constant" for x in branches):
            return False
        first, second = (graph.constants[x.ints[0]] for x in branches)
        return first == second

    nodes = [replace(node, inputs=()) if is_no_choice(node) else node for node in graph.value_nodes]
    return [nodes[i].name for i in needed_nodes(nodes, [output]) if nodes[i].op == "input"]


def _as_in_training(trained: Trained, fields: Mapping[str, Field]) -> Mapping[str, Field]:
    """The fields that the data would have with its targets."""
    documents = {name: fields[name] for name in fields.keys() & {"documents"}}
    can_change = trained.table or trained.captured_for
    if can_change and (inputs := fields.get("inputs")) and len(inputs.shape) == 1:
        return {**datasets.token_fields(inputs.shape[0]), **documents}
    return documents | trained.graph.fields


def _outputs(
    graph: Graph,
    node: int,
    dataset: datasets.Dataset,
    unread: Unread,
    rank: RankState,
    rows: Span,
) -> NDArray[np.float32]:
    require_plain(graph, unread, dataset, np.arange(*rows), rank, scored=False)
    # A program takes whole leaves. Copies of the last row fill them out.
    size = math.ceil(rows.size / graph.leaf_rows) * graph.leaf_rows
    batch = dataset.read(np.arange(rows.lo, rows.lo + size).clip(max=rows.hi - 1))
    for name, field in graph.fields.items():
        if dataset.fields.get(name) != field:  # At most its shape is needed.
            batch[name] = np.zeros((size, *field.shape), field.dtype)
    (output,) = rank.forward(graph, node, size).run(batch)
    if rank.group.index:  # The group's first rank has the same.
        return np.empty(0, np.float32)
    return output[: rows.size * len(output) // size].copy()
