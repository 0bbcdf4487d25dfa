"""Starting weights from arrays by name, of which a run keeps its own copy."""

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
from samebits.arithmetic import random
from samebits.config import Table
from samebits.data import Memo
from samebits.errors import Refused
from samebits.graph.nodes import Data, ParameterInfo
from samebits.interop.hf.tensors import transposed
from samebits.models.architecture import built_in_part
from samebits.models.lazy_arrays import LazyArray, lazy_values
from samebits.models.places import Placed, SourceRows, given_places
from samebits.models.vocabulary import can_grow, grown
from samebits.sources import Sources
from samebits.text import first_few

_PIECE_BYTES = 4 << 20
QUANTIZED = "The weights are quantized: {}. Start from a copy of the model that isn't."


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


def kept_in_the_run(sources: Sources) -> bool:
    """Whether a run with these sources has its own copy of its starting weights."""
    model = sources.model
    from_memory = bool(sources.captured_with) or model == {"kind": "stored"}
    return from_memory or "weights" in model or "beside" in model


def as_array(value: Any) -> NDArray[Any]:
    """A copy of an array or a PyTorch tensor, with floats as float32."""
    if hasattr(value, "detach"):
        value = value.detach().cpu().to_dense()
        value = (value.float() if value.is_floating_point() else value).numpy()
    array = np.asarray(value)
    if array.dtype.kind not in "fiub":
        raise Refused(f"Weights must be arrays of real numbers, not a {type(value).__name__}.")
    return np.array(array, np.float32 if array.dtype.kind == "f" else None, order="C")


def drawn(seed: int, name: str, count: int, deviation: float) -> NDArray[Any]:
    """The first values of a matrix that a published model lacks, such as a classifier's head."""
    return random.normal(seed, name, 0, 0, count) * deviation


def _copy_of(value: Any) -> NDArray[Any] | LazyArray:
    """Like `as_array`, but what is still in its file stays there."""
    return lazy_values(value) or as_array(value)


def _is_quantized(value: Any) -> bool:
    """Numbers of 8 bits stand for weights only with their scales."""
    dtype = getattr(value, "dtype", None)
    return getattr(dtype, "itemsize", None) == 1 and "bool" not in str(dtype)


def _pieces(array: NDArray[Any]) -> tuple[int, Iterator[NDArray[Any]]]:
    array = np.atleast_1d(array)
    rows = max(1, _PIECE_BYTES // max(1, array.itemsize * math.prod(array.shape[1:])))
    return rows, (in_c_order(array[at : at + rows]) for at in range(0, len(array), rows))


def in_c_order(array: NDArray[Any]) -> NDArray[Any]:
    return array if array.flags.c_contiguous else transposed(array.T)


def _entry(array: NDArray[Any]) -> StoredArray:
    rows, pieces = _pieces(array)
    hashes = tuple(blake3(piece.tobytes()).hexdigest() for piece in pieces)
    return StoredArray(array.shape, array.dtype.name, rows, hashes)


class FromArrays:
    """Arrays by name. A linear layer's weight is [outputs, inputs], as in PyTorch.

    `flaw` says why a job refuses them. With a `new_run_flaw` it can only resume a stored run.
    """

    def __init__(self, arrays: Mapping[str, Any], aliases: Mapping[str, str] | None = None) -> None:
        self.origin: Table = {"kind": "stored"}
        self._aliases = dict(aliases or {})
        self._arrays = {k: _copy_of(value) for k, value in arrays.items() if k not in self._aliases}
        self._places: dict[str, SourceRows] = {}
        self._rows: dict[str, int] = {}
        self._last: tuple[str, NDArray[np.float32]] | None = None
        self._buffers: Collection[str] = ()
        self._quantized = {name for name, value in arrays.items() if _is_quantized(value)}
        self.new_tensors: set[str] = set()  # those that aren't as the base model has them
        self.drawn: set[str] = set()  # those of them that its files lack
        self.tied: dict[str, list[SourceRows]] = {}  # a parameter's other places in the source
        self.flaw: str | None = None
        self.new_run_flaw: str | None = None
        self.absent: dict[str, str] = {}  # for made-up tensors, the flaw if the graph reads them
        self.lacking_buffers: dict[str, str] = {}  # likewise, but a new run's flaw
        self.ambiguity: str | None = None  # a flaw that doesn't concern the base of an adapter
        self.by_any_holder = False  # see own_places
        self.lineage: list[Sources] = []  # what their source hands on, as in `trained.lineage`
        self.loaded_config: Table = {}  # that of their published module, before any edit
        self.deviations: dict[str, float] = {}  # of the matrices that `drawn` gave
        self.seed = 0  # of those

    def __contains__(self, name: str) -> bool:
        return name in self._rows

    def lacks(self, name: str) -> bool:
        return name not in self or self._places[name].tensor in self.new_tensors

    def arrays(self) -> dict[str, NDArray[Any] | LazyArray]:
        return self._arrays

    def _copy(self) -> Self:
        twin = copy.copy(self)
        vars(twin).pop("index", None)
        twin._last = None
        return twin

    def renamed(self, names: Mapping[str, str]) -> Self:
        twin = self._copy()
        twin._arrays = {names.get(name, name): x for name, x in self._arrays.items()}
        twin._quantized = {names.get(name, name) for name in self._quantized}
        return twin

    def completed(self, arrays: Mapping[str, Any]) -> Self:
        """With these tensors too, which the source lacks."""
        twin = self._copy()
        twin._arrays = self._arrays | {name: _copy_of(x) for name, x in arrays.items()}
        return twin

    def with_seed(self, seed: int) -> Self:
        """With the matrices that the source lacks drawn from this seed."""
        twin = self._copy()
        twin._arrays = dict(self._arrays)
        twin.seed = seed if self.deviations else 0
        for name in self.deviations.keys() & self._arrays.keys():
            shape = self._arrays[name].shape
            values = drawn(seed, name, math.prod(shape), self.deviations[name])
            twin._arrays[name] = values.reshape(shape)
        return twin

    def converted(self, arrays: Mapping[str, Any]) -> Self:
        """With these tensors, which were made of the source's, in their place."""
        twin = self._copy()
        twin._arrays = {name: _copy_of(x) for name, x in arrays.items()}
        if self._quantized:
            twin.flaw = self.flaw or QUANTIZED.format(f"{min(self._quantized)} has 8 bits")
        return twin

    def meant_for(self, model: nn.Module) -> "FromArrays":
        meant = self._copy()
        if isinstance(model, Placed):
            meant._take_ties_of(model)
            return meant
        places = given_places(model, self._arrays, self.by_any_holder)
        meant._places = {name: found[0] for name, found in places.items() if found}
        meant.tied = {name: found[1:] for name, found in places.items() if found[1:]}
        rows = {name: parameter.shape[0] for name, parameter in model.named_parameters()}
        for name, others in meant.tied.items():
            for other in others:
                meant._require_equal(meant._places[name], other, rows[name])
        if found := built_in_part(model):
            prefix, needed = found[0], found[1].embed.weight.shape
            for name in {f"{prefix}embed.weight", f"{prefix}head.weight"} & meant._places.keys():
                known = self._arrays[tensor := meant._places[name].tensor]
                if can_grow(known.shape, needed):
                    meant._arrays = meant._arrays | {tensor: grown(np.asarray(known), needed[0])}
                    meant.new_tensors = meant.new_tensors | {tensor}
        return meant

    def _take_ties_of(self, model: Placed) -> None:
        """Gives tied weights the model's name for them. A file may have any of their names."""
        self._places, self._aliases, self._buffers = model.places, model.aliases, model.buffers
        names: dict[str, str] = {}
        for name in self._arrays:
            if (first := names.setdefault(model.aliases.get(name, name), name)) != name:
                self._require_equal(SourceRows(first), SourceRows(name))
        self._arrays = {model.aliases.get(name, name): x for name, x in self._arrays.items()}

    def _require_equal(self, first: SourceRows, other: SourceRows, rows: int | None = None) -> None:
        a, b = (self._at(place)[:rows] for place in (first, other))
        ignored = other.tensor in self.origin.get("ignore", ())
        if not ignored and not np.array_equal(a, b, equal_nan=True):
            self.flaw = self.flaw or (
                f"{first.tensor} and {other.tensor} differ in the weights, but are one parameter "
                "of the model. Untie the model to keep both, or leave one out of the weights."
            )

    def _at(self, place: SourceRows) -> NDArray[Any]:
        return place.rows_in(np.asarray(self._arrays[place.tensor]))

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
        if quantized := self._quantized & {part.tensor for part in fitted._places.values()}:
            fitted.flaw = self.flaw or QUANTIZED.format(f"{min(quantized)} has 8 bits")
        if absent := self.absent.keys() & {part.tensor for part in fitted._places.values()}:
            fitted.flaw = self.flaw or self.absent[min(absent)]
        totals: Counter[str] = Counter()
        for name, part in fitted._places.items():
            totals[part.tensor] += fitted._rows[name]
        for info in parameters:
            if info.name in fitted:
                part = places[info.name]
                shape = part.source_shape((totals[part.tensor], *info.shape[1:]))
                if (found := self._arrays[part.tensor].shape or (1,)) != shape:
                    raise Refused(
                        f"{part.tensor} has the shape {found} in the weights, but the model needs "
                        f"{shape}. To start a layer afresh, leave it out of the weights."
                    )
        lacking = (self.lacking_buffers.get(part.tensor) for part in fitted._places.values())
        flaws = *lacking, fitted._misnamed(parameters)
        fitted.new_run_flaw = next(filter(None, flaws), None)
        return fitted

    def _misnamed(self, parameters: Sequence[ParameterInfo]) -> str | None:
        """A refusal's text, if a tensor that nothing takes could be a parameter that has none."""
        unused = {tuple(sorted(self._arrays[name].shape)): name for name in reversed(self.unused)}
        for info in parameters:
            if info.name not in self and (name := unused.get(tuple(sorted(info.real_shape)))):
                return (
                    f"The weights lack {info.name}, and have an unused {name} of its size. If that "
                    "is meant for it, give it that name. To start it afresh, leave that out: for a "
                    "run, delete it from the dict that samebits.state_dict gives, and pass that."
                )
        return None

    def _rest(self) -> list[str]:
        taken = {part.tensor for part in self._places.values()}
        return [name for name in self._arrays if name not in taken]

    def rest(self, name: str) -> NDArray[Any]:
        """One of the source's tensors that no parameter takes."""
        return np.asarray(self._arrays[name])

    @property
    def unused(self) -> list[str]:
        tied = {place.tensor for name in self._rows for place in self.tied.get(name, ())}
        return sorted(set(self._rest()) - set(self._buffers) - tied)

    def _stored(self, name: str) -> NDArray[np.float32]:
        return self._at(self._places[name])[: self._rows[name]].astype(np.float32, copy=False)

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        """Callers go through a parameter in blocks, so it is kept until its last row is read."""
        last = self._last
        whole = last[1] if last and last[0] == name else self._stored(name)
        self._last = (name, whole) if stop < len(whole) else None
        return np.array(whole[start:stop], order="C")

    @cached_property
    def index(self) -> WeightsIndex:
        return WeightsIndex(
            {name: _entry(self._stored(name)) for name in self._rows},
            {name: self._places[name] for name in self._rows},
            {name: _entry(self.rest(name)) for name in self._rest()},
            {name: array.shape for name, array in self._arrays.items()},
            self._aliases,
        )

    def pieces(self) -> Iterator[tuple[str, NDArray[Any]]]:
        """The pieces that the index names, with their hashes."""
        for name, entry in self.index.parameters.items():
            yield from zip(entry.pieces, _pieces(self._stored(name))[1], strict=True)
        for name, entry in self.index.rest.items():
            yield from zip(entry.pieces, _pieces(self.rest(name))[1], strict=True)

    def seal(self, memo: Memo | None = None) -> str:
        return blake3(self.index.encode()).hexdigest()
