"""Llama and GPT-2, models from PyTorch, and their starting weights."""

from samebits.models.lora import LoRA
from samebits.models.pytorch.model import from_torch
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
    "LoRA",
    "Weights",
    "as_recorded",
    "from_table",
    "from_torch",
    "pretrained",
    "resolve",
    "to_table",
]
