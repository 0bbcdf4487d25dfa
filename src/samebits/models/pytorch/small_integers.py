"""A module gets all integers in 64 bits, so its branch for a type such as uint8 is never taken."""

import re
from typing import Any

import torch

from samebits.models.pytorch.capture import current_line

SMALL_TYPE = re.compile(r"\btorch\.(u?int(?:8|16))\b")


class AsSmallIntegers(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """A line that names such a type is told that a tensor has it, if its values fit."""

    line = ""  # the first that was told so

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        if function != torch.Tensor.dtype.__get__ or result != torch.int64:
            return result
        if not (named := SMALL_TYPE.search(line := current_line())):
            return result
        small = getattr(torch, named[1])
        if not torch.equal(args[0].to(small).long(), args[0]):
            return result
        self.line = self.line or line
        return small
