"""The log-likelihood of each text, answer or row. Only one micro-batch's logits exist at a time."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import compress
from typing import Any, NamedTuple

import msgspec
import numpy as np

from samebits import data as datasets
from samebits.arithmetic.floats import Array
from samebits.config import PrecisionName
from samebits.data.chat import ChatTemplate
from samebits.data.encoding import answers, in_turns
from samebits.data.messages import Chat
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference import prompts
from samebits.inference.choices import chosen_term, with_output
from samebits.inference.masks import Unread, require_plain, require_within_mask, unread_fields
from samebits.inference.ranks import Arrangement, RankState, micro_batch
from samebits.inference.runner import Runner, StrPath, counting, runner_for
from samebits.runtime.decoding import position_limit
from samebits.runtime.likelihood import Term, read_by
from samebits.system import shared
from samebits.trained_model.model import Trained

_LEAST_PADDED = 16


class Likelihood(msgspec.Struct, frozen=True):
    """The natural logarithm of the probability of `tokens` targets together.

    `greedy` says whether each of them is the likeliest token in its place, if that was asked for.
    """

    log_likelihood: float
    tokens: int
    greedy: bool | None = None


class _Row(NamedTuple):
    tokens: Sequence[int]
    targets: Array  # for each token, whether it is scored


class _Batch(NamedTuple):
    """`indices` are rows of `data`, and `numbers` their places in the result."""

    graph: Graph
    term: Term
    data: datasets.Dataset
    indices: Array
    numbers: Sequence[int]


def score(
    source: StrPath | Runner,
    items: Any,
    *,
    term: int | None = None,
    greedy: bool = False,
    step: int | None = None,
    tokenizer: StrPath | None = None,
    precision: PrecisionName | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
) -> list[Likelihood]:
    """A log-likelihood for each item, from a run or from a Hugging Face name or folder.

    An item is text or a list of tokens; a (prompt, answer) pair of those, whose answer is scored;
    or a chat, whose assistant's turns are. `items` may also be a dataset, or a dict of arrays.
    `term` names one of a loss's several cross-entropies, by its number in a refusal's list.
    """
    counts = {"ranks": ranks, "tp": tp, "threads": threads}
    runner = runner_for(source, step=step, tokenizer=tokenizer, precision=precision, **counts)
    logits = _scored_term(runner.trained, runner.trained.graph, term).logits
    trained = runner.trained if term is None else with_output(runner.trained, logits)
    rows: list[_Row] = []
    groups: Sequence[tuple[datasets.Dataset, Sequence[int]]]
    if isinstance(items, datasets.Dataset | Mapping):
        dataset = runner.as_read(datasets.as_dataset(items))
        groups = [(dataset, range(len(dataset)))]
    elif rows := _rows(runner, prompts.listed(items), trained.vocab):
        _require_usual_fields(trained, rows)
        groups = _by_length(runner, rows)
    else:
        return []
    total, graph = sum(len(numbers) for _, numbers in groups), runner.trained.graph
    layout = runner.arrange(graph, math.ceil(total / graph.leaf_rows))
    batches = [
        each for data, own in groups for each in _batches(runner, term, data, own, total, layout)
    ]
    unread = unread_fields(trained, groups[0][0])
    work = partial(_work, _divided(batches, layout.replicas), unread, greedy)
    parts = runner.run(graph, layout, work, counting(on_progress, total))
    found = {number: each for part in parts for number, each in part.items()}
    for number, row in enumerate(rows):
        if found[number].tokens != row.targets[1:].sum():
            raise Refused(
                f"The loss of {runner.trained.name} doesn't follow the batch's mask, so it would "
                "score prompts and padding too. Score a dataset of whole rows."
            )
    return [found[number] for number in range(total)]


def _scored_term(trained: Trained, graph: Graph, number: int | None) -> Term:
    term = chosen_term(trained, graph, number)
    if term is None or term.masks is None:
        raise Refused(
            f"The loss of {trained.name} has no cross-entropy that counts all its targets, or "
            "those of a mask, so it gives no likelihood."
        )
    return term


def _rows(runner: Runner, items: Sequence[Any], vocab: int) -> list[_Row]:
    chats = any(isinstance(item, Chat) or prompts.is_chat(item) for item in items)
    template = runner.tokenizer.chat_template() if chats else None
    rows = []
    for number, item in enumerate(items, 1):
        try:
            rows.append(row := _row(runner, template, item))
        except Refused as error:
            raise Refused(f"Item {number} can't be scored. {error}") from None
        prompts.require_known(row.tokens, vocab, f"Item {number}")
    return rows


def _row(runner: Runner, template: ChatTemplate | None, item: Any) -> _Row:
    if template and (isinstance(item, Chat) or prompts.is_chat(item)):
        text, turns = template.turns(item if isinstance(item, Chat) else Chat(item), training=False)
        if not turns:
            raise Refused('It has no message with the role "assistant".')
        ((ids, places),) = runner.tokenizer.located([prompts.valid(text)])
        return _Row(ids.tolist(), in_turns(places, turns))
    pair = isinstance(item, tuple | list) and len(item) == 2 and hasattr(item[0], "__len__")
    prompt, answer = item if pair else ("" if isinstance(item, str) else (), item)
    if not (isinstance(prompt, str) and isinstance(answer, str)):
        if prompts.has_text(prompt) or prompts.has_text(answer):
            raise Refused("A prompt and its answer are both text, or both lists of tokens.")
        tokens = prompts.as_tokens(prompt) + prompts.as_tokens(answer)
        return _Row(tokens, np.arange(len(tokens)) >= len(prompt))
    tokenizer = runner.tokenizer
    ((body, given),) = answers(tokenizer, [prompts.valid(prompt)], [prompts.valid(answer)])
    start = tokenizer.opening(body)
    if not tokenizer.start and tokenizer.end is not None and not given:
        start = (tokenizer.end,)  # as between documents, so that the first token has a probability
    return _Row((*start, *body.tolist()), np.arange(-len(start), len(body)) >= given)


def _require_usual_fields(trained: Trained, rows: Sequence[_Row]) -> None:
    """An item becomes `inputs`, their `targets`, and a `mask` that says which of those count."""
    graph = trained.graph
    if "inputs" in graph.fields and "targets" not in graph.fields:
        raise Refused(
            f"{trained.name} makes its own targets, so it can't be told which tokens of an item "
            "to score. Score a dataset of rows like those that it trained on."
        )
    has_prompts = not all(row.targets[1:].all() for row in rows)
    if has_prompts and graph.output is not None and "mask" in read_by(graph, graph.output, "input"):
        raise Refused(
            f"The logits of {trained.name} depend on the batch's mask, which would hide a prompt "
            "from them. Score each whole text and its prompt alone, and subtract."
        )


def _by_length(runner: Runner, rows: Sequence[_Row]) -> list[tuple[datasets.Dataset, list[int]]]:
    """A row's padded length follows from its own alone, so other rows can't change its bits."""
    trained = runner.trained
    limit = position_limit(trained.graph) if trained.table else trained.seq
    numbers = defaultdict(list)
    for number, row in enumerate(rows):
        length = max(len(row.tokens) - 1, 1)
        if limit and length > limit:
            raise Refused(
                f"Item {number + 1} has {len(row.tokens):,} tokens, and {trained.name} can score "
                f"{limit + 1:,} at most. Shorten it."
            )
        unit = max(_LEAST_PADDED, 2 ** length.bit_length() // 8)  # pads by a quarter at most
        padded = -(-length // unit) * unit if trained.table else trained.seq
        numbers[min(padded, limit or padded)].append(number)
    groups: list[tuple[datasets.Dataset, list[int]]] = []
    for seq, own in sorted(numbers.items()):
        tokens, mask = np.zeros((len(own), seq + 1), np.int32), np.zeros((len(own), seq + 1), bool)
        for place, row in enumerate(rows[number] for number in own):
            tokens[place, : len(row.tokens)] = row.tokens
            mask[place, : len(row.tokens)] = row.targets
        fields = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": mask[:, 1:]}
        if not trained.table and "documents" in trained.graph.fields:
            fields["documents"] = np.zeros((len(own), seq), np.int32)
        groups.append((datasets.as_dataset(fields), own))
    return groups


def _batches(
    runner: Runner,
    number: int | None,
    data: datasets.Dataset,
    numbers: Sequence[int],
    total: int,
    layout: Arrangement,
) -> list[_Batch]:
    data.seal()
    graph = runner.graph_for(runner.fields_of(data))
    term = _scored_term(runner.trained, graph, number)
    leaves = min(len(data), math.ceil(total / layout.replicas)) * layout.replicas // graph.leaf_rows
    rows = graph.leaf_rows * micro_batch(graph, leaves, layout)
    logits = 4 * graph.types[term.logits].size // graph.batch * rows
    copies = min(layout.replicas, len(data))
    shared.require_memory(logits * copies, "Scoring rows of this length")
    # Equal micro-batches share a program. Copies of the last row fill out the last of them.
    rows = graph.leaf_rows * math.ceil(len(data) / math.ceil(len(data) / rows) / graph.leaf_rows)
    return [
        _Batch(
            graph,
            term,
            data,
            np.arange(at, at + rows).clip(max=len(data) - 1),
            numbers[at : at + rows],
        )
        for at in range(0, len(data), rows)
    ]


def _divided(batches: Sequence[_Batch], replicas: int) -> list[list[_Batch]]:
    """Neighbours have one length, so each replica makes few programs. All get about equal work."""
    costs = np.array([batch.graph.flops * len(batch.indices) for batch in batches], np.float64)
    owners = (costs.cumsum() - costs / 2) * replicas // max(costs.sum(), 1)
    return [list(compress(batches, owners == own)) for own in range(replicas)]


def _work(
    by_replica: Sequence[Sequence[_Batch]], unread: Unread, greedy: bool, rank: RankState
) -> dict[int, Likelihood]:
    found = {}
    for graph, term, data, indices, numbers in by_replica[rank.replica]:
        require_plain(graph, unread, data, indices)
        scorer = rank.scorer(graph, len(indices), term, misses=greedy)
        _, (losses, counts), *misses = scorer.run(data.read(indices))
        require_within_mask(graph, data, indices, int(counts.sum()))
        for row, number in enumerate(numbers):
            is_greedy = not misses[0][0][row] if greedy else None
            found[number] = Likelihood(0.0 - float(losses[row]), int(counts[row]), is_greedy)
        rank.tell(len(numbers))
    return found
