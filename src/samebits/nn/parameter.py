"""Parameters, and their initial values, which depend only on the seed, the name and the index."""

import math
from collections.abc import Sequence
from numbers import Real

import numpy as np

from samebits.arithmetic import random
from samebits.arithmetic.floats import Array
from samebits.graph.graph import parameter_type
from samebits.graph.nodes import Init, Node, ParameterInfo, Type
from samebits.graph.ops.base import require
from samebits.nn import tape
from samebits.nn.tape import Tape
from samebits.nn.tensor import Tensor


class Parameter(Tensor):
    """An array that training changes, unless it is frozen. Set it as an attribute of a Module.

    With `split`, the TP group divides axis 0. With `padded` too, that axis may have any size.
    """

    kept_name: str | None = None  # see Module.keep_names
    source = ""  # for a published parameter, the `[model]` table that finds its values, in JSON

    def __init__(
        self,
        shape: int | Sequence[int],
        init: Init | float = 0.0,
        *,
        split: bool = False,
        padded: bool = False,
        requires_grad: bool = True,
    ) -> None:
        require(
            isinstance(init, Init | Real) and not getattr(shape, "ndim", 0),
            "A Parameter takes a shape and an initializer, not values. Write "
            "nn.Parameter((3, 4), init), with a number, nn.normal(std) or nn.uniform(bound). "
            "To start from an array, pass it by name in Job's weights.",
        )
        sizes = np.ravel(shape)
        require(
            np.ndim(shape) <= 1 and sizes.size and sizes.dtype.kind == "i" and sizes.min() > 0,
            f"A Parameter takes a shape of one or more positive sizes, not {shape!r}.",
        )
        self._shape = tuple(sizes.tolist())
        self.init = init
        self._split, self._padded = split or padded, padded
        self.requires_grad = requires_grad

    @property
    def init(self) -> Init:
        return self._init

    @init.setter
    def init(self, init: Init | float) -> None:
        require(
            isinstance(init, Init | Real),
            f"A Parameter's init is a number, nn.normal(std) or nn.uniform(bound), not {init!r}.",
        )
        self._init = init if isinstance(init, Init) else Init("constant", float(init))

    def _info(self, name: str) -> ParameterInfo:
        on = tape.current() if tape.is_recording() else Tape({})
        flags = self._split, False, self.requires_grad or on.names.get(id(self), "") in on.thawed
        return ParameterInfo(name, self._shape, self._shape[0], *flags, self.init, self._padded)

    @property
    def type(self) -> Type:
        return parameter_type(self._info("a parameter"))

    def node(self, on: Tape) -> int:
        require(
            id(self) in on.names,
            f"A Parameter of shape {self.shape} is not part of the model. Make parameters and "
            "layers in __init__, and keep them as attributes.",
        )
        info = self._info(on.names[id(self)])
        require(
            on.parameters.setdefault(info.name, info).trainable == info.trainable,
            f"requires_grad of {info.name} changed between two uses in forward, but a parameter is "
            "frozen for all of a run or none. For one use without a gradient, use its detach().",
        )
        return on.append(Node("parameter", name=info.name, layer=on.layer), parameter_type(info))


def normal(std: float) -> Init:
    return Init("normal", float(std))


def uniform(bound: float) -> Init:
    """Uniform from -bound to bound."""
    return Init("uniform", float(bound))


def initial_rows(info: ParameterInfo, seed: int, start: int, stop: int) -> Array:
    """Rows `start` to `stop` of the stored parameter. Padding is zero."""
    out = np.zeros((stop - start, *info.shape[1:]), np.float32)
    width, value = math.prod(info.shape[1:]), np.float32(info.init.value)
    real = out[: max(info.rows - start, 0)].reshape(-1)
    if info.init.kind == "constant" or not real.size:
        real[...] = value
    elif info.init.kind == "normal":
        np.multiply(random.normal(seed, info.name, 0, start * width, real.size), value, out=real)
    else:
        draws = random.uniform(seed, info.name, 0, start * width, real.size)
        np.multiply(draws * 2 - 1, value, out=real)
    return out
