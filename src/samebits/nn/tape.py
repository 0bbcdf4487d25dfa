"""The record that a model's forward pass leaves while it is traced."""

from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TYPE_CHECKING

from msgspec.structs import replace

from samebits.errors import Refused
from samebits.graph.graph import NEWEST_RULES, Rules, needed_nodes
from samebits.graph.nodes import MAX_CONSTANT_BYTES, Constant, Metric, Node, ParameterInfo, Type
from samebits.graph.ops import OPS
from samebits.graph.ops.elementwise import Elementwise
from samebits.nn import ambient

if TYPE_CHECKING:
    from samebits.nn.balancing import Routed

REMEMBERS = (
    "The model's forward keeps something from the weights or rows of an earlier call, such as a "
    "copy, a mask or a running mean. But forward is recorded once, so every step would be like its "
    "first call. Make what should stay fixed in __init__, and compute the rest in each call. "
    "Report what you log with nn.metric, or in a PyTorch module's `metrics`."
)
# How a graph's output was chosen.
MARKED, ONLY, SEVERAL = "marked", "only", "one of several"


class Tape:
    def __init__(
        self, names: Mapping[int, str], thawed: Container[str] = (), rules: Rules = NEWEST_RULES
    ) -> None:
        self.rules = rules
        self.thawed = thawed  # what LoRA trains: it is traced as if it trained, even if frozen
        self.names = names  # of the model's modules and parameters, by id()
        self.nodes: list[Node] = []
        self.types: list[Type] = []
        self.parameters: dict[str, ParameterInfo] = {}
        self.constants: dict[Constant, int] = {}
        self.layer = ""
        self.unrounded = False  # whether the products that are recorded now stay in float32
        self.output: int | None = None
        self.choice = MARKED  # how that output was chosen, if there is one
        self.predictions: list[tuple[int, int]] = []  # each built-in loss's operand and values
        self.metrics: list[Metric] = []
        self.routers: dict[int, Routed] = {}  # by the node that awaits each one's balancing
        self.overwritten: dict[int, object] = {}  # what `+=` and its like changed, by id()
        self._streams = 0

    def append(self, node: Node, kind: Type) -> int:
        self.nodes.append(node)
        self.types.append(kind)
        return len(self.nodes) - 1

    def take_over(self, earlier: "Tape", index: int) -> int:
        """The node for one of another tape."""
        raise Refused("A tensor from an earlier trace was kept and used again.")

    def constant(self, constant: Constant) -> int:
        """The constant's place in the graph's list."""
        if constant not in self.constants:
            total = len(constant.data) + sum(len(each.data) for each in self.constants)
            if total > MAX_CONSTANT_BYTES:
                raise Refused(
                    f"A constant of shape {constant.shape} takes the model's constants to {total} "
                    "bytes, and the limit is 8 MiB, because they are stored in the spec. Make it "
                    "a frozen parameter, or part of the data."
                )
            self.constants[constant] = len(self.constants)
        return self.constants[constant]

    def same(self, a: int, b: int) -> bool:
        """Whether two nodes compute the same elements in the same way, in whatever shape."""
        kinds: dict[object, int] = {}
        first: list[int] = []
        for node, kind in zip(self.nodes, self.types, strict=True):
            inputs = tuple(first[i] for i in node.inputs)
            if node.op == "reshape":
                first.append(inputs[0])
                continue
            sources = [self.types[i] for i in node.inputs]
            aligned = all(each.size == 1 or each.shape == kind.shape for each in sources)
            flat = aligned and isinstance(OPS.get(node.op), Elementwise)
            shapes = () if flat else (kind.shape, *(each.shape for each in sources))
            key = replace(node, inputs=inputs, layer=""), shapes
            first.append(kinds.setdefault(key, len(first)))
        return first[a] == first[b]

    def stream(self) -> str:
        """A name for the next node that draws random numbers."""
        self._streams += 1
        return f"dropout.{self._streams - 1}"

    @contextmanager
    def recording(self) -> Iterator[None]:
        token = _CURRENT.set(self)
        try:
            with ambient.as_in_training():
                yield
        except Refused as error:
            if self.layer:
                error.args = (f"In {self.layer}: {error}",)
            raise
        finally:
            _CURRENT.reset(token)


class LaterTape(Tape):
    """The record of a pass after the first, which may use tensors that the model has cached."""

    uses_a_cache = False

    def take_over(self, earlier: Tape, index: int) -> int:
        """Refuses a tensor that the next step would make anew, from other rows or weights."""
        sources = _deciding(earlier.nodes, index)
        names = (x.name for x in sources if x.op == "parameter" and x.name not in earlier.thawed)
        # With a gradient it is a view of its weight, and follows that.
        is_copy = not earlier.types[index].learns
        of_weights = is_copy and any(earlier.parameters[name].trainable for name in names)
        if of_weights or any(x.op in ("input", "cached") for x in sources):
            raise Refused(REMEMBERS)
        self.uses_a_cache = True
        return self.append(Node("cached"), earlier.types[index])

    def same(self, a: int, b: int) -> bool:
        """A cached mask fits any other. The first pass has compared their real nodes."""
        sources = needed_nodes(self.nodes, [a, b])
        return any(self.nodes[i].op == "cached" for i in sources) or super().same(a, b)


def _deciding(nodes: list[Node], index: int) -> list[Node]:
    """The nodes behind a value. `zeros_like` compares a tensor with itself, only for its shape."""

    def takes_a_shape(node: Node) -> bool:
        if node.op == "equal":
            return nodes[node.inputs[0]] == nodes[node.inputs[1]]
        return node.op == "positions" and len(node.inputs) == 1  # without documents

    cut = [replace(node, inputs=()) if takes_a_shape(node) else node for node in nodes]
    return [nodes[i] for i in needed_nodes(cut, [index])]


_CURRENT: ContextVar[Tape] = ContextVar("tape")


def is_recording() -> bool:
    return _CURRENT.get(None) is not None


def current() -> Tape:
    try:
        return _CURRENT.get()
    except LookupError:
        raise Refused(
            "Tensors have no values, and can be used only in a model's forward method while "
            "samebits traces it. Pass the model to samebits.train or nn.trace."
        ) from None
