"""Datasets, their fingerprints, and the order of their rows."""

from samebits.data.arrays import Arrays, Source, as_dataset, hold_out
from samebits.data.chunks import Memo
from samebits.data.dataset import Batch, Dataset, batch_rows, sample_order
from samebits.data.table import from_table, pin, resolve, tokenizer_of
from samebits.data.tokens import Tokens, Zipf, token_fields

__all__ = [
    "Arrays",
    "Batch",
    "Dataset",
    "Memo",
    "Source",
    "Tokens",
    "Zipf",
    "as_dataset",
    "batch_rows",
    "from_table",
    "hold_out",
    "pin",
    "resolve",
    "sample_order",
    "token_fields",
    "tokenizer_of",
]
