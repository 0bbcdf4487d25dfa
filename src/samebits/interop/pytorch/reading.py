"""Reads two exported graphs side by side into calls, with three kinds of view and no mutation."""

import math
import re
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from samebits.errors import Refused
from samebits.graph.nodes import DType
from samebits.interop.pytorch.calls import ROWS, UNFORESEEN, Call, in_order, resized, unforeseen
from samebits.interop.pytorch.folding import DTYPES, FOLDED
from samebits.interop.pytorch.fx_nodes import (
    by_name,
    given_arguments,
    is_assertion,
    is_narrow_integer,
    operation_name,
    shares_memory,
)

_NAMES = {
    "reshape": "view reshape _unsafe_view view_as reshape_as unsqueeze squeeze flatten unflatten",
    "permute": "transpose swapaxes t numpy_T mT permute movedim",
    "expand": "expand expand_as broadcast_to",
    "cast": "to _to_copy type_as clone contiguous alias lift_fresh_copy convert_element_type "
    "to_dense _to_dense",
    "split": "split split_with_sizes chunk unbind unsafe_split unsafe_chunk",
    "and": "__and__ __iand__ bitwise_and logical_and",
    "or": "__or__ __ior__ bitwise_or logical_or",
    "not": "bitwise_not logical_not",
    "matmul": "mm bmm mv dot",
    "cat": "concat concatenate",
    "clamp": "clip",
    "softmax": "_softmax",
    "log_softmax": "_log_softmax",
    "div": "true_divide divide",
    "mul": "multiply",
    "gather": "take_along_dim",
}
_CANONICAL = {name: op for op, names in _NAMES.items() for name in names.split()}
_FILLED = {"zeros": 0, "zero": 0, "empty": 0, "ones": 1, "full": None, "scalar_tensor": None}
_READ = ("split", "narrow", "select", "copy", "fill", "broadcast_tensors")
_VIEWS = ("reshape", "permute", "slice", "narrow", "select")
_SIZED = ("arange", "slice", "narrow", "split")  # Their numbers follow from their shapes.
_ARITHMETIC = ("cast", "add", "sub", "rsub", "mul", "neg", "pow", "square", "sum", "cumsum")
_LASTING = "Only the optimizer carries anything from one step to the next."
HIDDEN = "PyTorch hides it from the gradient. Write `x = x + (y - x).detach()` to change x to y."
_ALIASED = "It shares its memory with another tensor, in a way that isn't followed. Clone it first."


@dataclass
class _Slot:
    """A tensor's memory. If it is a view, `seen` is what its parent held when it was last read.

    A view that is `fixed` follows its parent's changes, but can't pass on its own.
    """

    call: Call
    parent: "_Slot | None" = None
    seen: Call | None = None
    fixed: str = ""  # why it can't be changed in place


class Reader:
    """`simpler` gives a node that is not `known` as a graph of other operations, if it can."""

    def __init__(self, batch: int, known: Container[str], simpler: Callable[[Any], Any]) -> None:
        self._unrounded = False
        self._batch, self._known, self._simpler = batch, known, simpler
        self._here = Call("", {}, (), "float32", None)

    def read(
        self, small: Any, large: Any, sources: Sequence[tuple[str, dict[str, Any]]]
    ) -> list[Call]:
        """The call for each of the graph's outputs."""
        made: dict[str, _Slot] = {}
        slots = []
        for node, twin, (op, args) in zip(
            small.graph.nodes, large.graph.nodes, sources, strict=False
        ):
            slot = _Slot(self._typed(node.meta["val"], twin.meta["val"]).like(op, **args))
            slot.fixed = "" if op == "input" else _LASTING
            if op == "constant":
                slot.call.args["value"] = np.asarray(args["value"], DTYPES[slot.call.dtype])
            if op == "parameter":  # Tied ones share a slot.
                slot = made.setdefault(args["name"], slot)
            slots.append(slot)
        return [self._current(each) for each in self._graph(small, large, slots)]

    def _graph(self, small: Any, large: Any, inputs: Sequence[Any]) -> Any:
        held: dict[Any, Any] = dict(zip(small.graph.nodes, inputs, strict=False))

        def given(value: Any, twin: Any) -> Any:
            if isinstance(value, list | tuple):
                if len(value) != len(twin):
                    raise self._varying()
                return [given(*pair) for pair in zip(value, twin, strict=True)]
            return held[value] if hasattr(value, "meta") else value

        nodes, twins = (
            [node for node in each.graph.nodes if not is_assertion(node)] for each in (small, large)
        )
        for node, twin in zip(nodes, twins, strict=False):
            self._visit(node)
            if node.op == "call_function" and operation_name(node) != operation_name(twin):
                raise self._varying()
            if node.op == "output":
                return given(node.args[0], twin.args[0])
            if node.op == "get_attr":
                held[node] = getattr(small, node.target), getattr(large, twin.target)
            elif node.op == "call_function":
                try:
                    held[node] = self._function(node, twin, given)
                except UNFORESEEN as error:
                    raise self._here.like(operation_name(node)).refusal(
                        unforeseen(error)
                    ) from error
        raise self._varying()

    def _varying(self) -> Refused:
        return Refused(
            f"The module's operations depend on the size of the batch, at {self._here.line}. "
            "Work on all rows at once, without a loop over them."
        )

    def _visit(self, node: Any) -> None:
        paths = [path for path, _ in node.meta.get("nn_module_stack", {}).values()]
        layer = paths[-1].removeprefix("module").lstrip(".") if paths else self._here.layer
        layer = re.sub(r"\.slice\(None, \w+, None\)(\._modules)?", "", layer)  # of a shared list
        line = node.meta.get("custom", {}).get("line") or self._here.line
        self._here = Call("", {}, (), "float32", None, self._here.number + 1, layer, line)
        self._here.unrounded = self._unrounded

    def _function(self, node: Any, twin: Any, given: Callable[[Any, Any], Any]) -> Any:
        name = operation_name(node)
        if "vmap" in name:
            raise self._here.like("vmap").refusal("Write it with operations on whole tensors.")
        if not hasattr(node.target, "_schema"):
            return self._python(name, given(node.args, twin.args))
        args, others = by_name(node), by_name(twin)
        in_place = node.target._schema.is_mutable
        if (name, *args) == ("view", "self", "dtype"):
            raise self._here.like(name).refusal("A tensor's bits can't be read as another type.")
        op = name if name.startswith("__") else name.removesuffix("_")
        op = _CANONICAL.get(op, op)
        is_complex = "complex" in str(getattr(node.meta.get("val"), "dtype", ""))
        stays_whole = self._is_native(op) or in_place or is_complex
        if not stays_whole and (results := self._decomposed(node, twin, given)):
            return self._linked(results, node, given(node.all_input_nodes, twin.all_input_nodes))
        for key, value in args.items():
            args[key] = given(value, others[key])
            if isinstance(value, int | float) and op not in _SIZED:
                args[key] = self._for_the_batch(op, value, others[key])
        result, larger = node.meta.get("val"), twin.meta.get("val")
        first: Any = next(iter(args.values()), None)
        target = args.pop("out", first)
        if op == "dropout" and not (args.pop("train") and args["p"]):
            return first
        self._here = replace(self._here, given=given_arguments(node, args), read=set())
        if isinstance(result, list | tuple):
            return self._several_results(name, op, first, args, (result, larger), in_place)
        out = self._typed(result, larger)
        source = getattr(node.args[0], "meta", {}).get("val") if node.args else None
        shared = name != "lift_fresh_copy" and shares_memory(result, source)
        exact = op == "cast" and str(getattr(source, "dtype", "")) in (
            "torch.bool",
            str(result.dtype),
        )
        if op in _ARITHMETIC and is_narrow_integer(result) and not exact:
            raise out.like(op).refusal(f"{result.dtype} wraps around. Use int64 or bool.")
        if in_place and op not in ("reshape", "permute"):
            self._write(target, self._plain(op, args, out).call)
            return target
        if view := self._view(name, op, first, args, out, shared):
            return view
        inputs = given(node.all_input_nodes, twin.all_input_nodes)
        return self._linked(self._plain(op, args, out), node, inputs)

    def _is_native(self, op: str) -> bool:
        """Whether an operation is read as it is, without PyTorch's definition by others."""
        is_filled = op.removeprefix("new_").removesuffix("_like") in _FILLED
        return op in self._known or op in FOLDED or op in _READ or is_filled

    def _several_results(
        self, name: str, op: str, first: Any, args: dict[str, Any], types: Any, in_place: bool
    ) -> Any:
        """The slots of an operation that returns a list. `types` has that list from both graphs."""
        result, larger = types
        if len(result) != len(larger):
            raise self._varying()
        parts = [self._typed(*pair) for pair in zip(result, larger, strict=True)]
        if in_place:
            raise self._here.like(op).refusal("It writes to several tensors.")
        if op == "split" and not any(part.op == "?" for part in parts):
            return self._parts(name, first, args["dim"], parts)
        if op == "broadcast_tensors":
            pairs = zip(first, parts, strict=True)
            return [self._view(name, "expand", x, {}, part, False) for x, part in pairs]
        return [self._plain(op, args | {"result": i}, part) for i, part in enumerate(parts)]

    def _linked(self, results: Any, node: Any, inputs: list[Any]) -> Any:
        """Ties each result to any input whose memory it shares, unless it is a view of it."""
        types = node.meta.get("val")
        several = isinstance(types, list | tuple)
        slots = list(results) if isinstance(results, list) else [results]
        for at, result in enumerate(types if several else [types]):
            for source, parent in zip(node.all_input_nodes, inputs, strict=True):
                shared = shares_memory(result, source.meta.get("val"))
                if shared and _root(slots[at]) is not _root(parent):
                    call = self._current(slots[at])
                    slots[at] = _Slot(call, parent, self._current(parent), _ALIASED)
        return slots if isinstance(results, list) else slots[0]

    def _decomposed(self, node: Any, twin: Any, given: Callable[[Any, Any], Any]) -> Any:
        """PyTorch's own definition of an operation, if we have all that it is made of."""
        small, large = self._simpler(node), self._simpler(twin)
        if small is None or large is None:
            return None
        first, inputs = self._here.number, given(node.all_input_nodes, twin.all_input_nodes)
        results = self._graph(small, large, inputs)
        made = [
            self._current(each) for each in (results if isinstance(results, list) else [results])
        ]
        inside = [call for each in made for call in in_order(each, after=first)]
        return results if all(call.op in self._known for call in inside) else None

    def _python(self, name: str, args: list[Any]) -> Any:
        if name == "getitem" and isinstance(args[0], list):
            return args[0][args[1]]
        if not name.startswith(("wrap_with_set_grad_enabled", "wrap_with_autocast")):
            return _Slot(self._here.like(name, inputs=self._values(args)))
        if "grad" in name:  # Where gradients are off, the graph has `detach` already.
            return self._graph(args[1][0], args[1][1], args[2:])
        _device, dtype, enabled, _cache, body, *inputs = args
        outer = self._unrounded
        self._unrounded = not enabled or str(dtype) == "torch.float32"
        results = self._graph(body[0], body[1], inputs)
        self._unrounded = outer
        return results

    def _for_the_batch(self, op: str, small: float, large: float) -> float:
        """A number that the module worked out from its batch's size, for the real batch."""
        if small == large or math.isnan(small):
            return small
        for power in (1, -1):
            if math.isclose(small * (1 + 1 / ROWS) ** power, large, rel_tol=1e-12):
                return small / ROWS * self._batch if power == 1 else small * ROWS / self._batch
        raise self._here.like(op).refusal("It takes a number that depends on the batch's size.")

    def _typed(self, small: Any, large: Any) -> Call:
        """A call with no operation yet, for a result of these types."""
        shape = tuple(getattr(small, "shape", ()))
        if not hasattr(small, "shape") or not all(isinstance(size, int) for size in shape):
            return replace(self._here, op="?")
        dtype: DType = "bool" if str(small.dtype) == "torch.bool" else "int32"
        grown = [axis for axis, size in enumerate(shape) if size != large.shape[axis]]
        even = all(shape[axis] * (ROWS + 1) == large.shape[axis] * ROWS for axis in grown)
        return replace(
            self._here,
            op="?" if small.is_complex() else "" if len(grown) < 2 and even else "mixed",
            shape=shape,
            dtype="float32" if small.is_floating_point() else dtype,
            batch=grown[0] if grown else None,
        )

    def _values(self, value: Any) -> Any:
        if isinstance(value, list):
            return [self._values(each) for each in value]
        return self._current(value) if isinstance(value, _Slot) else value

    def _plain(self, op: str, args: dict[str, Any], out: Call) -> _Slot:
        args = {key: self._values(value) for key, value in args.items()}
        kind = op.removeprefix("new_").removesuffix("_like")
        if out.op:
            return _Slot(out.like(op, **args, flaw=out.op))
        if kind in _FILLED:
            fill = args.get("fill_value", args.get("s", _FILLED[kind]))
            value: Any = np.broadcast_to(np.array(fill).astype(DTYPES[out.dtype]), out.shape)
            return _Slot(out.like("constant", value=value))
        if op in ("copy", "fill"):
            source = list(args.values())[1]
            if not isinstance(source, Call):
                return self._plain("full", {"fill_value": source}, out)
            return _Slot(out.like("expand", x=_converted(source, out)))
        if args.pop("dtype", None) is not None and isinstance(x := args.get("self"), Call):
            args["self"] = x if x.dtype == out.dtype else _converted(x, out)
        op = "any" if (op, out.dtype) == ("sum", "bool") else op
        if op == "div" and (mode := args.pop("rounding_mode", None)):
            op = f"{mode}_divide"
        if op == "cat":
            parts = [part for part in args["tensors"] if part.size]
            if len(parts) == 1 and parts[0].dtype == out.dtype:
                return _Slot(parts[0])
            args["tensors"] = parts
        return _Slot(out.like(op, **args))

    def _view(
        self, name: str, op: str, slot: Any, args: dict[str, Any], out: Call, shared: bool
    ) -> _Slot | None:
        if not isinstance(slot, _Slot) or out.op:
            return None
        x = self._current(slot)
        if x.args.get("flaw") == "?" and op in _VIEWS:  # It is refused if the loss needs it.
            return slot
        same = (x.shape, x.dtype, x.batch) == (out.shape, out.dtype, out.batch)
        if same and op in ("reshape", "cast", "expand", "slice", "narrow"):
            return slot if shared or op not in ("reshape", "cast") else _Slot(x)
        if op == "cast":
            return self._plain(op, {"x": x}, out)
        if op in ("detach", "expand"):
            reason = _root(slot).fixed or (HIDDEN if op == "detach" else _ALIASED)
            return _Slot(out.like(op, x=x), slot, x, reason)
        if op == "reshape":
            return self._viewed(slot if shared else _Slot(x), out.like(op))
        if op == "permute":
            return self._viewed(slot, out.like(op, dims=_permutation(name, args, len(x.shape))))
        if op not in ("slice", "narrow", "select"):
            return None
        dim = args["dim"] % len(x.shape)
        if any(isinstance(args.get(key), _Slot) for key in ("index", "start")):
            raise out.like(op).refusal("Index with a number, or with a tensor that has an axis.")
        start = slice(args.get("index", args.get("start")), None).indices(x.shape[dim])[0]
        if op == "select":
            return self._selected(slot, dim, start, out)
        return self._viewed(slot, out.like("slice", dim=dim, start=start, step=args.get("step", 1)))

    def _selected(self, slot: _Slot, dim: int, index: int, out: Call) -> _Slot:
        x = self._current(slot)
        kept = replace(
            out, shape=resized(x.shape, dim, 1), batch=None if x.batch == dim else x.batch
        )
        part = self._viewed(slot, kept.like("slice", dim=dim, start=index, step=1))
        return self._viewed(part, out.like("reshape"))

    def _parts(self, name: str, slot: _Slot, dim: int, parts: list[Call]) -> list[_Slot]:
        dim %= len(slot.call.shape)
        if name == "unbind":
            return [self._selected(slot, dim, index, part) for index, part in enumerate(parts)]
        starts = accumulate((part.shape[dim] for part in parts), initial=0)
        return [
            self._viewed(slot, part.like("slice", dim=dim, start=start, step=1))
            for part, (start, _) in zip(parts, pairwise(starts), strict=True)
        ]

    def _viewed(self, slot: _Slot, view: Call) -> _Slot:
        x = self._current(slot)
        view.args = {"x": x, **view.args}
        return _Slot(view, slot, x)

    def _current(self, slot: _Slot) -> Call:
        if slot.parent and (x := self._current(slot.parent)) is not slot.seen:
            if slot.call["x"] is not slot.seen:
                raise slot.call.refusal(f"Its input is changed in place later. {_ALIASED}")
            slot.call = replace(slot.call, args=slot.call.args | {"x": x}, number=self._here.number)
            slot.seen = x
        return slot.call

    def _write(self, slot: _Slot, value: Call) -> None:
        """Changes a tensor in place, and with it whatever it is a view of."""
        view = self._current(slot)
        if slot.fixed:
            what = "a buffer or parameter" if slot.fixed == _LASTING else "a tensor in place"
            raise self._here.like(f"a change of {what}").refusal(slot.fixed)
        if slot.parent is None:
            slot.call = value
            return
        old = replace(view["x"], number=self._here.number, line=self._here.line)
        if view.op == "slice":
            whole = old.like("slice_scatter", **view.args, source=value)
        elif view.op == "permute":
            whole = old.like("permute", x=value, dims=np.argsort(view["dims"]).tolist())
        else:
            whole = old.like("reshape", x=value)
        self._write(slot.parent, whole)


def _converted(x: Call, out: Call) -> Call:
    """`x`, with the dtype of `out`."""
    return replace(out.like("cast", x=x), shape=x.shape, batch=x.batch)


def _root(slot: _Slot) -> _Slot:
    return slot if slot.parent is None else _root(slot.parent)


def _permutation(name: str, args: dict[str, Any], rank: int) -> list[int]:
    order = list(range(rank))
    if name == "permute":
        return [dim % rank for dim in args["dims"]]
    if name == "movedim":
        marked = np.empty(order)
        return list(np.moveaxis(marked, args["source"], args["destination"]).shape)
    if name in ("t", "numpy_T"):
        return order[::-1]
    first, second = (-2, -1) if name == "mT" else list(args.values())[1:]
    order[first], order[second] = order[second], order[first]
    return order
