"""One flag says whether a layer of an import trains: the PyTorch module's `requires_grad`."""

from typing import Any

from samebits import nn
from samebits.errors import Refused


class ModuleParameter(nn.Parameter):
    """A module's tensor, or a part of it, as the user sees it. A job has plain parameters."""

    def __init__(self, plain: nn.Parameter, module: Any, source: str) -> None:
        vars(self).update(vars(plain))
        self._module, self._source = module, source

    @property
    def requires_grad(self) -> bool:
        """Whether the module's parameter trains. It may be replaced, so it is found by name."""
        return bool(self._module.get_parameter(self._source).requires_grad)

    @requires_grad.setter
    def requires_grad(self, trains: bool) -> None:
        raise Refused(
            "Only the PyTorch module's own flags say which layers of an import train. Set them "
            f"through model.module, as in model.module.requires_grad_({trains}), or "
            f"model.module.get_parameter({self._source!r}).requires_grad = {trains}."
        )
