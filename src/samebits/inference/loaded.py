"""A model that stays loaded between calls."""

import dataclasses
import threading
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, Self

from samebits.arithmetic import float_mode, selftest
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import instruction_set, using_threads
from samebits.calls.group import Alone
from samebits.config import PrecisionName
from samebits.errors import Refused, SamebitsError
from samebits.graph.graph import Graph
from samebits.inference import evaluation, generation, prediction, scoring
from samebits.inference.batching import Decoders
from samebits.inference.quantized import require_room_to_quantize
from samebits.inference.ranks import Arrangement, Programs, RankState, Result, arrange
from samebits.inference.runner import Runner, StrPath
from samebits.inference.weights import Weights, load_weights, require_unchanged
from samebits.models.trained.model import Trained
from samebits.store.checkpoints.masters import OnRead
from samebits.store.log.held_out import HeldOut


class LoadedModel(Runner):
    """Holds the weights, the tokenizer and the programs that it last used, in this process.

    Its methods are the functions of the same names, and give the same bits.
    """

    generate = generation.generate
    score = scoring.score
    evaluate = evaluation.evaluate
    predict = prediction.predict

    def __init__(
        self,
        source: StrPath | Trained,
        step: int | None,
        tokenizer: StrPath | None,
        precision: PrecisionName | None,
        threads: int | None,
        weights: Weights | None = None,
        on_read: OnRead | None = None,
    ) -> None:
        super().__init__(source, step, tokenizer, precision, on_read=on_read)
        self._layout = arrange(self.trained.graph, 1, 1, threads, 1)
        if weights is None:
            graph, stored = self.trained.graph, self.trained.weights
            weights = load_weights(graph, stored, self._layout.threads, self.on_read)
            self.trained.require_proven()
        # Its packed weights fit only one instruction set, whichever its callers use.
        self._lock = partial(using_threads, self._layout.threads, instruction_set())
        decoders = Decoders(Alone(), weights, self._lock)
        self._rank: RankState | None = RankState(
            0, Alone(), weights, lambda _: None, Programs(), decoders
        )
        self._calling: set[int] = set()  # the threads that are in a call
        self._call_ended = threading.Condition()

    @classmethod
    def over(
        cls, trained: Trained, weights: Mapping[str, Array], threads: int | None = None
    ) -> Self:
        """A model that computes with the caller's own working copies, and never writes to them."""
        return cls(trained, None, None, None, threads, dict(weights))

    def arrange(self, graph: Graph, tasks: int) -> Arrangement:
        return self._layout

    def run(
        self,
        graph: Graph,
        layout: Arrangement,
        work: Callable[[RankState], Result],
        on_message: Callable[[Any], None] = lambda _: None,
        decodes: bool = False,
        exclusive: bool = True,
    ) -> list[Result]:
        rank = self._ready()._replace(tell=partial(float_mode.OwnMode().call, on_message))
        if decodes and not rank.decoders.quantized:
            require_room_to_quantize(graph, 1)
        try:
            with self._call_ended:
                self._calling.add(threading.get_ident())
            with self._lock():  # Calls from other threads wait here.
                selftest.check()
                results = [work(rank)] if exclusive else []
            results = results or [work(rank)]
            require_unchanged(rank.weights)
            return results
        finally:
            with self._call_ended:
                self._calling.discard(threading.get_ident())
                self._call_ended.notify_all()

    def weights_changed(self, step: int) -> None:
        """Drops all that came from the old values of the arrays that `over` was given."""
        rank = self._ready()
        with self._call_ended:
            self._call_ended.wait_for(lambda: not self._calling)
            rank.decoders.weights_changed()
            self.trained = dataclasses.replace(self.trained, step=step, digest="")

    def _ready(self) -> RankState:
        if (rank := self._rank) is None:
            raise Refused(f"{self.trained.name} was closed. Load it again.")
        if threading.get_ident() in self._calling:
            raise Refused("A loaded model can't be called from its own callback.")
        return rank

    def close(self) -> None:
        """Frees the weights."""
        self._rank = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def load(
    source: StrPath,
    *,
    step: int | None = None,
    tokenizer: StrPath | None = None,
    precision: PrecisionName | None = None,
    threads: int | None = None,
    on_read: OnRead | None = None,
) -> LoadedModel:
    """Loads a run, or a Hugging Face name or folder, into this process. It may use all cores."""
    model = LoadedModel(source, step, tokenizer, precision, threads, on_read=on_read)
    model.read_tokenizer()
    model.trained = _without_its_run(model.trained)
    return model


def _without_its_run(trained: Trained) -> Trained:
    """The model, with all that it would later read from its run."""
    found: HeldOut | SamebitsError
    try:
        found = trained.held_out
    except SamebitsError as error:  # It concerns only the calls that need the held-out data.
        found = error

    def measured_on() -> HeldOut:
        if isinstance(found, SamebitsError):
            raise found
        return found

    return dataclasses.replace(trained, measured_on=measured_on, memo=None)
