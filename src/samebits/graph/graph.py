"""A traced model. It is plain data, and all else about the model is worked out from it."""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from samebits.arithmetic.floats import EXP_FLOOR, SOFTMAX_FLOOR
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.config import Count, GradientsName, PrecisionName, is_name
from samebits.errors import Refused
from samebits.graph import ops, roles
from samebits.graph.nodes import (
    MAX_CONSTANT_BYTES,
    Constant,
    Data,
    Field,
    Metric,
    Node,
    ParameterInfo,
    Type,
    Use,
    padded_size,
)
from samebits.graph.ops.base import Op, require
from samebits.graph.ops.experts import Settings as ExpertSettings
from samebits.graph.origins import raw_padding
from samebits.graph.roles import LINEAR as LINEAR
from samebits.graph.roles import PRODUCTS as PRODUCTS

Rules = Literal[1, 2]
NEWEST_RULES: Rules = 2


class Graph(Data, frozen=True, dict=True):
    """The tape of one forward pass over the whole global batch.

    The summed loss is the sum of node `loss`, and the number of targets is the count of true
    elements in node `mask`. Node `output` is what the model predicts, if its loss says so. The
    loss reads none of the nodes that only `metrics` need.

    Its `rules` give a softmax's range and the layers' roles. The canonical order defines them.
    """

    batch: Count
    leaf_rows: Count
    precision: PrecisionName
    max_tp: Annotated[int, Meta(ge=1, le=256)]
    grain: Count
    fields: dict[str, Field]
    parameters: tuple[ParameterInfo, ...]
    constants: tuple[Constant, ...]
    nodes: tuple[Node, ...]
    loss: int
    mask: int
    output: int | None
    gradients: GradientsName = "fp32"
    metrics: tuple[Metric, ...] = ()
    rules: Rules = 1

    def __post_init__(self) -> None:
        # A graph may come from a store, so nothing in it is taken on trust.
        try:
            self._check()
        except (Refused, LookupError, ValueError) as error:
            raise ValueError(f"The graph is malformed: {error!r}") from None

    @property
    def leaves(self) -> int:
        return self.batch // self.leaf_rows

    @property
    def results(self) -> list[int]:
        """The nodes that a training step reports."""
        return [self.loss, self.mask, *(each.node for each in self.metrics)]

    @property
    def gradient_format(self) -> Format:
        """What every node of a gradient's tree over the batch is rounded to."""
        return Format.BF16 if self.gradients == "bf16" else Format.FP32

    @property
    def integer_sums(self) -> bool:
        """Whether leaves' gradients are added as integers, and not by the tree."""
        return self.gradients == "integer"

    def linear_format(self, source: int) -> Format:
        """The format of the linear layers that read node `source`. They share a backward call."""
        if source in self._unrounded_layers_read:
            return Format.FP32
        precision = PRECISIONS[self.precision]
        if source in self._split_routers_read and precision.linear is Format.INT8:
            return Format.BF16
        format = precision.output if source in self._output_layers_read else precision.linear
        return self._unless_raw(format, source)

    def layer_format(self, index: int) -> Format:
        """The format of node `index`'s products: a layer's, or those of attention's backward."""
        node, precision = self.nodes[index], PRECISIONS[self.precision]
        if node.op == "expert_linear":
            return self._unless_raw(precision.linear, node.inputs[0])
        if node.op == "attention":
            return self._unless_raw(precision.attention_backward, *node.inputs)
        shared = self.linear_format(node.inputs[0])
        return Format.BF16 if index in self.routers and shared is Format.INT8 else shared

    def has_exact_peaks(self, source: int, format: Format) -> bool:
        """Whether the layers in `format` that read node `source` keep peaks out of its gradient's
        product. See tensor_parallel/peaks.py."""
        return format is Format.INT8 and source in self._output_layers_read

    @cached_property
    def routers(self) -> frozenset[int]:
        return roles.routers(self.nodes, self.rules)

    @cached_property
    def expert_weights(self) -> dict[str, ExpertSettings]:
        """The weights that hold many experts' matrices, one after another."""
        layers = (node for node in self.nodes if node.op == "expert_linear")
        return {self.nodes[node.inputs[1]].name: ExpertSettings(*node.ints) for node in layers}

    @cached_property
    def router_biases(self) -> dict[str, float]:
        """The rate of each parameter that gets counts of routes in place of a gradient."""
        return {
            self.nodes[index].name: node.floats[0]
            for node in self.nodes
            if node.op == "add_gradient" and node.floats
            for index in learning_nodes(self.nodes, self.types, node.inputs[1])
            if self.nodes[index].op == "parameter"
        }

    @cached_property
    def _unrounded_layers_read(self) -> frozenset[int]:
        return _read_unrounded(self.nodes)

    @cached_property
    def _output_layers_read(self) -> frozenset[int]:
        return frozenset(self.nodes[index].inputs[0] for index in self.output_layers)

    @cached_property
    def _split_routers_read(self) -> frozenset[int]:
        """A split router shares a product with its input's other readers."""
        split = (index for index in self.routers if self.types[index].split is not None)
        return frozenset(self.nodes[index].inputs[0] for index in split)

    @cached_property
    def output_layers(self) -> frozenset[int]:
        return roles.output_layers(self.nodes, self.types, self.rules)

    @cached_property
    def last_linear_layers(self) -> frozenset[int]:
        """The output layers, and the last linear layer before any head that isn't one."""
        return roles.output_layers(self.nodes, self.types, rules=1)

    @cached_property
    def by_class(self) -> frozenset[str]:
        return roles.by_class(self.nodes, self.types)

    @cached_property
    def vectors(self) -> frozenset[str]:
        """The parameters that get no weight decay by default."""
        plain = frozenset(info.name for info in self.parameters if len(info.shape) < 2)
        stacked = roles.stacked_vectors(self.nodes, self.types) if self.rules > 1 else ()
        return plain.union(stacked)

    @cached_property
    def _never_quantized(self) -> frozenset[int]:
        """In int8, tokens share a scale in backward. Huge padding would leave the others none."""
        is_int8 = PRECISIONS[self.precision].linear is Format.INT8
        return raw_padding(self.nodes, self.types) if is_int8 and self.rules > 1 else frozenset()

    def _unless_raw(self, format: Format, *sources: int) -> Format:
        is_raw = format is Format.INT8 and not self._never_quantized.isdisjoint(sources)
        return Format.BF16 if is_raw else format

    @property
    def softmax_floor(self) -> float:
        return EXP_FLOOR if self.rules > 1 else SOFTMAX_FLOOR

    def with_rules(self, rules: Rules) -> "Graph":
        """Under these rules. If they change nothing, it keeps the spec that it had before them."""
        first, wanted = (self if x == self.rules else replace(self, rules=x) for x in (1, rules))
        return first if first._by_its_rules() == wanted._by_its_rules() else wanted

    def _by_its_rules(self) -> object:
        nodes = list(enumerate(self.nodes))
        layers = (i for i, node in nodes if node.op in (*LINEAR, "expert_linear", "attention"))
        floors = [self.softmax_floor for _, node in nodes if node.op == "softmax"]
        formats = list(map(self.layer_format, layers))
        return floors, formats, self.routers, self.output_layers, self.vectors

    @cached_property
    def by_inputs(self) -> set[str]:
        """The weights that are stored as [inputs, outputs]."""
        return {self.nodes[node.inputs[1]].name for node in self.nodes if node.op == "row_linear"}

    @cached_property
    def hidden_matrices(self) -> frozenset[str]:
        """The weights of layers and experts, but for output layers, routers and lookups."""
        hidden: set[str] = set()
        outer: set[str] = set()
        outer_layers = self.output_layers | self.routers
        for index, node in enumerate(self.nodes):
            if (op := ops.OPS.get(node.op)) and op.weight is not None:
                kind = outer if op.sparse or index in outer_layers else hidden
                kind.add(self.types[node.inputs[op.weight]].parameter)
        return frozenset(hidden - outer)

    @cached_property
    def trained_values(self) -> int:
        """With any padding."""
        return sum(math.prod(info.shape) for info in self.parameters if info.trainable)

    @cached_property
    def is_mostly_frozen(self) -> bool:
        """Whether at most a sixteenth of its values are trained, as with adapters."""
        return 16 * self.trained_values <= sum(math.prod(info.shape) for info in self.parameters)

    @cached_property
    def types(self) -> tuple[Type, ...]:
        parameters = {info.name: info for info in self.parameters}
        types: list[Type] = []
        for node in self.nodes:
            require(all(0 <= i < len(types) for i in node.inputs), "A node reads a later one.")
            if node.op in ops.OPS:
                types.append(ops.infer(node, [types[i] for i in node.inputs]))
                continue
            require(not node.inputs, f"A node of kind {node.op!r} takes no inputs.")
            if node.op == "input":
                types.append(input_type(self.fields[node.name], self.batch))
            elif node.op == "parameter":
                types.append(parameter_type(parameters[node.name]))
            else:
                require(node.op == "constant", f"There is no operation {node.op!r}.")
                array = self.constants[node.ints[0]].array()
                types.append(Type(array.shape, self.constants[node.ints[0]].dtype))
        return tuple(types)

    @cached_property
    def value_nodes(self) -> tuple[Node, ...]:
        """The nodes without the inputs that only backward reads."""
        return tuple(
            replace(node, inputs=node.inputs[:1]) if node.op == "add_gradient" else node
            for node in self.nodes
        )

    @cached_property
    def decoded_nodes(self) -> tuple[Node, ...]:
        """The nodes without the inputs that decoding does not read."""
        nodes = list(self.nodes)
        for index, node in enumerate(nodes):
            if op := ops.OPS.get(node.op):
                inputs = op.decoded(node, [self.types[i] for i in node.inputs])
                nodes[index] = replace(node, inputs=inputs)
            if self._zeroes_padding(index):
                nodes[index] = replace(node, op="detach", inputs=node.inputs[:1])
        return tuple(nodes)

    def _zeroes_padding(self, index: int) -> bool:
        """Whether a node multiplies by a tokenizer's mask, as hybrids do before a recurrence."""
        node = self.nodes[index]
        if node.op != "multiply" or self.types[node.inputs[0]].shape != self.types[index].shape:
            return False
        mask = self.nodes[node.inputs[1]]
        while mask.op in ("reshape", "detach"):
            mask = self.nodes[mask.inputs[0]]
        return (mask.op, mask.name) == ("input", "attention_mask")

    @cached_property
    def degrees(self) -> tuple[int, ...]:
        """The TP degrees that this model supports."""
        return degrees_of(self.nodes, self.types, self.max_tp)

    @cached_property
    def uses(self) -> tuple[Use, ...]:
        """Every use of a trainable parameter, in the order in which backward finishes them."""
        tables = {index for op, index in _weights(self.nodes) if op.sparse}
        return tuple(
            Use(self.nodes[i].name, i in tables)
            for i in learning_nodes(self.nodes, self.types, self.loss)
            if self.nodes[i].op == "parameter"
        )

    @cached_property
    def frozen_matrices(self) -> tuple[ParameterInfo, ...]:
        """The frozen weight of each layer, which a pass reads whole though it has no gradient."""
        frozen = {info.name: info for info in self.parameters if not info.trainable}
        names = (self.types[i].parameter for op, i in _weights(self.nodes) if not op.sparse)
        return tuple(frozen[name] for name in names if name in frozen)

    @cached_property
    def flops(self) -> int:
        """The operations in matrix products for one row of data, forward and backward."""
        total = sum(op.flops(node, types, kind) for op, node, types, kind in self._operations())
        return total // self.batch

    @property
    def cached(self) -> int:
        """How many numbers decoding keeps for each past position."""
        return sum(op.cached(node, types) for op, node, types, _ in self._operations())

    def ranks_differ(self, tp: int) -> bool:
        """Whether some ranks of a TP group need more memory than others."""
        return any(op.ranks_differ(node, types, tp) for op, node, types, _ in self._operations())

    def _operations(self) -> Iterator[tuple[Op, Node, list[Type], Type]]:
        for node, kind in zip(self.nodes, self.types, strict=True):
            if node.op in ops.OPS:
                yield ops.OPS[node.op], node, [self.types[i] for i in node.inputs], kind

    @cached_property
    def known_sizes(self) -> dict[tuple[int, ...], tuple[int, int]]:
        """The memory of programs that were planned, which choosing a layout asks for often."""
        return {}

    @cached_property
    def known_cuts(self) -> list[tuple[int, tuple[int, ...], tuple[int, ...]]]:
        """The legal cuts, once `Cuts` has found them."""
        return []

    def check_degree(self, tp: int) -> None:
        """Raises Refused, naming a layer, unless `tp` ranks can split this model."""
        if tp in self.degrees:
            return
        working = f"Degrees that work: {', '.join(map(str, self.degrees))}."
        sizes = split_sizes(self.nodes, self.types)
        for layer, size, what in sizes:
            if tp > 0 and size % tp:
                raise Refused(
                    f"{layer} has {size} {what}, which {tp} ranks can't split evenly. {working}"
                )
        if not sizes:
            raise Refused(
                f"The model has no ColumnLinear or RowLinear layer, other than padded ones, for "
                f"{tp} ranks to split. {working}"
            )
        raise Refused(f"A TP degree must be from 1 to train.max_tp, not {tp}. {working}")

    def _check(self) -> None:
        require(self.batch % self.leaf_rows == 0, "The batch is not whole leaves.")
        constant_bytes = sum(len(constant.data) for constant in self.constants)
        require(constant_bytes <= MAX_CONSTANT_BYTES, "The constants are too large.")
        require(min(self.loss, self.mask, self.output or 0) >= 0, "An index is negative.")
        loss, mask = self.types[self.loss], self.types[self.mask]
        require(loss.batch and loss.dtype == "float32" and loss.split is None, "Bad loss.")
        require(mask == Type(loss.shape, "bool", loss.batch), "Bad mask.")
        require(self.output is None or self.types[self.output].batch, "Bad output.")
        for each in self.metrics:
            kind = self.types[each.node]
            plain = kind.batch and kind.dtype == "float32" and kind.split is None
            require(is_name(each.name) and plain and kind.shape == (self.batch, 2), "Bad metric.")
        require(self.grain == math.lcm(*self.degrees), "The grain doesn't fit the model.")
        read = [i for node in self.nodes for i in node.inputs if self.types[i].parameter]
        require(len(set(read)) == len(read), "Two nodes share one use of a parameter.")
        for op, node, types, _ in self._operations():
            require(node.op in PRODUCTS or not node.unrounded, "Only a product is unrounded.")
            for at, source in enumerate(node.inputs):
                if at in op.constants(types) and self.nodes[source].op != "constant":
                    raise Refused(f"Input {at} of {node.op} must be a constant.")
        expected = stored_parameters(
            self.parameters, self.nodes, self.types, self.loss, self.grain, self.precision
        )
        require(self.parameters == expected, "The parameters don't fit the nodes.")


def _weights(nodes: Sequence[Node]) -> Iterator[tuple[Op, int]]:
    """Each node that is read as a weight matrix, with the operation that reads it."""
    for node in nodes:
        if (op := ops.OPS.get(node.op)) and op.weight is not None:
            yield op, node.inputs[op.weight]


def _read_unrounded(nodes: Sequence[Node]) -> frozenset[int]:
    return frozenset(node.inputs[0] for node in nodes if node.op in LINEAR and node.unrounded)


def input_type(field: Field, batch: int) -> Type:
    return ops.checked(Type((batch, *field.shape), field.dtype, batch))


def parameter_type(info: ParameterInfo) -> Type:
    require(info.split or not info.padded, f"{info.name} is padded, so it must be split.")
    shape, split = (info.rows, *info.shape[1:]), 0 if info.split else None
    return ops.checked(Type(shape, "float32", 0, split, info.padded, info.trainable, info.name))


def split_sizes(nodes: Sequence[Node], types: Sequence[Type]) -> list[tuple[str, int, str]]:
    """Every size that a TP degree must divide, with its layer and what it counts."""
    sizes = []
    for node, kind in zip(nodes, types, strict=True):
        layer = node.layer or "The model"
        if node.op == "expert_linear":
            sizes.append((layer, ExpertSettings(*node.ints).experts, "experts"))
        if kind.even_split is None:
            continue
        if node.op in ops.OPS and (stated := ops.OPS[node.op].must_divide(node, kind)):
            sizes.append((layer, *stated))
        else:
            what = f"entries on axis {kind.even_split} of shape {kind.shape}"
            sizes.append((kind.parameter or layer, kind.shape[kind.even_split], what))
    return sorted(sizes, key=lambda size: size[2].startswith("entries"))


def degrees_of(nodes: Sequence[Node], types: Sequence[Type], max_tp: int) -> tuple[int, ...]:
    common = math.gcd(*(size for _, size, _ in split_sizes(nodes, types))) or 1
    return tuple(degree for degree in range(1, max_tp + 1) if common % degree == 0)


def learning_nodes(nodes: Sequence[Node], types: Sequence[Type], loss: int) -> list[int]:
    """The nodes that get a gradient, last first."""
    reached, order = {loss}, []
    for index in range(loss, -1, -1):
        if index in reached and types[index].learns:
            order.append(index)
            reached.update(nodes[index].inputs)
    return order


def needed_nodes(nodes: Sequence[Node], results: Iterable[int]) -> list[int]:
    """The nodes that `results` are computed from, in order."""
    needed = set(results)
    for index in range(max(needed), -1, -1):
        if index in needed:
            needed.update(nodes[index].inputs)
    return sorted(needed)


def stored_parameters(
    declared: Iterable[ParameterInfo],
    nodes: Sequence[Node],
    types: Sequence[Type],
    loss: int,
    grain: int,
    precision: PrecisionName,
) -> tuple[ParameterInfo, ...]:
    """The parameters that the nodes read, with what follows from the tape as a whole."""
    by_name = {info.name: info for info in declared}
    learning = {types[i].parameter for i in learning_nodes(nodes, types, loss)}
    matrices = {types[index].parameter for _, index in _weights(nodes)}
    unrounded = _read_unrounded(nodes)
    layers = (node for node in nodes if node.op in LINEAR and node.inputs[0] in unrounded)
    matrices -= {types[node.inputs[1]].parameter for node in layers}
    stored = []
    # A metric that reads a parameter first must not change their order, which digests follow.
    in_order = [*(nodes[i] for i in needed_nodes(nodes, [loss])), *nodes]
    for name in dict.fromkeys(node.name for node in in_order if node.op == "parameter"):
        info = by_name[name]
        require(name and math.isfinite(info.init.value), f"Bad parameter {name!r}.")
        shape = (padded_size(info.rows, grain if info.padded else 1), *info.shape[1:])
        downcast = name in matrices and PRECISIONS[precision].weights is Format.BF16
        trainable = name in learning
        stored.append(
            ParameterInfo(
                name, shape, info.rows, info.split, downcast, trainable, info.init, info.padded
            )
        )
    return tuple(stored)
