"""Packs an operand once for all the products and ranks that read it. In int8 that quantizes it.

Otherwise every product packs its own operands, and every rank of a group all of a common one.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from samebits.arithmetic import int8, kernels, panels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder, Call, Function, call
from samebits.calls.views import Buffer, View
from samebits.tensor_parallel.grid import LEAST_ROWS

_LEAST_VALUES = 1 << 15  # in an operand that is worth a call of its own
_NEAR = 8  # panels are kept for a product that is at most so many products after their last reader
_BLOCK_LINES = 512  # a product packs one operand again for about so many lines of the other
_LEAST_PACKS = {Format.BF16: 4, Format.INT8: 2}  # that make it worth writing panels to memory


@dataclass(slots=True)
class _Operand:
    """A product's left operands, or its right ones transposed, and the products that read them."""

    lines: list[View]
    right: bool
    leaves: int
    format: Format
    common: bool  # to the ranks, which then divide the packing
    packs: int = 0  # how often the group would pack it
    last: int = 0  # the number of its last product
    products: list[Call] = field(default_factory=list)


def operands(b: Builder, calls: Sequence[Call], boundary: Function | None = None) -> list[Call]:
    """Adds a call of `kernels.pack` before the first reader of each operand for which that pays.

    No panels are kept past a call of `boundary`.
    """
    packing: dict[int, list[Call]] = defaultdict(list)
    for index, x in _operands(b, calls, boundary):
        count, depths = x.lines[0].shape[0], [each.shape[1] for each in x.lines]
        settings = x.lines, x.right, x.leaves, x.format
        if b.decoding and _is_int8_weight(x) and (x.leaves == 1 or not x.common):
            # A decoder's weights seldom change, so its programs share their panels and keep them.
            places = [(at.buffer.outside, at.offset, at.shape, at.strides) for at in x.lines]
            isa = kernels.instruction_set()
            name = places, x.leaves, isa
            shape = panels.shape(count, depths, x.leaves, x.format, isa)
            out = b.outside(f"panels/{name}", shape, "f4")
            done = b.outside(f"packed/{name}", (1,), bool)
            packer = call(_once, done, call(kernels.pack, out.written, *settings))
        elif x.lines[0].buffer in b.never_packed:
            continue
        elif x.packs >= _LEAST_PACKS[x.format] and count * sum(depths) >= _LEAST_VALUES:
            out = b.new(panels.shape(count, depths, x.leaves, x.format))
            packer = Call(kernels.pack, (out.written, *settings), {}, divisible=x.common)
        else:
            continue
        if not packer.divisible:
            packing[index].append(packer)
        elif x.lines[0].buffer.outside is None:
            packing[_earliest(calls, index, x.lines)].append(packer)
        else:  # A weight needs no other rank, so it is packed before waiting for them.
            packing[index].insert(0, packer)
        for product in x.products:
            product.options["right_panels" if x.right else "left_panels"] = out
    return [each for index, last in enumerate(calls) for each in (*packing[index], last)]


def _is_int8_weight(x: _Operand) -> bool:
    keys = [each.buffer.outside for each in x.lines]
    is_weight = all(isinstance(key, str) and key.startswith("weight/") for key in keys)
    return is_weight and x.right and x.format is Format.INT8


def _earliest(calls: Sequence[Call], index: int, lines: Sequence[View]) -> int:
    """Before which call the ranks pack `lines` for call `index`.

    It follows their first own product since they last worked together. They have waited for each
    other by then anyway, and none has to wait for a slower one's later calls.
    """
    buffers, found = {x.buffer for x in lines}, index
    for at in reversed(range(index)):
        each = calls[at]
        if each.divisible or any(x.writes and x.buffer in buffers for x in each.views()):
            break
        if each.function is kernels.matmul:
            found = at + 1
    return found


def _once(done: Array, packer: Call) -> None:
    if not done[0]:
        packer.bind()()
        done[0] = True


def _operands(
    b: Builder, calls: Sequence[Call], boundary: Function | None
) -> list[tuple[int, _Operand]]:
    """Each with the index of its first reader. Every rank of a group finds the same common ones."""
    found: list[tuple[int, _Operand]] = []
    latest: dict[Any, _Operand] = {}
    writes: Counter[Buffer] = Counter()
    in_common: dict[Buffer, bool] = {}
    number = 0
    for index, each in enumerate(calls):
        if each.function is boundary:
            latest.clear()
        for product, sides, leaves, format in _products(each):
            number += 1
            for right, lines in enumerate(sides):
                key = right, leaves, format, *((x, writes[x.buffer]) for x in lines)
                common = each.divisible or all(
                    in_common.get(x.buffer) and x.size == x.buffer.size for x in lines
                )
                own, other = lines[0].shape[0], sides[not right][0].shape[0]
                if own < panels.LINES * LEAST_ROWS * b.tp_size and common:
                    if each.divisible and not (b.decoding and right and leaves == 1):
                        continue  # each rank would pack all of it, to read a part
                    common = False
                if not (x := latest.get(key)) or number - x.last > _NEAR:
                    x = latest[key] = _Operand(lines, bool(right), leaves, format, common)
                    found.append((index, x))
                if common and not each.divisible:
                    x.packs += b.tp_size
                else:
                    x.packs += -(-other // _BLOCK_LINES) if each.divisible or own <= other else 1
                x.last = number
                x.products.append(product)
        for view in each.views():
            if view.writes:
                writes[view.buffer] += 1
                same = each.divisible or (b.shares and view.buffer.shared)
                in_common[view.buffer] = same and in_common.get(view.buffer, True)
    return found


def _products(each: Call) -> Iterator[tuple[Call, tuple[list[View], list[View]], int, Format]]:
    """The product that a call makes or hands to the accumulator, with its operands as lines."""
    for product in (x for x in each.args if type(x) is Call) if each.weight_gradient else [each]:
        format, leaves = product.options.get("operands"), product.options.get("leaves", 1)
        if product.function is not kernels.matmul or format not in _LEAST_PACKS:
            continue
        lefts, rights = (x if type(x) is list else [x] for x in product.args[-2:])
        if format is Format.INT8 and int8.too_short([x.shape[1] for x in lefts], leaves):
            format = Format.BF16
        if all(len(x.shape) == 2 for x in (*lefts, *rights)):
            yield product, (lefts, [x.T.operand(x.format) for x in rights]), leaves, format
