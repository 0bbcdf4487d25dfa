"""A user's dataset class, whose reads leave no trace in the process or in other ranks."""

import errno
import io
import os
import pickle
import sys
from types import FunctionType, ModuleType
from typing import Any, Protocol

from samebits.arithmetic.float_mode import OwnMode

_HOOKS = ("__getstate__", "__setstate__", "__reduce__", "__reduce_ex__")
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

    A fork takes no connection and no thread along, and shares a scratch file. So if `items` says
    how to pickle it, each rank makes it anew as unpickling would, around the same data.
    """

    def __init__(self, items: Indexable) -> None:
        self._given = items  # Freeing it in a rank could end what the parent uses.
        self._own: Indexable | None = None  # a rank's copy
        self._mode = OwnMode()
        self._process = os.getpid()
        self.rows: int = self._mode.call(len, items)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._process, self._own = os.getpid(), None

    def fingerprint(self) -> object:
        return self._mode.call(getattr, self._given, "fingerprint", None)

    def get(self, index: int) -> Any:
        is_forked = self._process != os.getpid()
        if is_forked and self._own is None:
            self._own = self._mode.call(_renewed, self._given)
        items = self._given if self._own is None else self._own
        try:
            return self._mode.call(items.__getitem__, index)
        except OSError as error:
            if is_forked and error.errno in (errno.EBADF, errno.ENOTSOCK):
                error.add_note(_ADVICE)
            raise


def _renewed(items: Indexable) -> Indexable:
    """A copy that shares all data and code with `items`, if any part has its own way to pickle.

    Otherwise, or if it can't be pickled, it is `items` itself.
    """
    shared: list[object] = []
    kinds: set[type] = set()

    class Writer(pickle.Pickler):
        def persistent_id(self, part: object) -> int | None:
            if part is items or not _is_data_or_code(part):
                kinds.add(type(part))
                return None
            shared.append(part)
            return len(shared) - 1

    class Reader(pickle.Unpickler):
        def persistent_load(self, number: int) -> object:
            return shared[number]

    pickled = io.BytesIO()
    try:
        Writer(pickled).dump(items)
        if not any(map(_pickles_itself, kinds)):
            return items
        copy: Indexable = Reader(io.BytesIO(pickled.getvalue())).load()
    except Exception:  # Pickling runs the user's code, which may raise anything.
        return items
    return copy


def _pickles_itself(kind: type) -> bool:
    own = [x for x in kind.__mro__ if x.__module__.partition(".")[0] not in sys.stdlib_module_names]
    return any(hook in vars(each) for each in own for hook in _HOOKS)


def _is_data_or_code(part: object) -> bool:
    if isinstance(part, type | FunctionType | ModuleType) or hasattr(type(part), "__array__"):
        return True
    return isinstance(part, _CONTAINERS) and len(part) >= _MANY
