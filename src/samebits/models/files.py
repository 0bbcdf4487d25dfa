"""Arrays from a safetensors file, or from a folder of them such as an export."""

from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from samebits.config import Table
from samebits.data import hub
from samebits.data.bucket import exists
from samebits.interop.hf.folder import CONFIG, PROVENANCE
from samebits.interop.hf.load import WEIGHTS, link_outside, weight_files
from samebits.models.arrays import QUANTIZED, FromArrays
from samebits.models.lazy_arrays import LazyArray, are_too_large_to_hold, arrays_in


def from_files(path: Path) -> FromArrays:
    """Starting weights from a safetensors file, or from a folder of them."""
    lazy = _lazy_arrays(path)
    weights = FromArrays(lazy if are_too_large_to_hold(lazy.values()) else read_arrays(path))
    folder = path if path.is_dir() else path.parent
    provenance = _provenance(folder)
    exported = (path / WEIGHTS if path.is_dir() else path).name in provenance.get("files", ())
    weights.by_any_holder = exported and "edition" not in provenance
    if path.is_dir():
        weights.flaw = link_outside(path)
    if exists(path / CONFIG) and hub.read_json(path / CONFIG).get("quantization_config"):
        weights.flaw = QUANTIZED.format(f"{path / CONFIG} has a quantization_config")
    return weights


def read_arrays(path: Path) -> dict[str, NDArray[Any]]:
    return {name: array.read() for name, array in _lazy_arrays(path).items()}


def _lazy_arrays(path: Path) -> dict[str, LazyArray]:
    """Every tensor by name. An export's `RowLinear` weights are transposed to [outputs, inputs]."""
    folder = path if path.is_dir() else path.parent
    arrays = {}
    for file in weight_files(path) if path.is_dir() else [path]:
        by_inputs = _by_inputs(folder, file)
        for name, array in arrays_in(file).items():
            arrays[name] = _transposed(array) if name in by_inputs else array
    return arrays


def _transposed(array: LazyArray) -> LazyArray:
    return LazyArray(array.shape[::-1], array.dtype, lambda: array.read().T)


def _provenance(folder: Path) -> Table:
    return hub.read_json(folder / PROVENANCE) if exists(folder / PROVENANCE) else {}


def _by_inputs(folder: Path, file: Path) -> list[str]:
    provenance = _provenance(folder)
    return list(provenance.get("by_inputs", ())) if file.name in provenance.get("files", ()) else []
