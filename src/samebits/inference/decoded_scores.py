"""Scores items with the decoder, which pads none of them, to the bits that whole rows would get."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference.batching import SharedDecoder
from samebits.inference.hidden_keys import dropped_nodes, is_plain
from samebits.inference.ranks import RankState
from samebits.inference.spreading import Tasks
from samebits.runtime.decoding import cache_bytes, decoded_path
from samebits.runtime.likelihood import Term, given_targets, keeps_all, read_by
from samebits.runtime.log_probs import log_probs, softmax_leaves
from samebits.runtime.program import Forward
from samebits.system import shared

_GROUP_BYTES = 256 << 20  # of the caches of the items that are scored together
_GROUP_TOKENS = 8192
_TASK_TOKENS = 2048  # fewer, so that hosts end together


class Likelihood(msgspec.Struct, frozen=True):
    """The natural logarithm of the probability of `tokens` targets together.

    `greedy` says whether each of them is the likeliest token in its place, if that was asked for.
    """

    log_likelihood: float
    tokens: int
    greedy: bool | None = None


class Row(NamedTuple):
    tokens: Sequence[int]
    targets: Array  # for each token, whether it is scored

    @property
    def scored(self) -> range:
        """The positions from the first to the last whose logits are needed."""
        found = np.flatnonzero(self.targets[1:])
        return range(found[0], found[-1] + 1) if len(found) else range(0)

    def pieces(self, seq: int) -> Iterator["Row"]:
        """Rows of up to `seq` inputs, which have each of its targets once."""
        for start in range(0, max(len(self.tokens) - 1, 1), seq):
            part = slice(start, start + seq + 1)
            yield Row(self.tokens[part], self.targets[part])


def padded(rows: Sequence[Row], seq: int, documents: bool) -> dict[str, Array]:
    """The fields of training rows of `seq` inputs."""
    tokens, mask = np.zeros((len(rows), seq + 1), np.int32), np.zeros((len(rows), seq + 1), bool)
    for place, row in enumerate(rows):
        tokens[place, : len(row.tokens)] = row.tokens
        mask[place, : len(row.tokens)] = row.targets
    fields: dict[str, Array] = {
        "inputs": tokens[:, :-1],
        "targets": tokens[:, 1:],
        "mask": mask[:, 1:],
    }
    if documents:
        fields["documents"] = np.zeros((len(rows), seq), np.int32)
    return fields


def decodes_alike(graph: Graph, term: Term, rows: Sequence[Row]) -> bool:
    """Whether decoding gives these rows the `term`, whose logits are the graph's output.

    It runs all of the graph that decoding leaves out, which reads no weight. For each padded row,
    that must count the row's own targets, and hide none of its tokens from another. Other fields,
    such as a reward, describe only training rows, so no mask that is made of them counts.
    """
    try:
        source, *_, logits = decoded_path(graph)
    except Refused:
        return False
    (seq,), size = graph.fields["inputs"].shape, graph.leaf_rows
    usual = {k: ((seq,), x.dtype.name) for k, x in padded([], seq, documents=True).items()}
    others = {
        name: np.zeros((size, *field.shape), field.dtype)
        for name, field in graph.fields.items()
        if usual.get(name) != (field.shape, field.dtype)
    }
    masks = [
        mask
        for mask in term.masks or ()
        if not keeps_all(graph, mask) and not others.keys() & read_by(graph, mask.node, "input")
    ]
    hiding = dropped_nodes(graph)
    labels = graph.nodes[term.node].inputs[1]
    if others.keys() & read_by(graph, labels, "input"):
        labels = given_targets(graph, term.node)  # from before such a mask
    nodes = [source, labels, *(mask.node for mask in masks), *hiding]
    if any(others.keys() & read_by(graph, index, "input") for index in nodes):
        return False
    for index in nodes:
        kind = graph.types[index]
        if not kind.batch or kind.size != graph.batch * seq or read_by(graph, index, "parameter"):
            return False
    if graph.types[logits].size != graph.types[term.logits].size:
        return False
    forward = Forward(graph, nodes, size, Alone(), {})
    follows_mask = any("mask" in read_by(graph, mask.node, "input") for mask in masks)
    for row in (piece for whole in rows for piece in whole.pieces(seq)):
        batch = padded([row] * size, seq, documents=True) | others
        inputs, targets, *rest = (each.reshape(size, seq)[0] for each in forward.run(batch))
        counted, read = np.ones(seq, bool), row.scored.stop
        for mask in masks:
            counted &= (rest.pop(0) == 0) == mask.keeps_zeros
        if not follows_mask:  # Nothing tells it the targets, so it may count more.
            counted &= batch["mask"][0]
        if not (
            np.array_equal(inputs, batch["inputs"][0])
            and np.array_equal(counted, batch["mask"][0])
            and np.array_equal(targets[counted], batch["targets"][0, counted])
            and all(is_plain(values[:read]) for values in rest if read)
        ):
            return False
    return True


def score_rows(
    graph: Graph, by_replica: Sequence[dict[int, Row]], greedy: bool, rank: RankState
) -> dict[int, Likelihood]:
    """The likelihood of each of this replica's rows, by its number."""
    decoder, rows = rank.decoders.get(graph), by_replica[rank.replica]
    found: dict[int, Likelihood] = {}
    for numbers in _groups(graph, rows, _GROUP_TOKENS):
        scores = _score_together(decoder, graph, [rows[number] for number in numbers], greedy)
        found.update(zip(numbers, scores, strict=True))
        rank.tell(len(numbers))
    return found


def as_tasks(graph: Graph, rows: dict[int, Row], greedy: bool) -> Tasks:
    """The same work in groups of rows, which any host may take."""
    groups = list(_groups(graph, rows, _TASK_TOKENS))

    def work(rank: RankState, task: int) -> dict[int, Likelihood]:
        own = [rows[number] for number in groups[task]]
        scores = _score_together(rank.decoders.get(graph), graph, own, greedy)
        return dict(zip(groups[task], scores, strict=True))

    tokens = sum(len(row.tokens) for row in rows.values())
    flops = graph.flops * graph.batch * tokens // graph.types[decoded_path(graph)[0]].size
    return Tasks(work, [len(group) for group in groups], flops)


def require_room(graph: Graph, rows: Sequence[Row], replicas: int) -> None:
    longest = cache_bytes(graph, max(len(row.tokens) for row in rows))
    shared.require_memory(longest * min(replicas, len(rows)), "Scoring rows of this length")


def _groups(graph: Graph, rows: dict[int, Row], most_tokens: int) -> Iterator[list[int]]:
    states = cache_bytes(graph, 0)
    per_token = cache_bytes(graph, 1) - states
    group: list[int] = []
    tokens = 0
    for number, row in rows.items():
        tokens += len(row.tokens)
        nbytes = states * (len(group) + 1) + per_token * tokens
        if group and (tokens > most_tokens or nbytes > _GROUP_BYTES):
            yield group
            group, tokens = [], len(row.tokens)
        group.append(number)
    if group:
        yield group


def _score_together(
    shared: SharedDecoder, graph: Graph, rows: Sequence[Row], greedy: bool
) -> Iterator[Likelihood]:
    decoder, spans = shared.decoder, [row.scored for row in rows]
    targets = np.array(
        [row.tokens[at + 1] for row, span in zip(rows, spans, strict=True) for at in span], np.int32
    )
    values, hits = np.empty(len(targets), np.float32), np.empty(len(targets), bool)
    leaves, done = softmax_leaves(graph), 0
    caches = decoder.open([span.stop for span in spans])
    try:
        items = list(zip(caches, (row.tokens for row in rows), spans, strict=True))
        shared.prefixes.fill([(cache, tokens[: span.start]) for cache, tokens, span in items])
        work = [(cache, tokens[span.start : span.stop]) for cache, tokens, span in items]
        for logits in decoder.logits(work):
            own = slice(done, done + len(logits))
            if greedy:
                hits[own] = logits.argmax(1) == targets[own]
            values[own] = log_probs(logits, targets[own], leaves)
            done = own.stop
    finally:
        decoder.pool.close(caches)
    for row, span in zip(rows, spans, strict=True):
        counted = row.targets[span.start + 1 : span.stop + 1]
        # Each value keeps its position, which decides its place in the order of the sum.
        by_position, total = np.zeros(span.stop + 1, np.float32), np.empty(1, np.float32)
        by_position[span.start : span.stop] = np.where(counted, values[: len(span)], 0)
        kernels.row_sums(total, by_position)
        is_greedy = bool(hits[: len(span)][counted].all()) if greedy else None
        yield Likelihood(float(total[0]), int(counted.sum()), is_greedy)
        values, hits = values[len(span) :], hits[len(span) :]
