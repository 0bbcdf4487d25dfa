"""A user's dataset class, whose reads leave no trace in the process or in other ranks."""

import io
import os
import pickle
import threading
from types import FunctionType, ModuleType
from typing import Any, Protocol

from samebits.arithmetic.float_mode import OwnMode
from samebits.system import inherited

_MANY = 1000  # items, from which a container is taken to hold data
_CONTAINERS = (list, tuple, dict, set, frozenset, str, bytes, bytearray)
_ADVICE = (
    "Ranks don't share connections. If the dataset keeps one, leave it out in __getstate__, and "
    "open it in __setstate__ or at its first use."
)


class Indexable(Protocol):
    """A dataset as PyTorch has them. A row is a dict of arrays, or a pair (inputs, targets)."""

    def __len__(self) -> int: ...

    def __getitem__(self, index: int, /) -> Any: ...


class OwnItems:
    """Calls `items` in a floating-point mode of its own.

    A fork takes no connection and no thread along. If `items` may have any, each rank makes it
    anew as unpickling would, around the same data.
    """

    def __init__(self, items: Indexable) -> None:
        self._given = items  # Freeing it in a rank could end what the parent uses.
        self._own: Indexable | None = None  # a rank's copy
        self._mode = OwnMode()
        self._process = os.getpid()
        self._has_connections: bool | None = None  # known after the first read, which may connect
        self.rows: int = self._mode.call(len, items)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._process, self._own = os.getpid(), None
        self._has_connections = inherited.has_connections() or threading.active_count() > 1

    def fingerprint(self) -> object:
        return self._mode.call(getattr, self._given, "fingerprint", None)

    def get(self, index: int) -> Any:
        is_cut_off = self._has_connections and self._process != os.getpid()
        if is_cut_off and self._own is None:
            self._own = self._mode.call(_renewed, self._given)
        items = self._given if self._own is None else self._own
        try:
            row = self._mode.call(items.__getitem__, index)
        except Exception as error:
            if is_cut_off:
                error.add_note(_ADVICE)
            raise
        if self._has_connections is None:
            self._has_connections = inherited.has_connections()
        return row


def _renewed(items: Indexable) -> Indexable:
    """A copy that shares all data and code with `items`, or `items` if it can't be pickled."""
    shared: list[object] = []

    class Writer(pickle.Pickler):
        def persistent_id(self, part: object) -> int | None:
            if part is items or not _is_data_or_code(part):
                return None
            shared.append(part)
            return len(shared) - 1

    class Reader(pickle.Unpickler):
        def persistent_load(self, number: int) -> object:
            return shared[number]

    pickled = io.BytesIO()
    try:
        Writer(pickled).dump(items)
    except (pickle.PicklingError, TypeError):
        return items
    copy: Indexable = Reader(io.BytesIO(pickled.getvalue())).load()
    return copy


def _is_data_or_code(part: object) -> bool:
    if isinstance(part, type | FunctionType | ModuleType) or hasattr(type(part), "__array__"):
        return True
    return isinstance(part, _CONTAINERS) and len(part) >= _MANY
