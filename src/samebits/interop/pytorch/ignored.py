"""Finds the arguments that a module takes, as with **kwargs, and makes no use of."""

from collections.abc import Mapping
from typing import Any

import torch

from samebits.errors import Refused
from samebits.graph.nodes import Field
from samebits.interop.pytorch.calls import ROWS
from samebits.interop.pytorch.capture import Capture, export
from samebits.interop.pytorch.with_loss import WithLoss


def ignores(name: str, wrapped: WithLoss, fields: Mapping[str, Field], capture: Capture) -> bool:
    """Whether it never touches a tensor of that name, and runs the operations of its `capture`.

    The caller undoes the changes to the module.
    """
    uses = []

    class Untouchable(torch.Tensor):  # type: ignore[misc]
        @classmethod
        def __torch_function__(cls, function: Any, *args: Any, **kwargs: Any) -> Any:
            uses.append(function)  # The module may catch the error.
            raise Refused(f"The module uses {name}.")

    given = {name: torch.empty(0, dtype=torch.int64).as_subclass(Untouchable)}
    wrapped.module.register_forward_pre_hook(
        lambda _, args, kwargs: (args, kwargs | given), with_kwargs=True, prepend=True
    )
    try:
        program = export(wrapped, fields, ROWS)
    except Refused:
        return False
    return not uses and capture.has_steps_of(program)
