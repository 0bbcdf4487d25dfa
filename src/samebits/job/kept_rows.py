"""The rows that a run of a transformers model keeps, to check its exports.

They have the padding of real rows, and made-up values, since a run is shared without its data.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import random
from samebits.arithmetic.floats import Array
from samebits.config import Table
from samebits.data.dataset import Batch, Dataset
from samebits.data.text.tokenizer import as_list
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Constant
from samebits.interop.hf.settings import text_settings
from samebits.interop.pytorch.transformers_models import TransformersModel
from samebits.job.comparison import ROWS_SEARCHED, most_rows
from samebits.sources import Sources

_MOST, _LEAST = 8, 2  # rows
_MOST_BYTES = 2 << 20
_LAYOUT = ("position_ids", "token_type_ids", "documents")


def rows_to_keep(graph: Graph, data: Dataset, sources: Sources) -> Table | None:
    """Each field's values. There are none for large rows, or if no export needs them."""
    models = msgspec.convert((sources.transformers_models or ()), list[TransformersModel])
    if data.is_fed or not any(model.stock_class for model in models):
        return None
    row_bytes = sum(np.empty(x.shape, x.dtype).nbytes for x in graph.fields.values())
    if _LEAST * row_bytes > _MOST_BYTES:
        return None
    real = chosen_rows(graph, data, models[0].config, _MOST_BYTES // row_bytes)
    if sum(x.nbytes for x in real.values()) > _MOST_BYTES:
        return None
    special = _special_tokens(models[0].config)
    rows = {name: _made_up(name, values, special) for name, values in real.items()}
    kept = {k: Constant(x.shape, graph.fields[k].dtype, x.tobytes()) for k, x in rows.items()}
    return dict(msgspec.to_builtins(kept))


def _special_tokens(config: Table) -> list[int]:
    keys = config | text_settings(config)
    ids = (as_list(keys[key]) for key in keys if key.endswith(("_token_id", "_token_index")))
    return [id for each in ids for id in each if isinstance(id, int)]


def _stays_real(name: str, values: Array) -> bool:
    return name in _LAYOUT or ("mask" in name and bool(np.isin(values, (0, 1)).all()))


def _made_up(name: str, values: Array, special: list[int]) -> Array:
    """Random values in a field's range. Masks, positions and special tokens stay as they are."""
    if _stays_real(name, values):
        return values
    drawn = random.uniform(0, name, 0, 0, values.size).reshape(values.shape).astype(np.float64)
    if values.dtype.kind == "b":
        return drawn < 0.5
    if values.dtype.kind == "f":
        finite = values[np.isfinite(values)]
        low, high = np.floor(finite.min(initial=0)), np.ceil(finite.max(initial=0))
        return np.asarray(low + drawn * (high - low), values.dtype)
    is_kept = (values < 0) | (np.isin(values, special) & (values.ndim > 1))
    if is_kept.all():
        return values
    largest = values[~is_kept].max()
    ids = (drawn * (largest + 1.0)).astype(values.dtype)
    ids = np.where(is_kept, values, np.where(np.isin(ids, special), largest, ids))
    return np.sort(ids) if "box" in name else ids  # No box may end before it begins.


def kept_rows(sources: Sources) -> Batch | None:
    if sources.kept_rows is None:
        return None
    fields = msgspec.convert(sources.kept_rows, dict[str, Constant])
    return {name: values.array() for name, values in fields.items()}


def chosen_rows(graph: Graph, data: Dataset, config: Table, most: int = _MOST) -> Batch:
    """A few rows of a sample of `data`, from the least to the most padded."""
    if any(data.fields.get(name) != field for name, field in graph.fields.items()):
        raise Refused(f"The model reads {graph.fields}, but the data has {dict(data.fields)}.")
    sample = data.read(indices := _spread(len(data), ROWS_SEARCHED))
    padding = np.zeros(len(indices), np.int64)
    for name, field in graph.fields.items():
        values = sample[name].reshape(len(indices), -1)
        if "mask" in name:
            padding += (values == 0).sum(1)
        elif field.dtype == "int32" and field.shape:
            padding += (values == config.get("pad_token_id")).sum(1)
    sample = {name: sample[name].astype(x.dtype) for name, x in graph.fields.items()}
    count = max(most_rows(graph, min(most, _MOST)), _LEAST)
    chosen = np.argsort(padding, kind="stable")[_spread(len(indices), count)]
    return {name: values[chosen] for name, values in sample.items()}


def _spread(size: int, most: int) -> NDArray[np.int64]:
    """Evenly spaced indices below `size`, with the first and the last."""
    return np.linspace(0, size - 1, min(size, most)).round().astype(np.int64)
