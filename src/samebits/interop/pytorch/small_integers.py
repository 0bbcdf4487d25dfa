"""A module gets all integers in 64 bits, so its branch for a type such as uint8 is never taken."""

import inspect
import traceback
from itertools import islice
from types import CodeType, FunctionType
from typing import Any

import torch

from samebits.interop.pytorch.installed_code import is_installed
from samebits.nn.reachable_state import stored_attributes

_SMALL = {name: getattr(torch, name) for name in ("uint8", "int8", "uint16", "int16")}
_DEEPEST, _MOST_ITEMS, _MOST_VALUES = 6, 100, 2000


def types_in_question(function: Any, args: Any) -> set[Any]:
    """If the user's code asks here for an integer tensor's type, the small ones that it names."""
    if function != torch.Tensor.dtype.__get__ or args[0].dtype != torch.int64:
        return set()
    frames = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
    outside = (x for x in frames if x.f_globals is not globals())
    asker = next(x for x in outside if x.f_code.co_name != "__torch_function__")
    if is_installed(asker.f_code.co_filename):
        return set()
    named = _named_by(asker.f_code, asker.f_globals, list(asker.f_locals.values()))
    texts = {str(x).removeprefix("torch.") for x in named if type(x) in (str, torch.dtype)}
    if "iinfo" in texts:  # It names them all, and most data fits this one.
        texts.add("int16")
    return {_SMALL[name] for name in texts.intersection(_SMALL)}


def _named_by(code: CodeType, variables: dict[str, Any], values: list[Any]) -> list[Any]:
    """What the code reaches from these `values` and its globals, with the user's functions."""
    names: set[str] = set()
    found: dict[int, Any] = {}

    def in_code(code: CodeType, variables: dict[str, Any]) -> list[Any]:
        names.update(code.co_names)
        return [*code.co_consts, *(variables.get(name, name) for name in code.co_names)]

    values = values + in_code(code, variables)
    for _ in range(_DEEPEST):
        found |= {id(x): x for x in values}
        values = []
        for x in islice(found.values(), _MOST_VALUES):
            if type(x) is FunctionType and not is_installed(x.__code__.co_filename):
                values += in_code(x.__code__, x.__globals__)
            elif type(x) not in (str, int, float):
                values += _held_by(x, names)
    return list(found.values())


def _held_by(value: Any, names: set[str]) -> list[Any]:
    kind = type(value)
    if kind in (property, staticmethod, classmethod):
        return [value.fget if kind is property else value.__func__]
    held = list(stored_attributes(value, names).values())
    if issubclass(kind, torch.nn.Module):
        held += [part for name, part in value._modules.items() if name in names]
    elif issubclass(kind, dict | list | tuple | set | frozenset) and len(value) <= _MOST_ITEMS:
        held += [*dict.keys(value), *dict.values(value)] if issubclass(kind, dict) else value
    return held


class AsSmallIntegers(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Code that names the `small` type is `told` another for a tensor whose values fit it.

    No tensor is made in either type, since one of `dtype=x.dtype` would wrap around.
    """

    def __init__(self, small: Any, told: Any) -> None:
        super().__init__()
        self._small = small
        self._told = told

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        is_asked = self._small in types_in_question(function, args)
        if is_asked and torch.equal(args[0].to(self._small).long(), args[0]):
            return self._told
        options = {name: self._widened(x) for name, x in (kwargs or {}).items()}
        return function(*map(self._widened, args), **options)

    def _widened(self, argument: Any) -> Any:
        return torch.int64 if argument is self._small or argument is self._told else argument
