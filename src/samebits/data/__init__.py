"""Datasets, their fingerprints, and the order of their rows."""

from samebits.data.arrays import Arrays as Arrays
from samebits.data.arrays import Source as Source
from samebits.data.arrays import as_dataset as as_dataset
from samebits.data.arrays import hold_out as hold_out
from samebits.data.chunks import Memo as Memo
from samebits.data.dataset import Dataset as Dataset
from samebits.data.dataset import sample_order as sample_order
from samebits.data.feed import Feed as Feed
from samebits.data.mixture import Mixture as Mixture
from samebits.data.table import from_record as from_record
from samebits.data.table import from_table as from_table
from samebits.data.table import pin as pin
from samebits.data.table import resolve as resolve
from samebits.data.table import tokenizer_of as tokenizer_of
from samebits.data.tokens import Tokens as Tokens
from samebits.data.tokens import Zipf as Zipf
from samebits.data.tokens import token_fields as token_fields
