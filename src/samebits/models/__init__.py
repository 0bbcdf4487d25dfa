"""Llama and GPT-2, models from PyTorch, and their starting weights."""

from samebits.interop.pytorch.model import from_torch as from_torch
from samebits.models.lora import LoRA as LoRA
from samebits.models.table import LanguageModel as LanguageModel
from samebits.models.table import as_recorded as as_recorded
from samebits.models.table import from_table as from_table
from samebits.models.table import pretrained as pretrained
from samebits.models.table import resolve as resolve
from samebits.models.table import to_table as to_table
from samebits.models.weights import Weights as Weights
