"""A model that stays loaded between calls."""

from typing import Self

from samebits.config import PrecisionName
from samebits.inference import evaluation, generation, prediction, scoring
from samebits.inference.runner import Resident, StrPath


class LoadedModel(Resident):
    """Its methods are the functions of the same names, and give the same bits."""

    generate = generation.generate
    score = scoring.score
    evaluate = evaluation.evaluate
    predict = prediction.predict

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
    return LoadedModel(source, step, tokenizer, precision, threads)
