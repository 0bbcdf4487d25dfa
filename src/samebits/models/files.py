"""Arrays from a safetensors file, or from a folder of them such as an export."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.config import Table
from samebits.data import hub
from samebits.errors import Refused
from samebits.models.arrays import QUANTIZED, FromArrays
from samebits.models.hf.folder import CONFIG, PROVENANCE
from samebits.models.hf.load import WEIGHTS, link_outside, weight_files
from samebits.models.hf.tensors import ALL_TYPES, read_header, upcast
from samebits.userfiles import opened


def from_files(path: Path) -> FromArrays:
    """Starting weights from a safetensors file, or from a folder of them."""
    weights = FromArrays(read_arrays(path))
    folder = path if path.is_dir() else path.parent
    provenance = _provenance(folder)
    exported = (path / WEIGHTS if path.is_dir() else path).name in provenance.get("files", ())
    weights.by_any_holder = exported and "edition" not in provenance
    if path.is_dir():
        weights.flaw = link_outside(path)
    if (path / CONFIG).exists() and hub.read_json(path / CONFIG).get("quantization_config"):
        weights.flaw = QUANTIZED.format(f"{path / CONFIG} has a quantization_config")
    return weights


def read_arrays(path: Path) -> dict[str, NDArray[Any]]:
    """Every tensor by name. An export's `RowLinear` weights are transposed to [outputs, inputs]."""
    folder = path if path.is_dir() else path.parent
    arrays = {}
    for file in weight_files(path) if path.is_dir() else [path]:
        transposed = _by_inputs(folder, file)
        with opened(file) as stream:
            for name, entry in read_header(file)[1].items():
                start, stop = entry.data_offsets
                if entry.dtype not in ALL_TYPES:
                    raise Refused(
                        f"{name} in {file} is {entry.dtype}. Supported: {', '.join(ALL_TYPES)}."
                    )
                stream.seek(start)
                try:
                    array = np.frombuffer(stream.read(max(stop - start, 0)), ALL_TYPES[entry.dtype])
                    array = array.reshape(entry.shape)
                except ValueError:
                    raise Refused(f"{file} has a damaged header, at {name}.") from None
                array = upcast(array) if entry.dtype == "BF16" else array
                arrays[name] = array.T if name in transposed else array
    return arrays


def _provenance(folder: Path) -> Table:
    return hub.read_json(folder / PROVENANCE) if (folder / PROVENANCE).exists() else {}


def _by_inputs(folder: Path, file: Path) -> list[str]:
    provenance = _provenance(folder)
    return list(provenance.get("by_inputs", ())) if file.name in provenance.get("files", ()) else []
