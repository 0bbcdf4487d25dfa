"""Runs a trained model: its loss on data, its predictions, and the text that it generates."""

from samebits.inference.evaluation import Score, evaluate
from samebits.inference.generation import Completion, generate
from samebits.inference.prediction import predict

__all__ = ["Completion", "Score", "evaluate", "generate", "predict"]
