"""Works out the calls that depend on no data and no parameter, such as masks and rotary tables.

It uses only what IEEE 754 rounds exactly, and our own elementary functions, so the constants are
the same on every processor and with every PyTorch. Anything else is left for the graph.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import numpy as np

from samebits import nn
from samebits.arithmetic import elementary
from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.interop.pytorch.calls import Call, behind, in_order, is_op
from samebits.interop.pytorch.diagonals import elementwise, lower_triangle

DTYPES = {"float32": np.float32, "int32": np.int64, "bool": np.bool_}


def geometric(frequencies: Array) -> Array | None:
    """Our own rotary frequencies, if these are the same but for their last bits."""
    count = frequencies.size
    if frequencies.ndim != 1 or count < 2 or not 0 < frequencies[-1] < 1:
        return None
    exponent = np.float64(-count / (count - 1))
    theta = float(f"{float(elementary.power(np.float64(frequencies[-1]), exponent)):.5g}")
    if not math.isfinite(theta):
        return None
    ours = nn.rotary_frequencies(2 * count, theta).astype(np.float32)
    return ours if np.allclose(ours, frequencies, rtol=2e-6, atol=0) else None


def steady(buffer: Array) -> Array:
    """A buffer, without the last bits that PyTorch's `pow` gave it on this processor."""
    ours = geometric(buffer) if buffer.dtype == np.float32 else None
    return buffer if ours is None else ours


def sliced(call: Call, count: int) -> tuple[slice, ...]:
    start, step = call["start"], call["step"]
    return (*[slice(None)] * call["dim"], slice(start, start + count * step, step))


def _scatter(c: Call) -> Array:
    out = np.array(c["x"])
    out[sliced(c, c["source"].shape[c["dim"]])] = c["source"]
    return out


def _gather(c: Call) -> Array:
    """PyTorch takes the start of the other axes, where NumPy would broadcast them."""
    index, axis = c["index"], c["dim"] % len(c.shape)
    start = (slice(None if at == axis else size) for at, size in enumerate(c.shape))
    return np.take_along_axis(c[0][tuple(start)], index, axis)


def _wide(function: Callable[..., Any]) -> Callable[[Call], Any]:
    return lambda c: function(np.asarray(c[0], np.float64))


def _pair(function: Callable[..., Any]) -> Callable[[Call], Any]:
    def apply(c: Call) -> Any:
        x, y = (c[1], c[0]) if c.op == "rsub" else (c[0], c[1])
        operands = [x, y if c["alpha"] in (None, 1) else y * c["alpha"]]
        if c.dtype == "float32":
            operands = [np.asarray(each, np.float32) for each in operands]
        return elementwise(function, *operands)

    return apply


def _triangle(c: Call) -> Any:
    rows, columns = c.shape[-2:]
    if c.op == "tril":
        return elementwise(np.where, lower_triangle(rows, columns, c[1]), c[0], 0)
    return elementwise(np.where, lower_triangle(rows, columns, c[1] - 1), 0, c[0])


def _power(c: Call) -> Any:
    if c.dtype != "float32":
        return np.power(c[0], c[1])
    x, y = (np.asarray(c[i], np.float64) for i in range(2))
    return elementary.power(x, y) if (x > 0).all() else None


def _of_integers(function: Callable[[Call], Any]) -> Callable[[Call], Any]:
    return lambda c: None if c[0].dtype.kind == "f" else function(c)


_BINARY: Mapping[str, Callable[..., Any]] = {
    "add": np.add,
    "sub": np.subtract,
    "mul": np.multiply,
    "rsub": np.subtract,
    "div": np.divide,
    "trunc_divide": lambda x, y: np.trunc(x / y),
    "floor_divide": np.floor_divide,
    "remainder": np.remainder,
    "maximum": np.maximum,
    "minimum": np.minimum,
    "eq": np.equal,
    "ne": np.not_equal,
    "lt": np.less,
    "le": np.less_equal,
    "gt": np.greater,
    "ge": np.greater_equal,
    "and": np.bitwise_and,
    "or": np.bitwise_or,
}
_RULES: Mapping[str, Callable[[Call], Any]] = {
    "arange": lambda c: (c["start"] or 0) + (c["step"] or 1) * np.arange(c.shape[0]),
    "eye": lambda c: np.eye(c["n"], c["m"]),
    "reshape": lambda c: c[0].reshape(c.shape),
    "permute": lambda c: c[0].transpose(c["dims"]),
    "slice": lambda c: c[0][sliced(c, c.shape[c["dim"]])],
    "slice_scatter": _scatter,
    **dict.fromkeys(("expand", "cast", "detach"), lambda c: c[0]),
    "cat": lambda c: np.concatenate(c[0], c["dim"]),
    "stack": lambda c: np.stack(c[0], c["dim"]),
    "repeat": lambda c: np.tile(c[0], c[1]),
    "repeat_interleave": lambda c: np.repeat(c[0], c[1], c["dim"]),
    "index": lambda c: c[0][tuple(slice(None) if each is None else each for each in c[1])],
    "gather": _gather,
    "embedding": lambda c: c[0][c[1]],
    **dict.fromkeys(("tril", "triu"), _triangle),
    "where": lambda c: elementwise(np.where, c[0], c[1], c[2]),
    "masked_fill": lambda c: elementwise(np.where, c[1], c[2], c[0]),
    "clamp": lambda c: np.clip(c[0], c["min"], c["max"]),
    "diff": lambda c: np.diff(
        np.concatenate([x for x in (c["prepend"], c[0], c["append"]) if x is not None], c["dim"]),
        c["n"],
        c["dim"],
    ),
    "cumsum": lambda c: np.cumsum(c[0], c["dim"]),
    "sum": _of_integers(lambda c: c[0].sum(tuple(c["dim"] or ()) or None).reshape(c.shape)),
    "matmul": lambda c: c[0] * c[1] if c[0].shape[-1] == 1 and c[1].ndim > 1 else None,
    "outer": lambda c: np.multiply.outer(*(np.asarray(c[i], DTYPES[c.dtype]) for i in range(2))),
    "pow": _power,
    "min": lambda c: None if c["other"] is None else np.minimum(c[0], c[1]),
    "not": lambda c: elementwise(np.logical_not, c[0]) if c.dtype == "bool" else None,
    "neg": lambda c: -c[0],
    "abs": lambda c: np.abs(c[0]),
    "floor": lambda c: np.floor(c[0]),
    "reciprocal": _wide(np.reciprocal),
    "sqrt": _wide(np.sqrt),
    **{name: _wide(getattr(elementary, name)) for name in ("exp", "log", "sin", "cos")},
    **{name: _pair(function) for name, function in _BINARY.items()},
}
FOLDED = _RULES.keys() - {"outer"}  # which PyTorch can define for tensors too


def numbers_rows(call: object) -> bool:
    """Whether it is `arange(batch)`, which may only pick each row for itself."""
    if not isinstance(call, Call):
        return False
    source = behind(call, "reshape", "expand")
    plain = source.op == "arange" and not source["start"] and source["step"] in (None, 1)
    return plain and source.batch is not None and source.row_shape == (1,)


def _rows_stay_alike(call: Call) -> bool:
    """A constant may have the batch's rows, as long as nothing tells them apart or counts them."""
    if call.op == "arange":
        return call.batch is None
    for source in call.inputs():
        if source.batch is None:
            continue
        along = call["dim"] is not None and call.op not in ("stack", "sum")
        if call.batch is None or (along and call["dim"] % len(source.shape) == source.batch):
            return False
    return not call["flaw"]


def _known(value: Any, call: Call) -> Any:
    if isinstance(value, list):
        return [_known(each, call) for each in value]
    if call.op == "index" and numbers_rows(value) and call[0].batch is not None:
        return np.broadcast_to(
            np.arange(value.shape[value.batch]), _shape_with_batch_last(value)
        ).swapaxes(value.batch, -1)
    if isinstance(value, Call) and not is_op(value, "constant"):
        raise LookupError
    return value["value"] if isinstance(value, Call) else value


def _shape_with_batch_last(call: Call) -> list[int]:
    """A call's shape, with the batch's axis swapped to the end."""
    shape, axis = list(call.shape), call.batch or 0
    shape[axis], shape[-1] = shape[-1], shape[axis]
    return shape


@np.errstate(all="ignore")
def fold(root: Call) -> None:
    for call in in_order(root):
        if call.op not in _RULES or not _rows_stay_alike(call):
            continue
        try:
            known = call.like(call.op, **{k: _known(v, call) for k, v in call.args.items()})
            with known.read_whole():
                value = _RULES[call.op](known)
        except (LookupError, Refused):  # The graph computes it, or refuses it.
            continue
        if value is not None:
            if np.asarray(value).dtype != (dtype := DTYPES[call.dtype]):
                value = elementwise(partial(np.asarray, dtype=dtype), value)
            call.become("constant", value=np.broadcast_to(value, call.shape))
