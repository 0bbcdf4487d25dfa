"""Llama and GPT-2, and their published weights."""

from samebits.models.table import (
    LanguageModel,
    as_recorded,
    from_table,
    pretrained,
    resolve,
    to_table,
)
from samebits.models.weights import Weights

__all__ = [
    "LanguageModel",
    "Weights",
    "as_recorded",
    "from_table",
    "pretrained",
    "resolve",
    "to_table",
]
