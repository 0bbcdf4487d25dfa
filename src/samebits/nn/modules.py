"""Modules hold parameters and give them names. Here are the base class and the usual layers."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any, Generic, Literal, ParamSpec, Protocol, Self, TypeVar

from samebits.errors import Refused
from samebits.graph.nodes import Init
from samebits.graph.ops.base import require
from samebits.nn import functional, hints, tape
from samebits.nn.parameter import Parameter, normal, uniform
from samebits.nn.tensor import Operand, Tensor, as_tensor, record

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result", covariant=True)


class _HasForward(Protocol[Arguments, Result]):
    def forward(self, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result: ...


class Module:
    """Subclass this, make layers and parameters in `__init__`, and write `forward`."""

    forward: Callable[..., Any]
    _keeps_names = False

    if not TYPE_CHECKING:  # A type checker would then accept any name.

        def __getattr__(self, name):
            raise hints.missing(self, name)

    def __call__(
        self: _HasForward[Arguments, Result], *args: Arguments.args, **kwargs: Arguments.kwargs
    ) -> Result:
        on = tape.current()
        if not hasattr(self, "forward"):
            raise Refused(f"{type(self).__name__} has no forward method.")
        outer, on.layer = on.layer, on.names.get(id(self), on.layer)
        result = self.forward(*args, **kwargs)
        on.layer = outer  # left as it is on an error, so that the message can name the layer
        return result

    def named_parts(self) -> Iterator[tuple[str, "Module | Parameter"]]:
        """Each module and parameter inside this one, once, under the first name that it has."""
        seen = {id(self)}

        def walk(name: str, value: object, home: str) -> Iterator[tuple[str, Module | Parameter]]:
            if isinstance(value, Module | Parameter):
                if id(value) in seen:
                    return
                seen.add(id(value))
                kept = isinstance(value, Parameter) and value.kept_name
                yield (home + kept if kept else name), value
            home = f"{name}." if isinstance(value, Module) and value._keeps_names else home
            for key, child in _children(value):
                yield from walk(f"{name}.{key}", child, home)

        for key, child in _children(self):
            yield from walk(str(key), child, "")

    def keep_names(self) -> Self:
        """From now on, each parameter keeps its name within this module, wherever it is moved.

        Published weights are found by name, so they follow a layer into a wrapper, as for LoRA.
        """
        for name, parameter in list(self.named_parameters()):
            parameter.kept_name = name
        self._keeps_names = True
        return self

    def named_parameters(self) -> Iterator[tuple[str, Parameter]]:
        return ((name, part) for name, part in self.named_parts() if isinstance(part, Parameter))

    def parameters(self) -> Iterator[Parameter]:
        return (parameter for _, parameter in self.named_parameters())

    def requires_grad_(self, requires_grad: bool = True) -> Self:
        """Freeze every parameter in this module with False, or let them all train again."""
        for parameter in self.parameters():
            parameter.requires_grad = requires_grad
        return self


def holders(model: Module) -> dict[int, list[tuple[str, object]]]:
    """By each parameter's `id`, every path to it, and the layer that holds it there."""
    found: dict[int, list[tuple[str, object]]] = {}

    def walk(prefix: str, holder: object, above: frozenset[int]) -> None:
        for key, child in _children(holder):
            if isinstance(child, Parameter):
                found.setdefault(id(child), []).append((f"{prefix}{key}", holder))
            elif id(child) not in above:
                walk(f"{prefix}{key}.", child, above | {id(child)})

    walk("", model, frozenset({id(model)}))
    return found


def _children(value: object) -> Iterable[tuple[object, object]]:
    if isinstance(value, Sequential):
        return enumerate(value.layers)
    if isinstance(value, Module):
        return vars(value).items()
    if isinstance(value, dict):
        return value.items()
    return enumerate(value) if isinstance(value, list | tuple) else ()


Layer = TypeVar("Layer", bound=Module)


class ModuleList(list[Layer], Generic[Layer]):
    """A list of modules. A plain list or dict works as well."""


class Sequential(Module):
    """Applies modules, or functions of one tensor, in turn."""

    def __init__(self, *layers: Callable[[Tensor], Tensor]) -> None:
        self.layers = list(layers)

    def __getitem__(self, index: int) -> Callable[[Tensor], Tensor]:
        return self.layers[index]

    def forward(self, x: Tensor) -> Tensor:
        for layer in self.layers:
            x = layer(x)
        return x


def _by_inputs(init: Init | float | None, inputs: int) -> Init | float:
    return uniform(1 / math.sqrt(max(inputs, 1))) if init is None else init


class Linear(Module):
    """A layer that every rank of a TP group holds whole. The weight is [outputs, inputs]."""

    def __init__(
        self, inputs: int, outputs: int, bias: bool = True, *, init: Init | float | None = None
    ) -> None:
        self.weight = Parameter((outputs, inputs), _by_inputs(init, inputs))
        self.bias = Parameter(outputs) if bias else None

    def forward(self, x: Operand) -> Tensor:
        return functional.linear(x, self.weight, self.bias)


class ColumnLinear(Module):
    """A layer whose outputs the TP group divides. The weight is [outputs, inputs].

    With `padded`, as for a vocabulary, the number of outputs puts no limit on the TP degree.
    """

    def __init__(
        self,
        inputs: int,
        outputs: int,
        bias: bool = True,
        *,
        init: Init | float | None = None,
        padded: bool = False,
    ) -> None:
        init = _by_inputs(init, inputs)
        self.weight = Parameter((outputs, inputs), init, split=True, padded=padded)
        self.bias = Parameter(outputs, split=True, padded=padded) if bias else None

    def forward(self, x: Operand) -> Tensor:
        return functional.linear(x, self.weight, self.bias)


class RowLinear(Module):
    """A layer whose inputs the TP group divides. The weight is [inputs, outputs]."""

    def __init__(
        self, inputs: int, outputs: int, bias: bool = True, *, init: Init | float | None = None
    ) -> None:
        self.weight = Parameter((inputs, outputs), _by_inputs(init, inputs), split=True)
        self.bias = Parameter(outputs) if bias else None

    def forward(self, x: Operand) -> Tensor:
        x = as_tensor(x).float()
        x = functional.gather(x) if x.type.padded else x
        return record("row_linear", x, self.weight, *([] if self.bias is None else [self.bias]))


class Embedding(Module):
    """A table of vectors. Unless `split` is False, the TP group divides its rows, of any number."""

    def __init__(
        self, count: int, dim: int, *, init: Init | float | None = None, split: bool = True
    ) -> None:
        self.weight = Parameter((count, dim), normal(1) if init is None else init, padded=split)

    def forward(self, ids: Operand) -> Tensor:
        return functional.embedding(ids, self.weight)


def _gain(dim: int) -> Parameter:
    gain = Parameter(dim, 1.0)
    require(gain.ndim == 1, f"A norm is over the last axis alone, so it takes one size, not {dim}.")
    return gain


class RMSNorm(Module):
    def __init__(self, dim: int, eps: float = 1e-5) -> None:
        self.weight, self.eps = _gain(dim), eps

    def forward(self, x: Tensor) -> Tensor:
        return functional.rms_norm(x, self.weight, self.eps)


class LayerNorm(Module):
    def __init__(self, dim: int, eps: float = 1e-5, *, bias: bool = True) -> None:
        self.weight, self.eps = _gain(dim), eps
        self.bias = Parameter(dim) if bias else None

    def forward(self, x: Tensor) -> Tensor:
        return functional.layer_norm(x, self.weight, self.bias, self.eps)


class Dropout(Module):
    def __init__(self, p: float = 0.5) -> None:
        self.p = p

    def forward(self, x: Tensor) -> Tensor:
        return functional.dropout(x, self.p)


class GELU(Module):
    def __init__(self, approximate: Literal["none", "tanh"] = "none") -> None:
        self.approximate = approximate

    def forward(self, x: Tensor) -> Tensor:
        return functional.gelu(x, self.approximate)


class Identity(Module):
    forward = staticmethod(as_tensor)


class ReLU(Module):
    forward = staticmethod(functional.relu)


class SiLU(Module):
    forward = staticmethod(functional.silu)


class Tanh(Module):
    forward = staticmethod(functional.tanh)


class Sigmoid(Module):
    forward = staticmethod(functional.sigmoid)
