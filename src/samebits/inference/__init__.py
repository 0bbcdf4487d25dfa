"""Runs a trained model: its loss on data, its predictions, and the text that it generates."""

from samebits.inference.evaluation import Score, evaluate
from samebits.inference.generation import Completion, generate
from samebits.inference.loaded import LoadedModel, load
from samebits.inference.prediction import predict
from samebits.inference.scoring import Likelihood, score

__all__ = [
    "Completion",
    "Likelihood",
    "LoadedModel",
    "Score",
    "evaluate",
    "generate",
    "load",
    "predict",
    "score",
]
