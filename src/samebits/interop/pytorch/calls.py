"""A captured forward pass as plain data, which is rewritten in place."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.graph.nodes import DType, Shape

ROWS = 2  # Shapes are those of a batch of this size.
MIXES_ROWS = (
    "It mixes rows of the batch, and a rank holds only some of them. Only the loss may add rows up."
)

ONE_MODE = (
    "A run evaluates and predicts with its training graph, less dropout. So remove any other use "
    "of self.training from forward, or call eval() before from_torch."
)

# What the import's own code raises on a use of an operation that it wasn't written for.
UNFORESEEN = (ArithmeticError, AttributeError, LookupError, RuntimeError, TypeError, ValueError)


def unforeseen(error: Exception) -> str:
    return f"samebits doesn't handle it in this form ({error!r}). Write it in another way."


class RefusedCall(Refused):
    """One operation can't be imported."""

    layer = ""  # the name of the module that called it


@dataclass(eq=False, repr=False)
class Call:
    """An ATen operation with its arguments by name. `batch` is the axis that grows with the batch.

    Every view is a `reshape`, a `permute` or a `slice`, and a `constant` has its `value`.
    """

    op: str
    args: dict[str, Any]
    shape: Shape
    dtype: DType
    batch: int | None
    number: int = 0  # its place in the forward pass
    layer: str = ""
    line: str = ""
    given: frozenset[str] = frozenset()  # the arguments that a rule must not ignore
    read: set[str] = field(default_factory=set)  # shared with its copies
    unrounded: bool = False  # whether its products stay in float32, as where autocast is off

    def __getitem__(self, key: int | str) -> Any:
        name = list(self.args)[key] if isinstance(key, int) else key
        self.read.add(name)
        return self.args.get(name)

    @contextmanager
    def read_whole(self, where: str = "") -> Iterator[None]:
        """Refuses the call if the rule that runs meanwhile does, or leaves out an argument."""
        self.read.clear()
        try:
            yield
            for name in sorted(self.given.intersection(self.args) - self.read):
                raise Refused(f"Its argument `{name}` is not supported.")
        except Refused as error:
            raise self.refusal(f"{where}{error}") from None
        except UNFORESEEN as error:
            raise self.refusal(f"{where}{unforeseen(error)}") from error

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def row_shape(self) -> Shape:
        """The shape that a batch of one row would give it."""
        return tuple(n // ROWS if axis == self.batch else n for axis, n in enumerate(self.shape))

    def inputs(self) -> Iterator["Call"]:
        for value in self.args.values():
            for each in value if isinstance(value, list) else [value]:
                if isinstance(each, Call):
                    yield each

    def become(self, op: str, /, **args: Any) -> None:
        """Gives way to another operation, which takes care of all its arguments."""
        self.op, self.args, self.given = op, args, frozenset()

    def like(self, op: str, /, **args: Any) -> "Call":
        """Another call with this one's type and place."""
        return replace(self, op=op, args=args)

    def refusal(self, reason: object) -> Refused:
        where = f" at {self.line}" if self.line else ""
        refusal = RefusedCall(f"Can't import {self.op}{where}. {reason}")
        refusal.layer = self.layer
        return refusal


def is_op(value: object, *ops: str) -> bool:
    return isinstance(value, Call) and value.op in ops


def behind(call: Call, *ops: str) -> Call:
    """What `call` was made from by such operations alone."""
    while call.op in ops:
        call = call[0]
    return call


def number(value: object) -> float | None:
    """The one number that an argument holds, if it is known."""
    if isinstance(value, Call):
        return float(value["value"].item()) if value.op == "constant" and value.size == 1 else None
    return float(value) if isinstance(value, int | float) else None


def either_way(call: object, op: str) -> list[tuple[Any, Any]]:
    """The operands of a plain sum or product, in both orders."""
    if not isinstance(call, Call) or call.op != op or call["alpha"] not in (None, 1):
        return []
    return [(call[0], call[1]), (call[1], call[0])]


def resized(shape: Sequence[int], axis: int, size: int) -> Shape:
    return (*shape[:axis], size, *shape[axis + 1 :])


def in_order(root: Call, after: int = -1) -> list[Call]:
    """The calls that `root` needs, in the order of the forward pass, from a place in it on."""
    done: list[Call] = []
    seen, stack = {root}, [(root, root.inputs())]
    while stack:
        call, rest = stack[-1]
        new = (each for each in rest if each not in seen and each.number > after)
        if (source := next(new, None)) is None:
            done.append(call)
            stack.pop()
        else:
            seen.add(source)
            stack.append((source, source.inputs()))
    return sorted(done, key=lambda call: call.number)


def depending_on_parameters(calls: Sequence[Call]) -> set[Call]:
    found: set[Call] = set()
    for call in calls:
        if call.op == "parameter" or not found.isdisjoint(call.inputs()):
            found.add(call)
    return found


def with_gradient(root: Call) -> set[Call]:
    """The calls that a gradient of `root` can reach."""
    reached = {root}
    for call in reversed(in_order(root)):
        if call in reached and call.op != "detach" and call.dtype == "float32":
            reached.update(call.inputs())
    return reached


def readers(calls: Sequence[Call]) -> dict[Call, list[Call]]:
    found: dict[Call, list[Call]] = defaultdict(list)
    for call in calls:
        for source in call.inputs():
            found[source].append(call)
    return found


def sample(output: Array, part: int = 0, parts: int = 1) -> Array:
    """Every element of a small output, and evenly spaced ones of a large one.

    The samples of its equal `parts`, end to end, are that of the whole.
    """
    stride = (parts * output.size) >> 20 | 1
    return output.reshape(-1)[-part * output.size % stride :: stride].copy()
