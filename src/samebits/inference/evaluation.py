"""A model's mean loss on a dataset: one tree over all its rows, so the same in every layout."""

import operator
import os
import tempfile
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from samebits import data as datasets
from samebits import nn
from samebits.arithmetic import elementary, tree
from samebits.arithmetic.tree import Span
from samebits.config import Precision
from samebits.data.documents import is_text
from samebits.data.formats import Paths, find
from samebits.data.prepare import prepare
from samebits.errors import Refused
from samebits.inference import ranks as local
from samebits.trained import Trained

SAMPLE_ROWS = 1024  # of the training data, when there is nothing else to evaluate on


class Score(msgspec.Struct, frozen=True):
    """`loss` is the mean over `tokens` targets. `data` says which rows they came from."""

    loss: float
    perplexity: float
    tokens: int
    rows: int
    step: int | None
    data: str


def evaluate(
    source: str | os.PathLike[str],
    data: datasets.Source | Paths | None = None,
    *,
    seq: int | None = None,
    dtype: str | None = None,
    mask: Paths | None = None,
    field: str | None = None,
    rows: int | None = None,
    step: int | None = None,
    tokenizer: str | os.PathLike[str] | None = None,
    precision: Precision | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> Score:
    """The loss of a run, or of a Hugging Face name or folder, on the first `rows` rows of `data`.

    `data` is a dataset, or names token or text files to cut into rows of `seq`. Without it, a run
    is evaluated on its held-out set, or else on a sample of its training data.
    """
    trained = Trained.open(source, step)
    with tempfile.TemporaryDirectory(prefix="samebits-") as scratch:
        if data is None:
            dataset, name = _own_data(trained, seq)
            rows = SAMPLE_ROWS if rows is None and name == "training data" else rows
        elif _names_files(data):
            paths = find(data)  # type: ignore[arg-type]
            name = ", ".join(path.name for path in paths[:3]) + ", ..." * (len(paths) > 3)
            if field or all(map(is_text, paths)):
                coder, out = trained.load_tokenizer(tokenizer), Path(scratch, "text.npy")
                count = prepare(paths, out, tokenizer=coder, field=field).tokens
                paths, seq = [out], seq or max(1, min(trained.seq, count - 1))
            options: dict[str, Any] = {"seq": seq or trained.seq, "dtype": dtype, "mask": mask}
            dataset = datasets.Tokens(paths, vocab=trained.vocab, **options)
        else:
            dataset, name = datasets.as_dataset(data), "the given data"  # type: ignore[arg-type]
        dataset.seal(trained.memo if data is None else None)
        graph = trained.graph_for(dataset.fields, precision)
        root = Span(0, min(len(dataset), len(dataset) if rows is None else rows) // graph.leaf_rows)
        if root.size < 1:
            raise Refused(f"There are too few rows to evaluate. It takes {graph.leaf_rows}.")
        shape = local.arrange(graph, ranks, tp, threads, root.size)
        total, count = _summed_loss(trained, graph, dataset, root, shape, on_progress)
    if not count:
        raise Refused(f"No target in {name} counts: every one is masked.")
    loss = float(total / np.float32(count))
    return Score(
        loss, float(elementary.exp(loss)), count, root.size * graph.leaf_rows, trained.step, name
    )


def _summed_loss(
    trained: Trained,
    graph: nn.Graph,
    dataset: datasets.Dataset,
    root: Span,
    shape: local.Ranks,
    on_progress: Callable[[int, int], None],
) -> tuple[np.float32, int]:
    most = local.micro_batch(graph, root.size, shape)
    done = 0

    def on_message(leaves: int) -> None:
        nonlocal done
        on_progress(done := done + leaves, root.size)

    spans = tree.split(root, most)
    work = partial(
        _work, graph, dataset, [spans[i :: shape.replicas] for i in range(shape.replicas)]
    )
    parts = local.run(graph, trained.weights, shape, work, on_message)
    losses = {span: loss for part in parts for span, (loss, _) in part.items()}
    count = sum(count for part in parts for _, count in part.values())
    return tree.fold(root, losses, operator.add), count


def _work(
    graph: nn.Graph, dataset: datasets.Dataset, shares: list[list[Span]], member: local.Member
) -> dict[Span, tuple[np.float32, int]]:
    @cache
    def program(rows: int) -> nn.Program:
        return nn.Program(graph, rows, member.group, member.weights, training=False)

    values = {}
    for span in shares[member.replica]:
        indices = np.arange(span.lo * graph.leaf_rows, span.hi * graph.leaf_rows)
        values[span] = program(len(indices)).run(dataset.read(indices), 0, 0)
        member.tell(span.size)
    return values


def _own_data(trained: Trained, seq: int | None) -> tuple[datasets.Dataset, str]:
    table = trained.sources.get("data")
    if table is None:
        raise Refused(f"{trained.name} names no data of its own. Give it some to evaluate on.")
    if seq is not None and not isinstance(table.get("held_out"), list):
        raise Refused("--seq needs files: the run's own rows have the length that it trained on.")
    table = table | {"seq": seq or table["seq"]}
    train, held_out = datasets.from_table(table, Path(), trained.vocab)
    return (train, "training data") if held_out is None else (held_out, "held-out data")


def _names_files(data: object) -> bool:
    items = data if isinstance(data, list | tuple) else [data]
    return all(isinstance(item, str | os.PathLike) for item in items)
