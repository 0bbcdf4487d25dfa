"""A piece: one real call of a kernel, with copies of its inputs and a hash of its outputs.

It needs no weights, program or layout, so any rank can redo it, with any instruction set. Of a
large call it is a random block, cut along the axes that the kernel's threads may split.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from random import Random
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64

from samebits.arithmetic import _native
from samebits.arithmetic.floats import BF16, F32, Array, widened
from samebits.arithmetic.kernels import NativeCall
from samebits.graph.nodes import padded_size
from samebits.results.spot_checks import Kind, Result
from samebits.zero.integer import coding
from samebits.zero.integer.operations import ADD, ADD_CODED, ENCODE, OPERATIONS

MOST_BYTES = 1 << 23  # of a piece's arrays, as far as its kernel can be cut
LEAST_BYTES = 1 << 18  # below which a smaller piece is hardly cheaper
# The outputs that a kernel also reads, by their place among its arrays.
IN_PLACE = {
    "scatter_add": (0,),
    "add_rounded": (0, 1),
    "cross_entropy_leaves": (1,),
    "delta_rule": (8,),
    "adamw": (0, 1, 2),
    "sgd": (0, 1),
    ADD: (0,),
    ADD_CODED: (0,),
}
# Panels differ between instruction sets. A product that is redone without them checks them too.
# Flags stand for whole rows, so a piece of some columns can't give them.
PACK, _PANELS, _FLAGS = "pack", (1, 2), 8
_PRODUCTS = {"matmul": _PANELS, "matmul_rounded": (*_PANELS, _FLAGS)}  # and what a piece leaves out
_HEADS = "H"  # can't be cut without renumbering the key heads
_TAME = 2.0**32  # no kernel overflows inside on smaller inputs
_LINE = 64

Window = dict[str, slice]


class _Argument(NamedTuple):
    """One array of a call, with its axes' letters from native/job.h."""

    array: Array
    axes: str
    read: bool
    written: bool

    def within(self, window: Window) -> Array:
        return self.array[tuple(window.get(axis, slice(None)) for axis in self.axes)]


class Slot(msgspec.Struct, frozen=True, array_like=True):
    """One array of a piece. It has an `offset` in the piece's inputs if the kernel reads it."""

    shape: tuple[int, ...]
    dtype: Annotated[str, msgspec.Meta(pattern=r"\A(<(f4|u2|i4|u4)|\|u1)\Z")]
    transposed: bool
    offset: int | None
    written: bool

    def on(self, inputs: Array) -> Array:
        order = "F" if self.transposed else "C"
        if self.offset is None:
            return np.empty(self.shape, self.dtype)
        return np.ndarray(self.shape, self.dtype, inputs, self.offset, order=order)  # type: ignore[arg-type]

    def fits(self, inputs: int) -> bool:
        """A call that couldn't be cut to `MOST_BYTES` writes about as much as it reads."""
        nbytes = math.prod(self.shape) * np.dtype(self.dtype).itemsize
        if self.offset is None:
            return 0 <= nbytes <= MOST_BYTES + 4 * inputs
        return 0 <= self.offset <= inputs - nbytes


class Recipe(msgspec.Struct, frozen=True, array_like=True):
    kind: Kind
    slots: list[Slot | None]
    integers: tuple[Annotated[int, msgspec.Meta(ge=-(2**31), lt=2**31)], ...]
    reals: tuple[float, ...]
    nbytes: int


class Piece(NamedTuple):
    recipe: Recipe
    result: Result
    inputs: Array  # bytes


class Capture:
    """Made just before a call runs. Its `hash` is of what the call has then written.

    Products may take more than the `affordable` bytes, since each checks much more arithmetic.
    """

    def __init__(self, kind: Kind, call: NativeCall, random: Random, affordable: float) -> None:
        most = (
            MOST_BYTES if call.name in _PRODUCTS else min(max(affordable, LEAST_BYTES), MOST_BYTES)
        )
        arguments = list(_arguments(call))
        _, split = _signature(call.name)
        window = _window([x for x in arguments if x], split, most, random)
        slots: list[Slot | None] = []
        nbytes, self._outputs, sources = 0, [], []
        for each in arguments:
            if each is None:
                slots.append(None)
                continue
            x = each.within(window)
            transposed = call.name in _PRODUCTS and x.ndim == 2 and 0 < x.strides[0] < x.strides[1]
            offset = nbytes if each.read else None
            slots.append(slot := Slot(x.shape, x.dtype.str, transposed, offset, each.written))
            if each.read:
                sources.append((slot, x))
                nbytes += padded_size(x.nbytes, _LINE)
            if each.written:
                self._outputs.append(x)
        numbers = tuple(map(int, call.integers)), tuple(map(float, call.reals))
        self.recipe = Recipe(kind, slots, *numbers, nbytes)
        self.inputs = np.empty(nbytes, np.uint8)
        for slot, x in sources:
            end = (slot.offset or 0) + x.nbytes
            self.inputs[end : padded_size(end, _LINE)] = 0
            slot.on(self.inputs)[...] = x

    def hash(self) -> str:
        return _hash(self.recipe, self._outputs)


class Redo:
    """A piece, computed again on this rank."""

    def __init__(self, piece: Piece) -> None:
        self._slots, self._inputs, recipe = piece.recipe.slots, piece.inputs, piece.recipe
        arrays = [slot.on(piece.inputs) if slot else None for slot in self._slots]
        self._outputs: list[Array] = []
        for place, (slot, array) in enumerate(zip(self._slots, arrays, strict=True)):
            if slot and array is not None and slot.written:
                arrays[place] = output = array if slot.offset is None else array.copy()
                self._outputs.append(output)
        try:
            if operation := OPERATIONS.get(recipe.kind.kernel):
                operation.run(*arrays)
            else:
                _native.bind(recipe.kind.kernel, tuple(arrays), recipe.integers, recipe.reals)()
        except (TypeError, AttributeError, IndexError):
            raise ValueError(f"a call of {recipe.kind.kernel} lacks an array") from None
        self.hash = _hash(recipe, self._outputs)

    def is_defined(self) -> bool:
        """Whether all processors give these bits. They differ in their NaNs' bits, and in how far
        a NaN or an overflow spreads."""
        inputs = (slot.on(self._inputs) for slot in self._slots if slot and slot.offset is not None)
        tame = all((np.abs(x) < _TAME).all() for x in _floats(inputs))
        return tame and not any(np.isnan(x).any() for x in _floats(self._outputs))


def encode(pieces: Sequence[Piece]) -> list[bytes | Array]:
    """A frame: the head's size, the head, and each piece's inputs."""
    head = msgspec.msgpack.encode([(each.recipe, each.result) for each in pieces])
    framed = len(head).to_bytes(4, "little") + head
    return [framed.ljust(padded_size(len(framed), _LINE)), *(each.inputs for each in pieces)]


def decode(frame: bytearray | memoryview) -> list[Piece]:
    """Raises ValueError if the frame is damaged, as `Redo` does for a call that no kernel takes."""
    end = 4 + int.from_bytes(frame[:4], "little")
    pieces, rest = [], np.frombuffer(frame, np.uint8)[padded_size(end, _LINE) :]
    for recipe, result in msgspec.msgpack.decode(frame[4:end], type=list[tuple[Recipe, Result]]):
        inputs = rest[: recipe.nbytes]
        if not all(slot.fits(len(inputs)) for slot in recipe.slots if slot):
            raise ValueError(f"an array of {recipe.kind.kernel} is larger than its piece")
        pieces.append(Piece(recipe, result, inputs))
        rest = rest[recipe.nbytes :]
    return pieces


def _signature(name: str) -> tuple[str, str]:
    return OPERATIONS[name].signature if name in OPERATIONS else _native.signature(name)


def _arguments(call: NativeCall) -> Iterator[_Argument | None]:
    once, _, repeated = _signature(call.name)[0].partition("*")
    rules = once.split() + repeated.split() * len(call.arrays)
    for place, (array, rule) in enumerate(zip(call.arrays, rules, strict=False)):
        if array is None or place in _PRODUCTS.get(call.name, ()):
            yield None
            continue
        flags, axes = rule.split(":")
        if (extra := array.ndim - len(axes)) > 0:  # The kernel merges these, so this is a view.
            array = array.reshape(math.prod(array.shape[: extra + 1]), *array.shape[extra + 1 :])
        read = "!" not in flags or place in IN_PLACE.get(call.name, ())
        yield _Argument(array, axes[len(axes) - array.ndim :], read, "!" in flags)


def _window(arguments: Sequence[_Argument], split: str, most: float, random: Random) -> Window:
    """Halve the longest axis, and keep either half, until the piece is small enough."""
    window = {
        axis: slice(0, size)
        for each in arguments
        for axis, size in zip(each.axes, each.array.shape, strict=True)
        if axis in split and axis != _HEADS
    }
    while window and sum(each.within(window).nbytes for each in arguments) > most:
        axis, kept = max(window.items(), key=lambda item: item[1].stop - item[1].start)
        if (middle := (kept.start + kept.stop) // 2) == kept.start:
            break
        window[axis] = random.choice((slice(kept.start, middle), slice(middle, kept.stop)))
    return window


def _hash(recipe: Recipe, arrays: Sequence[Array]) -> str:
    if recipe.kind.kernel == ENCODE and (values := recipe.slots[-1]):
        room, count = arrays  # It fills only the start of its room.
        arrays = [coding.meaning(room[: count[0]], math.prod(values.shape))]
    state = xxh3_64()
    for array in arrays:
        state.update(np.ascontiguousarray(array).data)
    return state.hexdigest()


def _floats(arrays: Iterable[Array]) -> Iterator[Array]:
    return (widened(x) for x in arrays if x.dtype in (F32, BF16))
