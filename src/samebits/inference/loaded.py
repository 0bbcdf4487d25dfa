"""A model that stays loaded between calls."""

import dataclasses
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, Self

from samebits.arithmetic import float_mode, selftest
from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.calls.group import Alone
from samebits.config import PrecisionName
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.inference import evaluation, generation, prediction, scoring
from samebits.inference.ranks import Arrangement, Programs, RankState, Result, arrange
from samebits.inference.runner import Runner, StrPath
from samebits.inference.weights import Weights, load_weights
from samebits.trained_model.model import Trained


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
    ) -> None:
        super().__init__(source, step, tokenizer, precision)
        self._layout = arrange(self.trained.graph, 1, 1, threads, 1)
        if weights is None:
            weights = load_weights(self.trained.graph, self.trained.weights, self._layout.threads)
        self._held: tuple[Weights, Programs] | None = weights, Programs()
        self._busy = False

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
    ) -> list[Result]:
        with using_threads(layout.threads):  # Calls from other threads wait here.
            weights, programs = self._ready()
            self._busy = True
            try:
                tell = partial(float_mode.OwnMode().call, on_message)
                return [work(RankState(0, Alone(), weights, tell, programs))]
            finally:
                self._busy = False

    def weights_changed(self, step: int) -> None:
        """Drops all that came from the old values of the arrays that `over` was given."""
        with using_threads(self._layout.threads):
            weights, _ = self._ready()
            self.trained = dataclasses.replace(self.trained, step=step, digest="")
            self._held = weights, Programs()

    def _ready(self) -> tuple[Weights, Programs]:
        if self._held is None:
            raise Refused(f"{self.trained.name} was closed. Load it again.")
        if self._busy:
            raise Refused("A loaded model can't be called from its own callback.")
        selftest.check()
        return self._held

    def close(self) -> None:
        """Frees the weights."""
        self._held = None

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
) -> LoadedModel:
    """Loads a run, or a Hugging Face name or folder, into this process. It may use all cores."""
    model = LoadedModel(source, step, tokenizer, precision, threads)
    model.read_tokenizer()
    return model
