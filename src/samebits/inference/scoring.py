"""The log-likelihood of each text, answer or row. Only one micro-batch's logits exist at a time."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from numbers import Real
from typing import Any

import numpy as np

from samebits import data as datasets
from samebits.arithmetic.tree import Span
from samebits.config import PrecisionName
from samebits.data.text.chat import ChatTemplate
from samebits.data.text.encoding import answers, in_turns
from samebits.data.text.messages import Chat
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference import prompts
from samebits.inference.choices import chosen_term, with_output
from samebits.inference.decoded_scores import (
    Likelihood,
    Row,
    as_tasks,
    decodes_alike,
    padded,
    require_room,
    score_rows,
)
from samebits.inference.lengths import MAX_POSITIONS, context_length, decoded_limit
from samebits.inference.masks import require_plain, require_within_mask, unread_fields
from samebits.inference.ranks import Arrangement, RankState, micro_batch
from samebits.inference.runner import Runner, StrPath, counting, runner_for
from samebits.inference.scratch import FirstRows, Request
from samebits.models.trained.model import Trained
from samebits.runtime.likelihood import Term, read_by
from samebits.system import shared

_Progress = Callable[[int, int], None]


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
    scratch: StrPath | None = None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
    on_read: Callable[[int, int], None] | None = None,
) -> list[Likelihood]:
    """A log-likelihood for each item, from a run or from a Hugging Face name or folder.

    An item is text or a list of tokens; a (prompt, answer) pair of those, whose answer is scored;
    or a chat, whose assistant's turns are. `items` may also be a dataset, or a dict of arrays.
    `term` names one of a loss's several cross-entropies, by its number in a refusal's list.
    Hosts that make this call with one `scratch` store share its items.
    """
    counts = {"ranks": ranks, "tp": tp, "threads": threads, "scratch": scratch}
    runner = runner_for(
        source, step=step, tokenizer=tokenizer, precision=precision, on_read=on_read, **counts
    )
    scored = _scored_term(runner.trained, runner.trained.graph, term)
    decoded = with_output(runner.trained, scored.logits)
    trained = runner.trained if term is None else decoded
    if _is_dataset(items):
        data = runner.as_read(datasets.as_dataset(items))
        return _score_padded(runner, trained, term, data, greedy, on_progress)
    if not (rows := _rows(runner, prompts.listed(items), trained.vocab)):
        return []
    _require_usual_fields(trained, rows)
    _require_short(trained, rows, MAX_POSITIONS)
    limit = decoded_limit(decoded)
    fits = all(len(row.tokens) <= limit + 1 for row in rows)
    if trained.table or (
        decodes_alike(decoded.graph, scored, rows) and (fits or not trained.captured_for)
    ):
        _require_short(trained, rows, limit)
        return _score_decoded(runner, decoded.graph, rows, greedy, on_progress)
    found = _score_as_rows(runner, trained, term, rows, greedy, on_progress)
    if [each.tokens for each in found] != [row.targets[1:].sum() for row in rows]:
        raise Refused(
            f"The loss of {runner.trained.name} doesn't follow the batch's mask, so it would "
            "score prompts and padding too. Score a dataset of whole rows."
        )
    return found


def _is_dataset(items: Any) -> bool:
    """Whether `items` has rows as a job takes them. Refused if it can be read in two ways."""
    if isinstance(items, datasets.Dataset | Mapping):
        return True
    if isinstance(items, tuple) and len(items) == 2 and all(map(_is_text_or_tokens, items)):
        raise Refused(
            "A tuple of two could be a prompt and its answer, or two items. Pass [(prompt, "
            "answer)] or [first, second]."
        )
    is_indexed = all(hasattr(items, name) for name in ("__len__", "__getitem__"))
    if not is_indexed or isinstance(items, str) or not len(items):
        return False
    first = next(iter(items))
    if isinstance(first, Mapping):
        return "role" not in first and not all(isinstance(x, str) for x in first.values())
    is_listed = isinstance(items, list | tuple)
    if not isinstance(first, tuple | list) or not first or not all(map(_is_tokens, first)):
        return False
    if not is_listed:
        return True
    arrays = [np.asarray(x) for x in first if hasattr(x, "shape")]
    if len(arrays) == 2 and len(arrays[0]) > 3 and np.array_equal(arrays[0][1:], arrays[1][:-1]):
        raise Refused(
            "These pairs look like rows of inputs and targets. Score those as {'inputs': ..., "
            "'targets': ...}. If they are prompts and answers, give their tokens as lists."
        )
    return False


def _is_tokens(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return all(isinstance(each, Real) for each in value)
    return getattr(value, "ndim", None) == 1


def _is_text_or_tokens(value: Any) -> bool:
    return isinstance(value, str) or _is_tokens(value)


def _score_as_rows(
    runner: Runner,
    trained: Trained,
    term: int | None,
    rows: Sequence[Row],
    greedy: bool,
    on_progress: _Progress,
) -> list[Likelihood]:
    """Pads each item. A published import is captured again for longer ones, by powers of two."""
    most = context_length(trained) if trained.captured_for else trained.seq
    _require_short(trained, rows, most)
    by_length: dict[int, dict[int, Row]] = {}
    for number, row in enumerate(rows):
        length = min(most, max(trained.seq, 1 << (len(row.tokens) - 2).bit_length()))
        by_length.setdefault(length, {})[number] = row
    found: dict[int, Likelihood] = {}

    def on_rows(done: int, _: int) -> None:
        on_progress(len(found) + done, len(rows))

    for length, own in by_length.items():
        fields = padded(list(own.values()), length, "documents" in trained.graph.fields)
        scores = _score_padded(runner, trained, term, datasets.as_dataset(fields), greedy, on_rows)
        found.update(zip(own, scores, strict=True))
    return _in_order([found])


def _score_decoded(
    runner: Runner, graph: Graph, rows: Sequence[Row], greedy: bool, on_progress: _Progress
) -> list[Likelihood]:
    """Each replica gets about as many tokens. Rows that begin alike stay together."""
    layout = runner.arrange(graph, len(rows))
    require_room(graph, rows, layout.replicas)
    ordered = dict(sorted(enumerate(rows), key=lambda each: tuple(each[1].tokens)))
    if runner.scratch:
        tasks = as_tasks(graph, ordered, greedy)
        request = Request({"items": rows, "greedy": greedy}, dict[int, Likelihood])
        return _in_order(
            runner.spread(runner.scratch, graph, layout, tasks, request, on_progress, decodes=True)
        )
    by_replica: list[dict[int, Row]] = [{} for _ in range(layout.replicas)]
    total, done = sum(len(row.tokens) for row in rows) + 1, 0
    for number, row in ordered.items():
        by_replica[(done + len(row.tokens) // 2) * layout.replicas // total][number] = row
        done += len(row.tokens)
    work = partial(score_rows, graph, by_replica, greedy)
    return _in_order(
        runner.run(graph, layout, work, counting(on_progress, len(rows)), decodes=True)
    )


def _score_padded(
    runner: Runner,
    trained: Trained,
    number: int | None,
    data: datasets.Dataset,
    greedy: bool,
    on_progress: _Progress,
) -> list[Likelihood]:
    """Runs the training graph on whole rows."""
    layout = runner.arrange(trained.graph, math.ceil(len(data) / trained.graph.leaf_rows))
    facts = {"scored data": FirstRows(data, len(data)), "term": number, "greedy": greedy}
    graph = runner.graph_for(runner.fields_of(data))
    term = _scored_term(runner.trained, graph, number)
    rows = _micro_batch_rows(runner, graph, term, len(data), layout)
    unread = unread_fields(trained, data)

    def work(rank: RankState, span: Span) -> list[Likelihood]:
        # Copies of the last row fill out the last micro-batch.
        indices = np.arange(span.lo, span.lo + rows).clip(max=span.hi - 1)
        require_plain(graph, unread, data, indices, rank)
        scorer = rank.scorer(graph, rows, term, misses=greedy)
        _, (losses, counts), *misses = scorer.run(data.read(indices))
        require_within_mask(graph, data, indices, int(counts.sum()))
        found = []
        for row in range(span.size):
            is_greedy = not misses[0][0][row] if greedy else None
            found.append(Likelihood(0 - float(losses[row]), int(counts[row]), is_greedy))
        return found

    parts = runner.over_rows(
        graph, len(data), work, on_progress, rows, Request(facts, list[Likelihood])
    )
    return [each for part in parts for each in part]


def _in_order(parts: Sequence[dict[int, Likelihood]]) -> list[Likelihood]:
    found = {number: each for part in parts for number, each in part.items()}
    return [found[number] for number in range(len(found))]


def _scored_term(trained: Trained, graph: Graph, number: int | None) -> Term:
    term = chosen_term(trained, graph, number)
    if term is None or term.masks is None:
        raise Refused(
            f"The loss of {trained.name} has no cross-entropy that counts all its targets, or "
            "those of a mask, so it gives no likelihood."
        )
    return term


def _rows(runner: Runner, items: Sequence[Any], vocab: int) -> list[Row]:
    chats = any(isinstance(item, Chat) or prompts.is_chat(item) for item in items)
    template = prompts.template_of(runner.tokenizer) if chats else None
    rows = []
    for number, item in enumerate(items, 1):
        try:
            rows.append(row := _row(runner, template, item))
        except Refused as error:
            raise Refused(f"Item {number} can't be scored. {error}") from None
        prompts.require_known(row.tokens, vocab, f"Item {number}")
    return rows


def _row(runner: Runner, template: ChatTemplate | None, item: Any) -> Row:
    if template and (isinstance(item, Chat) or prompts.is_chat(item)):
        text, turns = template.turns(item if isinstance(item, Chat) else Chat(item), training=False)
        if not turns:
            raise Refused('It has no message with the role "assistant".')
        ((ids, places),) = runner.tokenizer.located([prompts.valid(text)])
        return Row(ids.tolist(), in_turns(places, turns))
    pair = isinstance(item, tuple | list) and len(item) == 2 and hasattr(item[0], "__len__")
    prompt, answer = item if pair else ("" if isinstance(item, str) else (), item)
    if not (isinstance(prompt, str) and isinstance(answer, str)):
        if prompts.has_text(prompt) or prompts.has_text(answer):
            raise Refused("A prompt and its answer are both text, or both lists of tokens.")
        tokens = prompts.as_tokens(prompt) + prompts.as_tokens(answer)
        return Row(tokens, np.arange(len(tokens)) >= len(prompt))
    tokenizer = runner.tokenizer
    ((body, given),) = answers(tokenizer, [prompts.valid(prompt)], [prompts.valid(answer)])
    start = tokenizer.opening(body)
    if not tokenizer.start and tokenizer.end is not None and not given:
        start = (tokenizer.end,)  # as between documents, so that the first token has a probability
    return Row((*start, *body.tolist()), np.arange(-len(start), len(body)) >= given)


def _require_usual_fields(trained: Trained, rows: Sequence[Row]) -> None:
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


def _require_short(trained: Trained, rows: Sequence[Row], limit: int) -> None:
    for number, row in enumerate(rows, 1):
        if len(row.tokens) > limit + 1:
            raise Refused(
                f"Item {number} has {len(row.tokens):,} tokens, and {trained.name} can score "
                f"{limit + 1:,} at most. Shorten it, or in the harness set max_length={limit}."
            )


def _micro_batch_rows(
    runner: Runner, graph: Graph, term: Term, total: int, layout: Arrangement
) -> int:
    """All micro-batches have as many, so that they share a program."""
    replicas = runner.replicas_to_fill(layout)
    leaves = math.ceil(total / replicas) * replicas // graph.leaf_rows
    rows = graph.leaf_rows * micro_batch(graph, leaves, replicas)
    logits = 4 * graph.types[term.logits].size // graph.batch * rows
    shared.require_memory(logits * min(layout.replicas, total), "Scoring rows of this length")
    return graph.leaf_rows * math.ceil(total / math.ceil(total / rows) / graph.leaf_rows)
