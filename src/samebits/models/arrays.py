"""Starting weights from arrays in memory. A run keeps its own copy, since no file holds them."""

import copy
import math
import warnings
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cached_property
from typing import Any, Self

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Table
from samebits.data import Memo
from samebits.errors import Refused
from samebits.graph.nodes import Data, Field, ParameterInfo
from samebits.models.architecture import built_in_part
from samebits.models.gpt2 import GPT2
from samebits.models.hf import gpt2, llama
from samebits.models.llama import Llama
from samebits.models.vocabulary import can_grow, grown
from samebits.text import first_few

_PIECE_BYTES = 4 << 20


class SourceRows(Data, frozen=True):
    """A parameter is the rows from `start` on of a source's tensor, or of its transpose."""

    tensor: str
    transposed: bool = False
    start: int = 0


class StoredArray(Data, frozen=True):
    """An array, in pieces of `rows` rows that are named by their hashes."""

    shape: tuple[int, ...]
    dtype: str
    rows: int
    pieces: tuple[str, ...]


class WeightsIndex(Data, frozen=True):
    """What a run stores of its starting weights. Its hash is their fingerprint.

    `parameters` are as the graph has them, and `rest` are the source's tensors that none takes.
    `shapes` has every name of the source, and `aliases` those that are tied to another.
    """

    parameters: dict[str, StoredArray]
    places: dict[str, SourceRows]
    rest: dict[str, StoredArray]
    shapes: dict[str, tuple[int, ...]]
    aliases: dict[str, str]

    def encode(self) -> bytes:
        return msgspec.json.encode(self, order="sorted")


class Placed(nn.Module):
    """A model that came from elsewhere, and knows where its parameters lie in the source."""

    places: dict[str, SourceRows]
    aliases: dict[str, str]
    buffers: set[str]

    def prepare(self, fields: Mapping[str, Field], batch: int) -> Table:
        """Gets ready to be traced for such a batch. Returns what the run should record of that."""
        raise NotImplementedError


def kept_in_the_run(sources: Table) -> bool:
    """Whether a run with these sources has its own copy of its starting weights."""
    model = sources.get("model", {})
    return "captured_with" in sources or model == {"kind": "stored"} or "weights" in model


def as_array(value: Any) -> NDArray[Any]:
    """A copy of an array or a PyTorch tensor, with floats as float32."""
    if hasattr(value, "detach"):
        value = value.detach().cpu()
        value = (value.float() if value.is_floating_point() else value).numpy()
    array = np.asarray(value)
    if array.dtype.kind not in "fiub":
        raise Refused(f"Weights must be arrays of real numbers, not a {type(value).__name__}.")
    return np.array(array, np.float32 if array.dtype.kind == "f" else None, order="C")


def published_places(prefix: str, model: Llama | GPT2) -> dict[str, SourceRows]:
    """Where transformers has the parameters of a built-in model, whose names have a `prefix`."""
    places = {}
    for name, parameter in model.named_parameters():
        place = (gpt2 if isinstance(model, GPT2) else llama).place(name)
        start = place.part * parameter.shape[0]
        places[prefix + name] = SourceRows(place.tensor, place.transposed, start)
    return places


def source_places(model: nn.Module) -> dict[str, SourceRows]:
    """Where PyTorch or transformers has the parameters of a model, or of the Llama in it."""
    if isinstance(model, Placed):
        return model.places
    found = built_in_part(model)
    return published_places(*found) if found else {}


def _places(model: nn.Module, given: Collection[str]) -> dict[str, SourceRows]:
    rows = {id(part.weight) for _, part in model.named_parts() if isinstance(part, nn.RowLinear)}
    own = {name: SourceRows(name, id(value) in rows) for name, value in model.named_parameters()}
    theirs = source_places(model)
    by_own_names = not isinstance(model, Placed) and any(name in given for name in theirs)
    return own if by_own_names else own | theirs


def _pieces(array: NDArray[Any]) -> tuple[int, Iterator[NDArray[Any]]]:
    array = np.atleast_1d(array)
    rows = max(1, _PIECE_BYTES // max(1, array.itemsize * math.prod(array.shape[1:])))
    return rows, (np.ascontiguousarray(array[at : at + rows]) for at in range(0, len(array), rows))


def _entry(array: NDArray[Any]) -> StoredArray:
    rows, pieces = _pieces(array)
    hashes = tuple(blake3(piece.tobytes()).hexdigest() for piece in pieces)
    return StoredArray(array.shape, array.dtype.name, rows, hashes)


class FromArrays:
    """Arrays by name. A linear layer's weight is [outputs, inputs], as in PyTorch."""

    def __init__(self, arrays: Mapping[str, Any], aliases: Mapping[str, str] | None = None) -> None:
        self.origin: Table = {"kind": "stored"}
        self._aliases = dict(aliases or {})
        self._arrays = {k: as_array(value) for k, value in arrays.items() if k not in self._aliases}
        self._places: dict[str, SourceRows] = {}
        self._rows: dict[str, int] = {}
        self._buffers: Collection[str] = ()
        self.new_tensors: set[str] = set()  # those that aren't as the base model has them

    def __contains__(self, name: str) -> bool:
        return name in self._rows

    def lacks(self, name: str) -> bool:
        return name not in self or self._places[name].tensor in self.new_tensors

    def arrays(self) -> dict[str, NDArray[Any]]:
        return self._arrays

    def _copy(self) -> Self:
        twin = copy.copy(self)
        vars(twin).pop("index", None)
        return twin

    def meant_for(self, model: nn.Module) -> "FromArrays":
        meant = self._copy()
        meant._places = _places(model, self._arrays)
        if isinstance(model, Placed):
            meant._aliases, meant._buffers = model.aliases, model.buffers
            # A file may hold tied weights under any one of their names.
            meant._arrays = {model.aliases.get(name, name): x for name, x in self._arrays.items()}
        elif found := built_in_part(model):
            prefix, needed = found[0], found[1].embed.weight.shape
            for name in {f"{prefix}embed.weight", f"{prefix}head.weight"} & meant._places.keys():
                rows = self._arrays.get(tensor := meant._places[name].tensor)
                if rows is not None and can_grow(rows.shape, needed):
                    meant._arrays = meant._arrays | {tensor: grown(rows, needed[0])}
                    meant.new_tensors = meant.new_tensors | {tensor}
        return meant

    def fitted(self, parameters: Sequence[ParameterInfo]) -> "FromArrays":
        fitted = self._copy()
        places = {
            info.name: self._places.get(info.name, SourceRows(info.name)) for info in parameters
        }
        fitted._places = {
            name: part for name, part in places.items() if part.tensor in self._arrays
        }
        fitted._rows = {info.name: info.rows for info in parameters if info.name in fitted._places}
        missing = [part.tensor for name, part in places.items() if name not in fitted._rows]
        if not fitted._rows:
            raise Refused(
                f"None of the model's parameters is in the weights. It has names like "
                f"{', '.join(missing[:3])}, and they have {', '.join(list(self._arrays)[:3])}."
            )
        if missing:
            warnings.warn(
                f"{len(missing)} parameters are missing from the weights, and start from their "
                f"initializers: {first_few(missing, 5)}",
                stacklevel=3,
            )
        totals: Counter[str] = Counter()
        for name, part in fitted._places.items():
            totals[part.tensor] += fitted._rows[name]
        for info in parameters:
            if info.name in fitted:
                part = places[info.name]
                stored = totals[part.tensor], *info.shape[1:]
                shape = stored[::-1] if part.transposed else stored
                if (found := self._arrays[part.tensor].shape or (1,)) != shape:
                    raise Refused(
                        f"{part.tensor} has the shape {found} in the weights, but the model needs "
                        f"{shape}. To start a layer afresh, leave it out of the weights."
                    )
        return fitted

    def _rest(self) -> dict[str, NDArray[Any]]:
        taken = {part.tensor for part in self._places.values()}
        return {name: array for name, array in self._arrays.items() if name not in taken}

    def rest(self, name: str) -> NDArray[Any]:
        """One of the source's tensors that no parameter takes."""
        return self._arrays[name]

    @property
    def unused(self) -> list[str]:
        return sorted(self._rest().keys() - set(self._buffers))

    def _stored(self, name: str) -> NDArray[np.float32]:
        part = self._places[name]
        array = np.atleast_1d(self._arrays[part.tensor]).astype(np.float32, copy=False)
        return (array.T if part.transposed else array)[part.start :][: self._rows[name]]

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        return np.array(self._stored(name)[start:stop], order="C")

    @cached_property
    def index(self) -> WeightsIndex:
        return WeightsIndex(
            {name: _entry(self._stored(name)) for name in self._rows},
            {name: self._places[name] for name in self._rows},
            {name: _entry(array) for name, array in self._rest().items()},
            {name: array.shape for name, array in self._arrays.items()},
            self._aliases,
        )

    def pieces(self) -> Iterator[tuple[str, NDArray[Any]]]:
        """The pieces that the index names, with their hashes."""
        arrays = [(self.index.parameters[name], self._stored(name)) for name in self._rows]
        arrays += [(self.index.rest[name], array) for name, array in self._rest().items()]
        for entry, array in arrays:
            yield from zip(entry.pieces, _pieces(array)[1], strict=True)

    def seal(self, memo: Memo | None = None) -> str:
        return blake3(self.index.encode()).hexdigest()
