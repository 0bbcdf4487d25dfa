"""A model's mean loss on a dataset: the held-out loss, for a checkpoint or published weights."""

import os
import tempfile
import warnings
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.lib.format import open_memmap

from samebits import data as datasets
from samebits.arithmetic import elementary
from samebits.arithmetic.tree import Span
from samebits.config import PrecisionName
from samebits.data.document_ends import recorded_ends
from samebits.data.formats import (
    Paths,
    documents_beside,
    find_anywhere,
    found_beside,
    open_all,
    pairs_once,
)
from samebits.data.memo import confirmed
from samebits.data.mixture import to_score
from samebits.data.new_files import require_own_tokens, require_sound_files
from samebits.data.table import held_out_files, held_out_rows, trained_field
from samebits.data.text.documents import is_text
from samebits.data.text.prepare import prepare
from samebits.data.text.tokenizer import NoTokenizer, Tokenizer
from samebits.errors import Denied, Refused
from samebits.graph.graph import Graph
from samebits.inference.choices import Unnamed, chosen_term
from samebits.inference.masks import (
    Unread,
    is_the_runs,
    require_plain,
    require_within_mask,
    unread_fields,
)
from samebits.inference.ranks import RankState
from samebits.inference.runner import Runner, runner_for
from samebits.inference.scratch import FirstRows, Request
from samebits.models.trained.model import Trained
from samebits.results import held_out, metrics
from samebits.runtime.likelihood import Term
from samebits.text import first_few

SAMPLE_ROWS = 1024  # of the training data, when there is nothing else to evaluate on
_IF_MOVED = "If it has moved, name the files to score: `samebits eval RUN FILE`."


class Score(msgspec.Struct, frozen=True):
    """`loss` is the mean over `tokens` targets. `data` says which rows they came from.

    `perplexity` is that of the model's cross-entropy alone. It is None if the loss has none, or if
    one of several has to be named: `terms` then describes them, from number 1 on. `metrics` are
    those that the model reports, and `sets` has the scores on a run's named held-out sets.
    """

    loss: float
    perplexity: float | None
    tokens: int
    rows: int
    step: int | None
    data: str
    metrics: dict[str, float | None] = {}
    sets: "dict[str, Score]" = {}
    terms: tuple[str, ...] = ()

    def __hash__(self) -> int:
        return hash((self.loss, self.tokens, self.data))


def evaluate(
    source: str | os.PathLike[str] | Runner,
    data: datasets.Source | Paths | None = None,
    *,
    seq: int | None = None,
    dtype: str | None = None,
    mask: Paths | None = None,
    field: str | None = None,
    rows: int | None = None,
    term: int | None = None,
    step: int | None = None,
    tokenizer: str | os.PathLike[str] | None = None,
    precision: PrecisionName | None = None,
    ranks: int | None = None,
    tp: int | None = None,
    threads: int | None = None,
    scratch: str | os.PathLike[str] | None = None,
    on_progress: Callable[[int, int], None] = lambda done, total: None,
    on_read: Callable[[int, int], None] | None = None,
) -> Score:
    """The loss of a run, or of a Hugging Face name or folder, on the first `rows` rows of `data`.

    `data` is a dataset, or names token or text files to cut into rows of `seq`. Without it, a run
    is evaluated on its held-out set, or else on a sample of its training data, and on each
    of its named held-out sets. `term` names one of a loss's several cross-entropies for the
    perplexity, by its number in the result's `terms`. Hosts that make this call with one `scratch`
    store share its rows.
    """
    if rows is not None and rows < 1:
        raise Refused(f"rows must be at least 1, not {rows}.")
    for option, value in {"mask": mask, "dtype": dtype, "field": field}.items():
        if value is not None and not _names_files(data):
            raise Refused(f"--{option} needs files. Name those that it is for, or leave it out.")
    counts = {"ranks": ranks, "tp": tp, "threads": threads, "scratch": scratch}
    runner = runner_for(
        source, step=step, tokenizer=tokenizer, precision=precision, on_read=on_read, **counts
    )
    trained, asked = runner.trained, rows
    with tempfile.TemporaryDirectory(prefix="samebits-") as folder:
        if data is None:
            dataset, name = _own_data(trained, seq)
            rows = SAMPLE_ROWS if rows is None and name.startswith("training") else rows
        elif _names_files(data):
            files = pairs_once(find_anywhere(data))  # type: ignore[arg-type]
            paths = list(map(str, files))
            name = first_few([file.name for file in files], 3)
            if field is not None or all(map(is_text, files)):
                out = Path(folder, "text.npy")
                pack = "documents" in trained.graph.fields
                if field is None:
                    field = trained_field(trained.sources.data, files)
                done = prepare(paths, out, tokenizer=_tokenizer(runner), field=field, pack=True)
                paths, seq = [str(out)], seq or max(1, min(trained.seq, done.tokens - 1))
                if done.mask and mask is not None:
                    raise Refused(f"The targets of {name} are marked already. Leave out --mask.")
                if done.mask:
                    mask = done.mask
                    _give_chats_rows(out, Path(done.mask), seq)
                if not pack:
                    documents_beside(out).unlink()
            options: dict[str, Any] = {"seq": seq or trained.seq, "dtype": dtype, "mask": mask}
            options["documents"] = _documents(trained, paths, has_mask=mask is not None)
            dataset = datasets.Tokens(paths, vocab=trained.vocab, **options)
            if len(paths) == 1:  # The score bears this part's name.
                dataset.absent_parts.clear()
        else:
            dataset, name = datasets.as_dataset(data), "the given data"  # type: ignore[arg-type]
        if data is not None:
            dataset.seal()
            require_sound_files([dataset])
            require_own_tokens(
                [dataset],
                runner.read_tokenizer,
                "name with --tokenizer",
                trained.sources.token_mark,
            )
        score = _score(runner, dataset, name, rows, term, on_progress, own=data is None)
    named = _own_sets(trained, seq) if data is None else {}
    sets = {
        key: _score(runner, *each, asked, term, on_progress, own=True)
        for key, each in named.items()
    }
    return msgspec.structs.replace(score, sets=sets)


def _tokenizer(runner: Runner) -> Tokenizer:
    """A table of tokens needs none."""
    if runner.known_tokenizer is None and isinstance(why := runner.read_tokenizer(), Refused):
        return NoTokenizer(runner.trained.vocab, why)
    return runner.tokenizer


def _give_chats_rows(tokens: Path, mask: Path, seq: int) -> None:
    """Rewrites prepared files so that each chat has a padded row, or several if it is too long."""
    firsts = np.load(documents_beside(tokens), mmap_mode="r")
    chats = pairwise([*np.flatnonzero(firsts), len(firsts)])
    rows = [
        (at, min(at + seq + 1, end)) for first, end in chats for at in range(first, end - 1, seq)
    ]
    for path in tokens, mask, documents_beside(tokens):
        stream = np.load(path, mmap_mode="r")
        path.unlink()
        table = open_memmap(path, "w+", stream.dtype, (len(rows), seq + 1))
        for row, (start, stop) in zip(table, rows, strict=True):
            row[: stop - start] = stream[start:stop]
        table.flush()


def _score(
    runner: Runner,
    dataset: datasets.Dataset,
    name: str,
    rows: int | None,
    number: int | None,
    on_progress: Callable[[int, int], None],
    own: bool,
) -> Score:
    dataset = runner.as_read(to_score(dataset))
    # The run's own data is read as the run read it.
    seal = dataset.seal()
    as_trained = seal == runner.trained.data or own
    unread = unread_fields(runner.trained, dataset)
    fields = dict(dataset.fields)
    unused = "documents" in fields and "documents" not in runner.trained.graph.fields
    if unused and (own or is_the_runs(dataset, runner.trained)):
        del fields["documents"]
    graph = runner.graph_for(fields)
    unnamed: tuple[str, ...] = ()
    try:
        term = chosen_term(runner.trained, graph, number)
    except Unnamed as refusal:
        if number is not None:
            raise
        term, unnamed = None, refusal.candidates  # The loss and the metrics need no choice.
    rows = len(dataset) if rows is None else min(rows, len(dataset))
    work = partial(_totals, graph, term, dataset, as_trained, unread)
    facts = {"evaluated data": (FirstRows(dataset, rows), as_trained), "term": number}
    request = Request(facts, list[metrics.Total])
    parts = runner.over_rows(graph, rows, work, on_progress, request=request)
    loss, *rest = map(metrics.add, zip(*parts, strict=True))
    if not loss.targets:
        raise Refused(f"No target in {name} counts: every one is masked.")
    cut = len(rest) - len(graph.metrics)
    perplexity = float(elementary.exp(rest[0].mean)) if cut else None
    sums = metrics.add_by_name(zip(held_out.names(graph)[1:], rest[cut:], strict=True))
    reported = {key: metrics.if_finite(x) for key, x in metrics.means(graph, sums, "").items()}
    mean = held_out.mean_loss(graph, loss, sums)
    step = runner.trained.step
    return Score(mean, perplexity, loss.targets, rows, step, name, reported, terms=unnamed)


def _totals(
    graph: Graph,
    term: Term | None,
    dataset: datasets.Dataset,
    as_trained: bool,
    unread: Unread,
    rank: RankState,
    rows: Span,
) -> list[metrics.Total]:
    """The loss of some rows, their cross-entropy if any, and the model's metrics."""
    if not as_trained:
        require_plain(graph, unread, dataset, np.arange(*rows), rank)
    scorer_for = partial(rank.scorer, graph, term=term, metrics=True)
    totals = held_out.score(scorer_for, dataset, rows, graph.leaf_rows)
    if not as_trained:
        losses = totals[: len(totals) - len(graph.metrics)]
        require_within_mask(graph, dataset, np.arange(*rows), losses[-1].targets)
    return totals


def _own_data(trained: Trained, seq: int | None) -> tuple[datasets.Dataset, str]:
    table, held_out = trained.sources.data, trained.held_out
    if not table:
        raise Refused(f"{trained.name} names no data of its own. Give it some to evaluate on.")
    if held_out.table:
        try:
            kept, name = held_out_files(held_out.table, trained.vocab), "held-out data"
        except Refused as problem:
            raise Refused(f"{problem} {_IF_MOVED}") from None
        found, recorded = kept.seal(), held_out.fingerprint
    elif seq is not None:
        raise Refused("--seq needs files: the run's own rows have the length that it trained on.")
    else:
        try:
            train = datasets.from_record(table, trained.vocab, held_out=False)[0]
        except Refused as problem:
            raise Refused(f"{problem} {_IF_MOVED}") from None
        found, recorded = confirmed(train.seal, {trained.data}, trained.memo), trained.data
        rows = held_out_rows(train)
        kept, name = (train, "training data") if rows is None else (rows, "held-out data")
    if not recorded:
        name += ", which the run has no fingerprint of"
    elif found != recorded:
        raise Refused(
            f"The {name} of {trained.name} has changed since the run began. Restore it, or name "
            "the files to score."
        )
    if held_out.table and seq is not None:
        kept = held_out_files(held_out.table | {"seq": seq}, trained.vocab)
    return kept, name


def _own_sets(trained: Trained, seq: int | None) -> dict[str, tuple[datasets.Dataset, str]]:
    """The named sets that its step had. A restart may change them, so none is required."""
    held_out = trained.held_out
    sets = {}
    for key, table in sorted(held_out.tables.items()):
        name = f"held-out set {key}"
        try:
            dataset = datasets.from_record(table, trained.vocab)[0]
            if dataset.seal() != held_out.sets.get(key):
                name += ", which has changed since the run began"
            if seq is not None:
                dataset = datasets.from_record(table | {"seq": seq}, trained.vocab)[0]
            sets[key] = dataset, name
        except Denied:
            raise
        except Refused as problem:
            warnings.warn(f"The held-out set {key} is left out. {problem}", stacklevel=3)
    return sets


def _end_token(trained: Trained) -> int | None:
    """The token at which the run cut all of its documents, if there is one."""
    ends = recorded_ends(trained.sources)
    return ends[0] if len(ends) == 1 and ends[0] is not True else None


def _documents(trained: Trained, paths: list[str], has_mask: bool) -> bool | int:
    """Files are cut at the token that the run cut at, or else at the boundaries beside them.

    With a mask their own boundaries go first, since the token may end a prompt too.
    """
    packed = [found_beside(file, documents_beside) for file in find_anywhere(paths)]
    if (token := _end_token(trained)) is not None and not (has_mask and all(packed)):
        return token
    if any(packed):
        return True
    if "documents" not in trained.graph.fields:
        return False
    if any(array.index_file for array in open_all(find_anywhere(paths), "uint8")):
        return True
    if len(recorded_ends(trained.sources)) != 1:
        raise Refused(
            f"{trained.name} keeps documents apart, but has no one token on record that ends them, "
            "and these files have no boundaries beside them. Prepare them with --pack, or in "
            "Python evaluate samebits.Tokens(files, ..., documents=TOKEN)."
        )
    return False


def _names_files(data: object) -> bool:
    items = data if isinstance(data, list | tuple) else [data]
    return all(isinstance(item, str | os.PathLike) for item in items)
