"""Where a model computes: on ranks that one call starts."""

import dataclasses
import os
import threading
from collections import ChainMap
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from msgspec.structs import replace

from samebits.arithmetic import selftest
from samebits.arithmetic.tree import Span
from samebits.compat.callers_rows import with_the_runs_documents
from samebits.config import PrecisionName
from samebits.data import Dataset
from samebits.data.document_ends import recorded_ends
from samebits.data.text.tokenizer import Tokenizer
from samebits.data.text.tokenizer_hashes import TokenizerChanged
from samebits.errors import Denied, Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field
from samebits.inference.masks import is_the_runs
from samebits.inference.opening import open_model
from samebits.inference.ranks import (
    Arrangement,
    RankState,
    Result,
    arrange,
    micro_batch,
    run_on_ranks,
)
from samebits.inference.scratch import Request, Scratch
from samebits.inference.spreading import LEAST_PARTS, Tasks, spread
from samebits.models.trained.model import Trained
from samebits.store.checkpoints.masters import OnRead

StrPath = str | os.PathLike[str]


class Runner:
    """Loads the weights and starts ranks for each piece of work."""

    def __init__(
        self,
        source: StrPath | Trained,
        step: int | None = None,
        tokenizer: StrPath | None = None,
        precision: PrecisionName | None = None,
        ranks: int | None = None,
        tp: int | None = None,
        threads: int | None = None,
        scratch: StrPath | None = None,
        on_read: OnRead | None = None,
    ) -> None:
        selftest.check()  # This process too computes: it traces the model and finishes the results.
        self.on_read = on_read or (lambda done, total: None)
        trained = source if isinstance(source, Trained) else open_model(source, step, self.on_read)
        self.trained = trained
        if precision not in (None, trained.train.precision):
            graph = trained.graph_for(trained.graph.fields, precision)
            train = replace(trained.train, precision=graph.precision)
            self.trained = dataclasses.replace(trained, train=train, graph=graph)
        self.scratch = None if scratch is None else Scratch(scratch, self.trained)
        self._chosen, self._asked = tokenizer, (ranks, tp, threads)
        self._graphs: dict[object, Graph] = {}
        self._tokenizer: Tokenizer | Refused | None = None
        self._filling = threading.Lock()

    @property
    def tokenizer(self) -> Tokenizer:
        if isinstance(found := self.read_tokenizer(), Refused):
            raise type(found)(str(found))
        return found

    @property
    def known_tokenizer(self) -> Tokenizer | None:
        """For work that can do without one. The model's own may be unknown, or gone."""
        found = self.read_tokenizer()
        if isinstance(found, Refused) and not (
            self._chosen or isinstance(found, TokenizerChanged | Denied)
        ):
            return None
        return self.tokenizer

    def read_tokenizer(self) -> Tokenizer | Refused:
        """The tokenizer, or why there is none. Its files are read at the first call alone."""
        with self._filling:
            if self._tokenizer is None:
                try:
                    tokenizer = self.trained.load_tokenizer(self._chosen)
                    _ = tokenizer.stops  # They come from its chat template, which this reads.
                    self._tokenizer = tokenizer
                except Refused as refusal:
                    self._tokenizer = refusal
            return self._tokenizer

    def graph_for(self, fields: Mapping[str, Field]) -> Graph:
        """Each graph is made once and kept, since programs are found by its identity."""
        with self._filling:
            if (key := tuple(fields.items())) not in self._graphs:
                self._graphs[key] = self.trained.graph_for(fields, None)
            return self._graphs[key]

    def fields_of(self, data: Dataset) -> Mapping[str, Field]:
        """Without `documents` if it is the run's own data, and a user's model never read them."""
        trained, fields = self.trained, dict(data.fields)
        is_unread = "documents" in fields.keys() - trained.graph.fields.keys() and not trained.table
        if is_unread and not recorded_ends(trained.sources) and is_the_runs(data, trained):
            del fields["documents"]
        return fields

    def as_read(self, data: Dataset) -> Dataset:
        """`data` as the model's run would have read it."""
        trained = self.trained
        if trained.spec and ("documents" in trained.graph.fields or trained.table is None):
            return with_the_runs_documents(data, trained.sources)
        return data

    def arrange(self, graph: Graph, tasks: int) -> Arrangement:
        if self.scratch is None:
            return arrange(graph, *self._asked, tasks)
        ranks, tp, threads = self._asked
        if tp not in (None, 1):
            raise Refused("With --scratch, each rank takes rows of its own. Leave out --tp.")
        # There may be many hosts, so with few tasks a rank gets several threads.
        return arrange(graph, ranks, 1, threads, -(-tasks // LEAST_PARTS))

    def replicas_to_fill(self, layout: Arrangement) -> int:
        """Hosts that share the work must cut it alike, whatever their layouts."""
        return 1 if self.scratch else layout.replicas

    def run(
        self,
        graph: Graph,
        layout: Arrangement,
        work: Callable[[RankState], Result],
        on_message: Callable[[Any], None] = lambda _: None,
        decodes: bool = False,
        exclusive: bool = True,
    ) -> list[Result]:
        """What `work` returns for each replica.

        Work that `decodes` uses the decoder of `graph`. `exclusive` work overlaps no other.
        """
        weights = self.trained.weights
        results = run_on_ranks(graph, weights, layout, work, on_message, self.on_read, decodes)
        self.trained.require_proven()
        return results

    def over_rows(
        self,
        graph: Graph,
        rows: int,
        work: Callable[[RankState, Span], Result],
        on_progress: Callable[[int, int], None] = lambda done, total: None,
        most: int | None = None,
        request: Request | None = None,
    ) -> list[Result]:
        """What `work` returns for each micro-batch, of up to `most` of the first `rows` rows."""
        leaves = -(-rows // graph.leaf_rows)
        layout = self.arrange(graph, leaves)
        most = most or graph.leaf_rows * micro_batch(graph, leaves, self.replicas_to_fill(layout))
        spans = [Span(first, min(first + most, rows)) for first in range(0, rows, most)]
        if self.scratch and request:
            sizes, flops = [span.size for span in spans], graph.flops * rows
            tasks = Tasks(lambda rank, number: work(rank, spans[number]), sizes, flops)
            return self.spread(self.scratch, graph, layout, tasks, request, on_progress)

        def own_share(rank: RankState) -> dict[Span, Result]:
            found = {}
            for span in spans[rank.replica :: layout.replicas]:
                found[span] = work(rank, span)
                rank.tell(span.size)
            return found

        found = ChainMap(*self.run(graph, layout, own_share, counting(on_progress, rows)))
        return [found[span] for span in spans]

    def spread(
        self,
        scratch: Scratch,
        graph: Graph,
        layout: Arrangement,
        tasks: Tasks,
        request: Request,
        on_progress: Callable[[int, int], None],
        decodes: bool = False,
    ) -> list[Any]:
        """Each task's result, from whichever host has computed it."""
        results = scratch.agree(graph, {**request.facts, "rows": tasks.rows})
        run = partial(self.run, graph, layout, decodes=decodes)
        found = spread(results, tasks, request.result, run, on_progress)
        self.trained.require_proven()
        return found


def runner_for(source: StrPath | Runner, **options: Any) -> Runner:
    if not isinstance(source, Runner):
        return Runner(source, **options)
    if given := [name for name, value in options.items() if value is not None]:
        raise Refused(
            f"A loaded model can't take {given[0]} for one call. It runs in this process, with the "
            "step, tokenizer, precision and threads that `load` was given."
        )
    return source


def counting(on_progress: Callable[[int, int], None], total: int) -> Callable[[int], None]:
    """An `on_message` for ranks that each tell how many more rows they have done."""
    done = 0

    def on_message(count: int) -> None:
        nonlocal done
        done += count
        on_progress(done, total)

    return on_message
