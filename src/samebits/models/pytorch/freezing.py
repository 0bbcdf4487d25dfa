"""Which of a module's parameters train. The module and its import both have a flag for each.

The one that was set last counts. The module's flags are never written.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from samebits import nn
from samebits.errors import Refused


class _Wish(NamedTuple):
    own: bool  # the tensor's flag at the time
    flags: dict[str, bool]  # by the tensor's name, and by those of its parts that were set since


class Freezing:
    """What was set on the import, by the module's names."""

    def __init__(self, module: Any) -> None:
        self._module = module
        self._wishes: dict[str, _Wish] = {}

    def own(self, source: str) -> bool:
        """The module's flag. Its tensors may be replaced or removed at any time."""
        try:
            return bool(self._module.get_parameter(source).requires_grad)
        except AttributeError:
            return False

    def flags(self, source: str) -> dict[str, bool]:
        wish = self._wishes.get(source)
        return wish.flags if wish and wish.own == self.own(source) else {}

    def set(self, parameter: "Freezable", trains: bool) -> None:
        source, name = parameter.module_name, str(parameter.kept_name)
        others = {} if name == source else self.flags(source)
        self._wishes[source] = _Wish(self.own(source), others | {name: trains})

    def settle(self, parameters: Mapping[str, nn.Parameter]) -> dict[str, bool]:
        """The flags that replace the module's, one for all the parts of a tensor."""
        trains: dict[str, bool] = {}
        for name, each in parameters.items():
            source = each.module_name if isinstance(each, Freezable) else name
            if trains.setdefault(source, each.requires_grad) != each.requires_grad:
                raise Refused(f"{name} is a part of {source}. Freeze all of its parts, or none.")
        self._wishes = {
            source: wish._replace(flags={source: trains.get(source, [*flags.values()][-1])})
            for source, wish in self._wishes.items()
            if (flags := self.flags(source))
        }
        return {source: wish.flags[source] for source, wish in self._wishes.items()}


class Freezable(nn.Parameter):
    """What the user sees of a module's tensor, or of a part of it. A job has plain parameters."""

    def __init__(self, plain: nn.Parameter, name: str, freezing: Freezing) -> None:
        vars(self).update(vars(plain))
        self.module_name, self._freezing = name, freezing

    @property
    def requires_grad(self) -> bool:
        flags = self._freezing.flags(self.module_name)
        whole = flags.get(self.module_name, self._freezing.own(self.module_name))
        return flags.get(str(self.kept_name), whole)

    @requires_grad.setter
    def requires_grad(self, trains: bool) -> None:
        self._freezing.set(self, trains)
