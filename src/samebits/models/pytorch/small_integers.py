"""A module gets all integers in 64 bits, so its branch for a type such as uint8 is never taken."""

import inspect
import traceback
from typing import Any

import torch

from samebits.models.pytorch.origins import is_installed

_SMALL = {name: getattr(torch, name) for name in ("uint8", "int8", "uint16", "int16")}


def types_in_question(function: Any, args: Any) -> set[Any]:
    """If the user's code asks here for an integer tensor's type, the small ones that it names."""
    if function != torch.Tensor.dtype.__get__ or args[0].dtype != torch.int64:
        return set()
    frames = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
    outside = (x for x in frames if x.f_globals is not globals())
    asker = next(x for x in outside if x.f_code.co_name != "__torch_function__")
    if is_installed(asker.f_code.co_filename):
        return set()
    named = []
    for name in asker.f_code.co_names:
        value = asker.f_globals.get(name, _SMALL.get(name))
        named += list(value) if isinstance(value, dict | list | tuple | set) else [value]
    return {small for small in _SMALL.values() if any(x is small for x in named)}


class AsSmallIntegers(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """Code that names the `small` type may be `told` that a tensor has it, if its values fit.

    No tensor is made in that type, since one of `dtype=x.dtype` would wrap around.
    """

    def __init__(self, small: Any, told: bool) -> None:
        super().__init__()
        self._small = small
        self._told = told

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        is_asked = self._told and self._small in types_in_question(function, args)
        if is_asked and torch.equal(args[0].to(self._small).long(), args[0]):
            return self._small
        options = {name: self._widened(x) for name, x in (kwargs or {}).items()}
        return function(*map(self._widened, args), **options)

    def _widened(self, argument: Any) -> Any:
        return torch.int64 if argument is self._small else argument
