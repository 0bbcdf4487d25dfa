"""Runs a trained model: its loss on data, and the text that it generates."""

from samebits.inference.evaluation import Score, evaluate
from samebits.inference.generation import Completion, generate

__all__ = ["Completion", "Score", "evaluate", "generate"]
