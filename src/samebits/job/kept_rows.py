"""The few rows of its data that a run of a transformers model keeps, to check its exports."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from samebits.config import Table
from samebits.data.dataset import Batch, Dataset
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Constant
from samebits.job.comparison import ROWS_SEARCHED, most_rows
from samebits.models.pytorch.transformers_models import MODELS, TransformersModel

KEPT_ROWS = "kept_rows"  # in the sources: each field's values
_MOST, _LEAST = 8, 2  # rows
_MOST_BYTES = 2 << 20


def rows_to_keep(graph: Graph, data: Dataset, sources: Table) -> Table:
    """The key for a run's sources. There is none for large rows, or if no export needs them."""
    models = msgspec.convert(sources.get(MODELS, ()), list[TransformersModel])
    if KEPT_ROWS in sources or data.is_fed or not any(model.stock_class for model in models):
        return {}
    row_bytes = sum(np.empty(x.shape, x.dtype).nbytes for x in graph.fields.values())
    if _LEAST * row_bytes > _MOST_BYTES:
        return {}
    rows = chosen_rows(graph, data, models[0].config, min(_MOST, _MOST_BYTES // row_bytes))
    kept = {k: Constant(x.shape, graph.fields[k].dtype, x.tobytes()) for k, x in rows.items()}
    return {KEPT_ROWS: msgspec.to_builtins(kept)}


def kept_rows(sources: Table) -> Batch | None:
    if KEPT_ROWS not in sources:
        return None
    fields = msgspec.convert(sources[KEPT_ROWS], dict[str, Constant])
    return {name: values.array() for name, values in fields.items()}


def chosen_rows(graph: Graph, data: Dataset, config: Table, most: int = _MOST) -> Batch:
    """A few rows of a sample of `data`, from the least padded to the most padded."""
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
    count = max(most_rows(graph, most), _LEAST)
    chosen = np.argsort(padding, kind="stable")[_spread(len(indices), count)]
    return {name: sample[name][chosen].astype(x.dtype) for name, x in graph.fields.items()}


def _spread(size: int, most: int) -> NDArray[np.int64]:
    """Evenly spaced indices below `size`, with the first and the last."""
    return np.linspace(0, size - 1, min(size, most)).round().astype(np.int64)
