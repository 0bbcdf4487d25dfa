"""Arrays from a safetensors file, or from a folder of them such as an export."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.data import hub
from samebits.errors import Refused
from samebits.models.hf.folder import PROVENANCE
from samebits.models.hf.load import weight_files
from samebits.models.hf.tensors import TYPES, read_header, upcast
from samebits.userfiles import opened

_OTHER_TYPES = {"F64": "<f8", "I64": "<i8", "I32": "<i4", "I16": "<i2", "I8": "i1", "U8": "u1"}
_TYPES = {**TYPES, "BOOL": np.dtype(bool)} | {k: np.dtype(v) for k, v in _OTHER_TYPES.items()}


def read_arrays(path: Path) -> dict[str, NDArray[Any]]:
    """Every tensor by name. An export's `RowLinear` weights are transposed to [outputs, inputs]."""
    folder = path if path.is_dir() else path.parent
    arrays = {}
    for file in weight_files(path) if path.is_dir() else [path]:
        transposed = _by_inputs(folder, file)
        with opened(file) as stream:
            for name, entry in read_header(file)[1].items():
                start, stop = entry.data_offsets
                if entry.dtype not in _TYPES:
                    raise Refused(
                        f"{name} in {file} is {entry.dtype}. Supported: {', '.join(_TYPES)}."
                    )
                stream.seek(start)
                try:
                    array = np.frombuffer(stream.read(max(stop - start, 0)), _TYPES[entry.dtype])
                    array = array.reshape(entry.shape)
                except ValueError:
                    raise Refused(f"{file} has a damaged header, at {name}.") from None
                array = upcast(array) if entry.dtype == "BF16" else array
                arrays[name] = array.T if name in transposed else array
    return arrays


def _by_inputs(folder: Path, file: Path) -> list[str]:
    provenance = hub.read_json(folder / PROVENANCE) if (folder / PROVENANCE).exists() else {}
    return list(provenance.get("by_inputs", ())) if file.name in provenance.get("files", ()) else []
