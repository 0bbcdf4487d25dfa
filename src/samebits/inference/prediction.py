"""What a trained model predicts for each row of a dataset."""

import math
from functools import partial

import numpy as np
from numpy.typing import NDArray

from samebits import data as datasets
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.inference.ranks import RankState, micro_batch
from samebits.inference.runner import Runner, StrPath, runner_for
from samebits.runtime.program import Predictor
from samebits.system import shared


def predict(
    source: StrPath | Runner,
    data: datasets.Source,
    *,
    step: int | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
) -> NDArray[np.float32]:
    """What enters the model's loss, for each row: a classifier's or a language model's logits.

    `source` is a run, or a Hugging Face name or folder. `data` needs no targets.
    """
    runner = runner_for(source, step=step, ranks=ranks, tp=tp, threads=threads)
    trained, dataset = runner.trained, datasets.as_dataset(data)
    graph = trained.graph
    if trained.table and (inputs := dataset.fields.get("inputs")) and len(inputs.shape) == 1:
        graph = runner.graph_for(datasets.token_fields(inputs.shape[0]))
    if graph.output is None:
        raise Refused(f"{trained.name} predicts nothing: no nn.output(x) leads to its loss.")
    for node in map(graph.nodes.__getitem__, needed_nodes(graph.nodes, [graph.output])):
        if node.op == "input" and dataset.fields.get(node.name) != graph.fields[node.name]:
            raise Refused(
                f"{trained.name} reads {node.name}, as {graph.fields[node.name]}, but the data has "
                f"{dict(dataset.fields)}."
            )
    row_bytes = 4 * graph.types[graph.output].size // graph.batch
    shared.require_memory(3 * row_bytes * len(dataset), "Predicting so many rows at once")
    dataset.seal()
    leaves = math.ceil(len(dataset) / graph.leaf_rows)
    layout = runner.arrange(graph, leaves)
    rows = graph.leaf_rows * micro_batch(graph, leaves, layout)
    by_replica = np.array_split(np.arange(0, len(dataset), rows), layout.replicas)
    work = partial(_work, graph, dataset, rows, [starts.tolist() for starts in by_replica])
    parts = runner.run(graph, layout, work)
    return np.concatenate([output for part in parts for output in part])


def _work(
    graph: Graph,
    dataset: datasets.Dataset,
    rows: int,
    by_replica: list[list[int]],
    rank: RankState,
) -> list[NDArray[np.float32]]:
    make = partial(Predictor, graph, rows, rank.group, rank.weights)
    predictor, outputs = rank.programs.get(("predict", id(graph), rows), make), []
    for first in by_replica[rank.replica]:
        # The last micro-batch is filled out with copies of the last row.
        indices = np.minimum(np.arange(first, first + rows), len(dataset) - 1)
        output = predictor.run(dataset.read(indices))
        if rank.group.index == 0:
            outputs.append(output[: (len(dataset) - first) * len(output) // rows].copy())
    return outputs
