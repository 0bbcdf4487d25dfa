"""Datasets, their fingerprints, and the order of their rows."""

from samebits.data.arrays import Arrays, Source, as_dataset, hold_out
from samebits.data.chunks import Memo
from samebits.data.dataset import Batch, Dataset, sample_order
from samebits.data.mixture import Mixture
from samebits.data.table import from_record, from_table, pin, resolve, tokenizer_of
from samebits.data.tokens import Tokens, Zipf, token_fields

__all__ = [
    "Arrays",
    "Batch",
    "Dataset",
    "Memo",
    "Mixture",
    "Source",
    "Tokens",
    "Zipf",
    "as_dataset",
    "from_record",
    "from_table",
    "hold_out",
    "pin",
    "resolve",
    "sample_order",
    "token_fields",
    "tokenizer_of",
]
