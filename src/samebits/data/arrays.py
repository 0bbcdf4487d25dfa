"""Datasets that are not tokens: named arrays, and users' own classes."""

import copy
import math
import os
from collections.abc import Container, Mapping
from contextlib import AbstractContextManager
from functools import cached_property
from itertools import islice, product
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray
from xxhash import xxh3_64_intdigest

from samebits.arithmetic.float_mode import OwnMode, is_standard
from samebits.data.chunks import CheckedFiles, Memo, fingerprint_of, memo_for, sealed_as_a_file
from samebits.data.dataset import Batch, Dataset, Indices, split_off
from samebits.data.formats import open_npy
from samebits.data.in_script import InScript, note_row
from samebits.data.memo import confirmed
from samebits.data.threads import callers_threads, one_thread
from samebits.errors import Refused
from samebits.graph.nodes import DTYPES, Field
from samebits.userfiles import expanded


class Indexable(Protocol):
    """A dataset as PyTorch has them. A row is a dict of arrays, or a pair (inputs, targets)."""

    def __len__(self) -> int: ...

    def __getitem__(self, index: int, /) -> Any: ...


Source = Dataset | Mapping[str, ArrayLike] | Indexable
ONLY_SAMPLED = " Only some rows are compared, so the last steps may have read changed ones."
_SAMPLED = 16  # rows with a hash, of a class that states its fingerprint
_BETWEEN_PROBES = 16  # rows with no hash, after which one with a hash is read again
_VALUES_AT_ONCE = 1 << 22
_MOST_FORMS = 1024  # choices of which arrays were mapped
_MASKED = (
    "has masked values, which would be read as if they were not. Replace them with its filled "
    "method, and give the mask as a field of its own."
)


def as_dataset(source: Source, may_be_fed: bool = False) -> Dataset:
    """A dataset from anything that may stand for one."""
    if isinstance(source, Dataset):
        if source.is_fed and not may_be_fed:
            raise Refused(
                "A Feed has no rows until a run trains, so it can only be all of a job's training "
                "data. It can't be mixed, split, held out or scored. Let its function mix in other "
                "rows, and hold out ordinary arrays."
            )
        return source
    if isinstance(source, Mapping):
        return Arrays(**source)
    if isinstance(source, str) or not all(hasattr(source, f) for f in ("__len__", "__getitem__")):
        raise Refused(
            f"A {type(source).__name__} is not a dataset. Pass Tokens, Arrays, or an object with "
            "__len__ and __getitem__."
        )
    return InScript(_MapStyle(source, OwnMode()))


def hold_out(source: Source, rows: int) -> tuple[Dataset, Dataset]:
    """A training set and a held-out set, which has the last `rows` rows of `source`."""
    return split_off(as_dataset(source), rows)


class Arrays(Dataset):
    """Named arrays with one row for each sample. A path stands for a memory-mapped `.npy` file."""

    _swapped: frozenset[str] = frozenset()  # Each is sealed as mapped if it isn't, or the reverse.

    def __init__(self, /, **arrays: ArrayLike | os.PathLike[str]) -> None:
        self._columns = {
            name: _Mapped(name, Path(array))
            if isinstance(array, str | os.PathLike)
            else _InMemory(name, array)
            for name, array in sorted(arrays.items())
        }
        lengths = {name: column.shape[0] for name, column in self._columns.items()}
        if len(set(lengths.values())) != 1 or 0 in lengths.values():
            raise Refused(f"Arrays need the same number of rows, at least one, but have {lengths}.")
        self._rows = max(lengths.values())
        self.fields = {
            name: Field(column.shape[1:], column.dtype) for name, column in self._columns.items()
        }

    def __len__(self) -> int:
        return self._rows

    def read(self, indices: Indices) -> Batch:
        return {name: column.read(indices) for name, column in self._columns.items()}

    def as_the_callers(self) -> Dataset:
        columns = {name: column.callers or column for name, column in self._columns.items()}
        if columns == self._columns:
            return self
        callers = copy.copy(self)
        callers._columns, callers.is_callers = columns, True
        return callers

    def seal(self, memo: Memo | None = None) -> str:
        seals = {name: each.seal(memo_for(memo, name)) for name, each in self._columns.items()}
        return self._fingerprint(seals, self._swapped)

    def known_as(self, known: Container[str], memo: Memo | None) -> Dataset:
        # An audit hashes the files anew, so only a copy may take the memo's hashes.
        other = copy.copy(self)
        other._columns = {name: each.unsealed_copy() for name, each in self._columns.items()}
        if confirmed(other.seal, known, memo) in known:
            return self
        seals = {name: each.seal(None) for name, each in other._columns.items()}
        choices = product(*([{name}, set()] for name in seals))
        for choice in islice(choices, _MOST_FORMS):
            other._swapped = frozenset().union(*choice)
            if other._fingerprint(seals, other._swapped) in known:
                return other
        return self

    def _fingerprint(self, seals: dict[str, str], swapped: frozenset[str]) -> str:
        seals = seals | {name: self._columns[name].other_seal for name in swapped}
        parts = (fingerprint_of(name, *x.shape, seals[name]) for name, x in self._columns.items())
        return fingerprint_of("arrays", *parts)


class _InMemory:
    """A copy of an array, so that later changes to the original can't reach training."""

    callers: "_InMemory | None" = None  # as release 0.3.0 took it, if that differs

    def __init__(self, name: str, array: ArrayLike) -> None:
        self._where, self._is_masked = f"The array {name}", _is_masked(array)
        self._array = OwnMode().call(_as_field, array, self._where)
        if not self._array.ndim:
            raise Refused(f"The array {name} is one number. It needs a row for each sample.")
        self.shape, self.dtype = self._array.shape, DTYPES[self._array.dtype.kind]
        saved = np.ascontiguousarray(array) if isinstance(array, np.ndarray) else self._array
        self.other_seal = fingerprint_of(saved.dtype.str, sealed_as_a_file(_bytes_of(saved)))
        if self._is_masked or not is_standard():
            callers = copy.copy(self)
            callers._array, callers._is_masked = _as_field(array, self._where), False
            if self._is_masked or callers.seal(None) != self.seal(None):
                self.callers = callers

    def read(self, indices: Indices) -> NDArray[Any]:
        return self._array[indices]

    def seal(self, memo: Memo | None) -> str:
        if self._is_masked:
            raise Refused(f"{self._where} {_MASKED}")
        return fingerprint_of(self.dtype, blake3(_bytes_of(self._array)).hexdigest())

    def unsealed_copy(self) -> "_InMemory":
        return self


class _Mapped:
    callers = None

    def __init__(self, name: str, path: Path) -> None:
        self._file = open_npy(expanded(path).absolute())
        self._bytes = CheckedFiles([self._file.extent])
        self.shape, self.dtype = self._file.shape, DTYPES[self._file.dtype.kind]

    def read(self, indices: Indices) -> NDArray[Any]:
        data = b"".join(self._range(index, index + 1) for index in indices.tolist())
        return self._decoded(data, len(indices))

    def seal(self, memo: Memo | None) -> str:
        return fingerprint_of(self._file.dtype.str, self._bytes.seal(memo))

    def unsealed_copy(self) -> "_Mapped":
        """A copy that is sealed by itself."""
        other = copy.copy(self)
        other._bytes = CheckedFiles([self._file.extent])
        return other

    @cached_property
    def other_seal(self) -> str:
        """The fingerprint that the same array would have in memory."""
        hashed, rows = blake3(), self.shape[0]
        at_once = _VALUES_AT_ONCE // (math.prod(self.shape[1:]) + 1) + 1
        for start in range(0, rows, at_once):
            stop = min(start + at_once, rows)
            hashed.update(_bytes_of(self._decoded(self._range(start, stop), stop - start)))
        return fingerprint_of(self.dtype, hashed.hexdigest())

    def _range(self, start: int, stop: int) -> memoryview:
        size = math.prod(self.shape[1:]) * self._file.dtype.itemsize
        return self._bytes.read(0, start * size, stop * size)

    def _decoded(self, data: bytes | memoryview, count: int) -> NDArray[Any]:
        rows = np.frombuffer(data, self._file.dtype).reshape(count, *self.shape[1:])
        return OwnMode().call(_as_field, rows, str(self._file.extent.path))


class _MapStyle(Dataset):
    """A user's class. Every row is read once to be hashed, and checked when it is read again.

    A class with a `fingerprint` string answers for its own content, and only a sample of its
    rows has hashes. It runs in a floating-point `mode` of its own.
    """

    def __init__(self, items: Indexable, mode: OwnMode, is_callers: bool = False) -> None:
        self._items, self._mode, self.is_callers = items, mode, is_callers
        self._name, self._rows = type(items).__name__, mode.call(len, items)
        if not self._rows:
            raise Refused(f"The dataset {self._name} has no rows.")
        with one_thread():  # Or a thread that is new to PyTorch could keep another read's limit.
            pass
        self.fields = _fields_of(self._row(0, checked=False))
        self._hashes: NDArray[np.uint64] | None = None
        self._some_hashes: dict[int, int] = {}  # by row, for the `_stated` fingerprint
        self._stated: str | None = None
        self._unchecked = 0  # rows that were read since the last probe
        self._has_failed = False  # in its last read

    def __len__(self) -> int:
        return self._rows

    def read(self, indices: Indices) -> Batch:
        with self._threads():
            # A read that failed may have left an answer unread, which the next one would get.
            doubted, self._has_failed = self._some_hashes if self._has_failed else {}, True
            for index in doubted:
                self._checked_row(index)
            rows = [self._checked_row(index) for index in indices.tolist()]
            self._probe(indices)
            self._has_failed = False
        return {name: np.stack([row[name] for row in rows]) for name in self.fields}

    def as_the_callers(self) -> Dataset:
        return self if self.is_callers else _MapStyle(self._items, self._mode, is_callers=True)

    def sample_of_stated(self) -> str | None:
        if (stated := self._fingerprint()) is None:
            return None
        hashes = self._sampled_hashes().values()
        return " ".join([fingerprint_of(stated, *hashes), *(f"{x % 65536:04x}" for x in hashes)])

    def seal(self, memo: Memo | None = None) -> str:
        stated = self._fingerprint()
        if stated is None:
            if self._hashes is None:
                hashes = (_hash_row(self._checked_row(index)) for index in range(self._rows))
                with self._threads():
                    self._hashes = np.fromiter(hashes, np.uint64, self._rows)
            stated = blake3(self._hashes.view(np.uint8).data).hexdigest()
        elif stated != self._stated:
            self._some_hashes = self._sampled_hashes()
            self._stated = stated
        return fingerprint_of("items", self._rows, describe_fields(self.fields), stated)

    def _probe(self, read: Indices) -> None:
        """Now and then reads a row with a hash, in case the class has come to have others."""
        hashed = self._some_hashes
        for index in read.tolist() if hashed else ():
            self._unchecked += index not in hashed
            if self._unchecked >= _BETWEEN_PROBES:
                self._unchecked = 0
                self._checked_row(next(islice(hashed, index % len(hashed), None)))

    def _threads(self) -> AbstractContextManager[object]:
        return callers_threads() if self.is_callers else one_thread()

    def _fingerprint(self) -> str | None:
        stated = self._mode.call(getattr, self._items, "fingerprint", None)
        return stated if isinstance(stated, str) else None

    def _sampled_hashes(self) -> dict[int, int]:
        spread = {(self._rows - 1) * place // (_SAMPLED - 1) for place in range(_SAMPLED)}
        with self._threads():
            return {index: _hash_row(self._row(index)) for index in sorted(spread)}

    def _row(self, index: int, checked: bool = True) -> Batch:
        row = self._mode.call(self._items.__getitem__, index)
        note_row()
        if isinstance(row, tuple | list) and len(row) == 2:
            row = {"inputs": row[0], "targets": row[1]}
        if not isinstance(row, Mapping):
            raise Refused(
                f"{self._name}[{index}] is a {type(row).__name__}. A row must be a dict of "
                "arrays, or a pair (inputs, targets)."
            )
        if checked and not self.is_callers and any(map(_is_masked, row.values())):
            raise Refused(f"{self._name}[{index}] {_MASKED}")
        # The caller's mode, which no rank has, must not round or flush a float64.
        return OwnMode().call(_as_fields, row, f"{self._name}[{index}]")

    def _checked_row(self, index: int) -> Batch:
        row = self._row(index)
        if _fields_of(row) != self.fields:
            raise Refused(
                f"{self._name}[{index}] has {describe_fields(_fields_of(row))}, but row 0 has "
                f"{describe_fields(self.fields)}. Pad rows to one shape, and mask the padding."
            )
        first = self._some_hashes.get(index) if self._hashes is None else self._hashes[index]
        if first is not None and _hash_row(row) != first:
            is_sampled = self._hashes is None and len(self._some_hashes) < self._rows
            raise Refused(
                f"{self._name}[{index}] has changed since it was first read. A row must depend "
                "on its index alone: seed any random augmentation with the index."
                + (ONLY_SAMPLED if is_sampled else "")
            )
        return row


def _bytes_of(array: NDArray[Any]) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


def _as_fields(row: Mapping[str, Any], where: str) -> Batch:
    return {key: _as_field(row[key], f"{where}[{key!r}]") for key in sorted(row)}


def _is_masked(value: object) -> bool:
    if isinstance(value, list | tuple):
        kinds = set(map(type, value))  # much faster than a call for each number
        is_nested = any(issubclass(kind, list | tuple | np.ma.MaskedArray) for kind in kinds)
        return is_nested and any(map(_is_masked, value))
    return isinstance(value, np.ma.MaskedArray) and bool(np.ma.is_masked(value))


def _fields_of(row: Batch) -> dict[str, Field]:
    return {name: Field(array.shape, DTYPES[array.dtype.kind]) for name, array in row.items()}


def describe_fields(fields: Mapping[str, Field]) -> str:
    return ", ".join(f"{name} {field.dtype}{list(field.shape)}" for name, field in fields.items())


def _hash_row(row: Batch) -> int:
    return xxh3_64_intdigest(b"".join(array.tobytes() for array in row.values()))


def _as_field(value: ArrayLike, where: str) -> NDArray[Any]:
    """A copy of `value` as float32, int32 or bool."""
    try:
        array = np.asarray(value)
    except ValueError:
        raise Refused(f"{where} is ragged. Pad its rows to one length.") from None
    except (TypeError, RuntimeError) as error:  # as from PyTorch, for bfloat16 or a gradient
        raise Refused(f"{where} can't be read as a NumPy array: {error}") from None
    if array.dtype.kind not in DTYPES:
        raise Refused(f"{where} holds {array.dtype}. Only numbers and booleans can be trained on.")
    cast = array.astype(DTYPES[array.dtype.kind], order="C")
    if array.dtype.kind in "iu" and (lost := cast != array).any():
        raise Refused(f"{where} holds {array[lost].flat[0]}, which doesn't fit in 32 bits.")
    return cast
