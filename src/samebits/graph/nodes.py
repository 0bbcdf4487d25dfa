"""The plain data that a traced model is made of."""

import math
from collections.abc import Mapping
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta

from samebits.arithmetic.floats import Array
from samebits.config import Count

DType = Literal["float32", "int32", "bool"]
Shape = tuple[int, ...]
# What each kind of NumPy dtype is narrowed to.
DTYPES: Mapping[str, DType] = {"f": "float32", "i": "int32", "u": "int32", "b": "bool"}

MAX_AXES = 8
MAX_ELEMENTS = 1 << 44
MAX_CONSTANT_BYTES = 8 << 20

_StoredShape = Annotated[tuple[Count, ...], Meta(max_length=MAX_AXES)]


class Data(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A struct that is stored with a run."""


class Field(Data, frozen=True):
    """One row of one of a batch's arrays."""

    shape: _StoredShape
    dtype: DType


class Metric(Data, frozen=True, omit_defaults=True):
    """A mean for the log. `node` has the shape [batch, 2]: each row's sum, and its count.

    With a `floor` it holds the loss's weights. The loss is divided by their sum, or by the floor
    if that is more, and not by the count of targets.

    With `over`, the sum is divided by that of the metric of that name, or by `least` if that is
    more. With `adds_to`, the mean is added to that metric's. The log has neither such part.
    """

    name: str
    node: Annotated[int, Meta(ge=0)]
    floor: float | None = None
    over: str = ""
    least: float | None = None
    adds_to: str = ""

    def is_unguarded(self, weight: float) -> bool:
        """Whether a batch's sum of these weights is more than what keeps the divisor from 0.

        That is the `floor`, or else a tiny number that the loss has added.
        """
        return not (abs(weight) < 2e-6 or (self.floor and weight < self.floor))


class Init(Data, frozen=True):
    """How a parameter starts: normal with deviation `value`, uniform within ±`value`, or at it."""

    kind: Literal["normal", "uniform", "constant"]
    value: float


class ParameterInfo(Data, frozen=True):
    """A parameter as it is stored: split axis first, and `shape[0] - rows` rows of padding."""

    name: str
    shape: _StoredShape
    rows: Count
    split: bool
    downcast: bool = msgspec.field(name="rounded")  # its working copy is bfloat16
    trainable: bool
    init: Init
    padded: bool = False

    @property
    def real_shape(self) -> Shape:
        """The shape without its padding."""
        return (self.rows, *self.shape[1:])

    @property
    def real_size(self) -> int:
        return math.prod(self.real_shape)

    @property
    def copy_dtype(self) -> np.dtype[Any]:
        """The type of its working copy."""
        return np.dtype(np.uint16 if self.downcast else np.float32)

    @property
    def copy_bytes(self) -> int:
        return math.prod(self.shape) * self.copy_dtype.itemsize


class Use(Data, frozen=True):
    """One reading of a trainable parameter. Each has its own tree over the batch."""

    parameter: str
    sparse: bool


class Constant(Data, frozen=True):
    """An array that the model brought with it, as little-endian bytes."""

    shape: _StoredShape
    dtype: DType
    data: bytes

    def array(self) -> Array:
        return np.frombuffer(self.data, self.dtype).reshape(self.shape)


class Node(Data, frozen=True, omit_defaults=True):
    """One operation on the results of earlier nodes. `layer` is the module that asked for it.

    A product that is `unrounded` is in float32, whatever the run's precision.
    """

    op: str
    inputs: tuple[int, ...] = ()
    ints: tuple[int, ...] = ()
    floats: tuple[float, ...] = ()
    name: str = ""
    layer: str = ""
    unrounded: bool = False

    def label(self, index: int) -> str:
        """Names the node in collectives, so that ranks that disagree can say where."""
        return f"{self.layer}:{self.op}#{index}"


class Type(NamedTuple):
    """What is known of a node's result before anything runs. The shape is global and unpadded."""

    shape: Shape
    dtype: DType = "float32"
    batch: int = 0  # the global batch size if axis 0 runs over the batch, else 0
    split: int | None = None  # the axis that the TP group divides
    padded: bool = False  # the split axis is padded to a multiple of the grain
    learns: bool = False  # a gradient flows from here to a trainable parameter
    parameter: str = ""  # the name, if this is a parameter itself

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def even_split(self) -> int | None:
        """The split axis, unless it has padding, which most operations must not see."""
        return None if self.padded else self.split


def padded_size(size: int, grain: int) -> int:
    return -(-size // grain) * grain
