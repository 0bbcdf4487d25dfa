"""A user's dataset class, whose reads leave no trace in the process or in other ranks."""

import errno
import io
import os
import pickle
import sys
from contextlib import suppress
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
    how to pickle it, each rank makes it anew as unpickling would, around the same data. The process
    that forks them never does, since a library that has started its threads fails in a fork.
    """

    def __init__(self, items: Indexable) -> None:
        # Freeing it in a rank could end what the parent uses.
        self._given: Indexable | _Pickled = items
        self._own: Indexable | None = None  # a rank's copy
        self._mode = OwnMode()
        self._process = os.getpid()
        self.rows: int = self._mode.call(len, items)

    def __getstate__(self) -> dict[str, Any]:
        given = self._given
        if not isinstance(given, _Pickled):
            given = _pickled(given, to_send=True) or given
        return vars(self) | {"_given": given, "_own": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._process, self._own = os.getpid(), None

    def fingerprint(self) -> object:
        return self._mode.call(getattr, self._unpickled(), "fingerprint", None)

    def get(self, index: int) -> Any:
        given = self._unpickled()
        is_forked = self._process != os.getpid()
        if is_forked and self._own is None:
            self._own = self._mode.call(_renewed, given)
        items = given if self._own is None else self._own
        try:
            return self._mode.call(items.__getitem__, index)
        except OSError as error:
            if is_forked and error.errno in (errno.EBADF, errno.ENOTSOCK):
                error.add_note(_ADVICE)
            raise

    def _unpickled(self) -> Indexable:
        given = self._given
        if isinstance(given, _Pickled):
            given = self._mode.call(given.load)
            self._process = os.getpid()
            self._given = given
        return given


class _Pickled:
    """A dataset as bytes, but for its data and code, which are `shared`."""

    def __init__(self, content: bytes, shared: list[object]) -> None:
        self._content, self._shared = content, shared

    def load(self) -> Indexable:
        shared = self._shared

        class Reader(pickle.Unpickler):
            def persistent_load(self, number: int) -> object:
                return shared[number]

        items: Indexable = Reader(io.BytesIO(self._content)).load()
        return items


def _renewed(items: Indexable) -> Indexable:
    """A copy that shares all data and code with `items`, or else `items` itself."""
    try:
        return pickled.load() if (pickled := _pickled(items)) else items
    except Exception:  # Unpickling runs the user's code, which may raise anything.
        return items


def _pickled(items: Indexable, to_send: bool = False) -> _Pickled | None:
    """A pickle of `items`, or None if that fails or no part has its own way to pickle.

    What is shared gets unpickled by the process that it is sent to, so it must not lead to `items`.
    """
    shared: list[object] = []
    kinds: set[type] = set()

    class Writer(pickle.Pickler):
        def persistent_id(self, part: object) -> int | None:
            is_shared = part is not items and _is_data_or_code(part)
            if not is_shared or (to_send and _leads_to(part, items)):
                kinds.add(type(part))
                return None
            shared.append(part)
            return len(shared) - 1

    pickled = io.BytesIO()
    try:
        Writer(pickled).dump(items)
    except Exception:  # Pickling runs the user's code, which may raise anything.
        return None
    return _Pickled(pickled.getvalue(), shared) if any(map(_pickles_itself, kinds)) else None


def _leads_to(container: object, items: Indexable) -> bool:
    """Whether `container` refers to `items`, as records do that point back at their dataset."""
    found = False

    class Finder(pickle.Pickler):
        def reducer_override(self, part: object) -> Any:
            nonlocal found
            found = found or part is items
            is_array = hasattr(type(part), "__array__")
            return (list, ()) if part is items or is_array else NotImplemented

    if isinstance(container, list | tuple | dict | set | frozenset):
        # Sending can pickle what plain pickling can't, such as a lambda.
        with open(os.devnull, "wb") as nowhere, suppress(Exception):
            Finder(nowhere).dump(container)
    return found


def _pickles_itself(kind: type) -> bool:
    own = [x for x in kind.__mro__ if x.__module__.partition(".")[0] not in sys.stdlib_module_names]
    return any(hook in vars(each) for each in own for hook in _HOOKS)


def _is_data_or_code(part: object) -> bool:
    if isinstance(part, type | FunctionType | ModuleType) or hasattr(type(part), "__array__"):
        return True
    return isinstance(part, _CONTAINERS) and len(part) >= _MANY
