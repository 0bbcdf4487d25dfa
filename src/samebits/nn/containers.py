"""Undoes what a pass does to a model's dicts and lists."""

from collections import OrderedDict
from collections.abc import Iterator
from itertools import chain
from operator import is_
from typing import Any


def contents(root: object) -> Iterator[Any]:
    """`root`, and all that is in its nested dicts, lists and tuples."""
    waiting, seen = [root], set()
    while waiting:
        yield (value := waiting.pop())
        if isinstance(value, dict | list | tuple) and id(value) not in seen:
            seen.add(id(value))
            waiting.extend(dict.values(value) if isinstance(value, dict) else value)


class Snapshot:
    """The contents of the dicts and lists under `root`, which can be put back.

    It restores each container in place, since a hook or another layer may hold it too.
    """

    def __init__(self, root: object) -> None:
        found = {id(x): x for x in contents(root) if isinstance(x, dict | list)}
        self._saved = [(container, _items(container)) for container in found.values()]

    @property
    def containers(self) -> list[object]:
        return [container for container, _ in self._saved]

    def has_changed(self) -> bool:
        return not all(_holds(container, items) for container, items in self._saved)

    def restore(self) -> None:
        for container, items in self._saved:
            if not _holds(container, items):
                _fill(container, items)


def _base(container: object) -> Any:
    """A container's built-in type, since a subclass's own methods may refuse a change."""
    return next(kind for kind in (OrderedDict, dict, list) if isinstance(container, kind))


def _items(container: Any) -> list[Any]:
    """A dict's keys and values alternate."""
    if isinstance(container, list):
        return list.copy(container)
    if not dict.__len__(container):  # as most of a PyTorch module's are
        return []
    return list(chain.from_iterable(_base(container).items(container)))


def _holds(container: object, items: list[Any]) -> bool:
    now = _items(container)
    return len(now) == len(items) and all(map(is_, now, items))


def _fill(container: Any, items: list[Any]) -> None:
    base = _base(container)
    base.clear(container)
    if base is list:
        list.extend(container, items)
        return
    for key, value in zip(items[::2], items[1::2], strict=True):
        base.__setitem__(container, key, value)
