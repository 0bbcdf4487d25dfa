"""Runs one piece of source text as samebits and as PyTorch, and compares every element."""

import ast
import warnings
from types import SimpleNamespace

import numpy as np

from samebits import nn
from tests.nn import harness
from tests.nn.peer import torch

F = torch.nn.functional
FLOATS = [0, -0.0, 1, -1, 0.5, 2, -2.5, 3, 15, -15, 20, -20, 100, -100, 1e-6, -1e-6, 1e9, -1e9]
FLOATS += [np.inf, -np.inf, np.nan]
B, T, C = 2, len(FLOATS), len(FLOATS) + 3
EDGES = {"f": FLOATS, "i": [0, 1, -1, 2, -3, 7, 100], "b": [False, True]}
DTYPES = {"f": np.float32, "i": np.int32, "b": bool}


def operand(kind, name, data, seed):
    """In "pairs", x and y meet in every pair of edge values. In "rows", each row has one."""
    rng = np.random.default_rng([seed, ord(name)])
    halves = rng.integers(-4, 5, (B, T, C)) / (2 if kind == "f" else 1)  # with ties and zeros
    array = halves > 0 if kind == "b" else halves
    if kind == "f":
        array = np.where(rng.random((B, T, C)) < 0.5, halves, rng.standard_normal((B, T, C)))
    edges = np.resize(EDGES[kind], T)
    if data == "pairs" or (data == "rows" and name == "x"):
        array[0] = edges[:, None] if name == "x" else np.resize(EDGES[kind], C)
        array[1, np.arange(T), rng.integers(0, C, T)] = edges
    return array.astype(DTYPES[kind])


def operands(source, kinds, data, seed=0):
    """x and y have the given kinds. m is a mask, and ids and labels are classes."""
    rng, (first, second) = np.random.default_rng(seed), (kinds * 2)[:2]
    ids = rng.integers(0, C, (B, T), np.int32)
    arrays = {
        "x": operand(first, "x", data, seed),
        "y": operand(second, "y", data, seed),
        "m": rng.random((B, T, C)) < 0.5,
        "ids": ids,
        "labels": np.where(rng.random((B, T)) < 0.3, -100, ids),
    }
    return {name: array for name, array in arrays.items() if name in names_in(source)}


def names_in(source):
    return {node.id for node in ast.walk(ast.parse(source)) if isinstance(node, ast.Name)}


def evaluate(source, names):
    """The value of the last statement."""
    *statements, last = source.split("; ")
    names = {"np": np, "torch": torch, "B": B, "T": T, "C": C, "inf": np.inf, **names}
    exec("\n".join(statements), names)
    return eval(last, names)


def _attention(q, k, v, heads, causal=True, rotary=None, scale=None):
    size = q.shape[-1] // heads
    q, k, v = (x.unflatten(-1, (-1, size)).transpose(1, 2) for x in (q, k, v))
    if rotary is not None:
        turn = torch.exp(1j * torch.arange(T)[:, None] * rotary)
        turned = (torch.complex(*x.chunk(2, -1)) * turn for x in (q, k))
        q, k = (torch.cat([x.real, x.imag], -1) for x in turned)
    out = F.scaled_dot_product_attention(q, k, v, is_causal=causal, scale=scale, enable_gqa=True)
    return out.transpose(1, 2).flatten(2)


def _loss(function):
    def each(*args, **options):
        return SimpleNamespace(values=function(*args, reduction="none", **options))

    return each


def _cross_entropy(logits, targets, **options):
    return F.cross_entropy(logits.movedim(-1, 1), targets, **options)


def _row_linear(*args, **options):
    layer = torch.nn.Linear(*args, **options)
    layer.weight = torch.nn.Parameter(layer.weight.T)
    layer.forward = lambda x: F.linear(x, layer.weight.T, layer.bias)
    return layer


def _topk(x, k, dim=-1, largest=True):
    """PyTorch's own leaves the order of equal elements open."""
    return [each.narrow(dim, 0, k) for each in x.sort(dim=dim, descending=largest, stable=True)]


# Where own-models.md gives a name other arguments than PyTorch does, or PyTorch lacks it.
_DIFFERENT = {
    "ColumnLinear": torch.nn.Linear,
    "RowLinear": _row_linear,
    "RMSNorm": lambda dim, eps=1e-5: torch.nn.RMSNorm(dim, eps),
    "argmax": lambda x, *rest: (x * 1).argmax(*rest),
    "attention": _attention,
    "binary_cross_entropy_with_logits": _loss(F.binary_cross_entropy_with_logits),
    "constant": torch.tensor,
    "cross_entropy": _loss(_cross_entropy),
    "gather": lambda x: x,
    "layer_norm": lambda x, *rest, **named: F.layer_norm(x, x.shape[-1:], *rest, **named),
    "mse_loss": _loss(F.mse_loss),
    "output": lambda x: x,
    "positions": lambda x: torch.arange(x.shape[1]).expand(x.shape[:2]),
    "rms_norm": lambda x, weight=None, eps=1e-5: F.rms_norm(x, x.shape[-1:], weight, eps),
    "rotary_frequencies": lambda size, theta=1e4: theta ** -(torch.arange(0, size, 2) / size),
    "swiglu": lambda gate, up: F.silu(gate) * up,
    "topk": _topk,
}


class TorchNames:
    def __getattr__(self, name):
        homes = (getattr(home, name, None) for home in (F, torch.nn, torch))
        return _DIFFERENT.get(name) or next(filter(None, homes))


def _weights_of(shape):
    """A weight for each element of a result, so that a wrong place gives a wrong gradient."""
    return np.random.default_rng(1).uniform(0.5, 1.5, shape).astype(np.float32)


class Probe(nn.Module):
    """Each row of a float operand is a parameter, so that every element has its own gradient."""

    def __init__(self, source, arrays, layer):
        self.source, self.layer = source, layer and evaluate(layer, {"nn": nn})
        self.w, self.v = nn.Parameter((C, C)), nn.Parameter(C)
        self.rows = {
            name: [nn.Parameter((1, T, C)) for _ in range(B)]
            for name, array in arrays.items()
            if array.dtype == np.float32
        }

    def forward(self, batch):
        names = {name: nn.where(batch["first"], *rows) for name, rows in self.rows.items()}
        names = {**batch, **names, "nn": nn, "w": self.w, "v": self.v, "layer": self.layer}
        out = evaluate(self.source, names)
        if isinstance(out, nn.Loss):
            self.dtype = "loss"
            return out
        self.dtype = out.dtype
        return (nn.output(out) * _weights_of(out.shape[1:])).mean()


def traced(source, arrays, layer=None):
    batch = {**arrays, "first": (np.arange(B) == 0).reshape(B, 1, 1)}
    model = Probe(source, arrays, layer)
    return model, harness.trace(model, batch, max_tp=1), batch


def ours(source, arrays, layer=None):
    """The result, the gradients and the weights."""
    model, graph, batch = traced(source, arrays, layer)
    weights = harness.random_weights(graph)
    for name in model.rows:
        weights |= {f"rows.{name}.{row}": arrays[name][row : row + 1] for row in range(B)}
    with np.errstate(all="ignore"):
        result = harness.run(graph, weights, batch)
        if model.dtype == "loss":
            mean = {name: each / result.count for name, each in result.gradients.items()}
            return np.float32(result.loss / result.count), mean, weights
        return harness.predict(graph, weights, batch), result.gradients, weights


def theirs(source, arrays, weights, layer=None, floats=np.float32):
    """The result and the gradients."""
    weights = {"w": np.ones((C, C), np.float32), "v": np.ones(C, np.float32), **weights}
    leaves = {
        name: torch.tensor(floats(each), requires_grad=True) for name, each in weights.items()
    }
    names = {"nn": TorchNames(), "w": leaves["w"], "v": leaves["v"]}
    for name, array in arrays.items():
        names[name] = torch.tensor(array, dtype=torch.int64 if array.dtype == np.int32 else None)
        if array.dtype == np.float32:
            rows = [row[None].requires_grad_() for row in torch.tensor(floats(array))]
            leaves |= {f"rows.{name}.{i}": row for i, row in enumerate(rows)}
            names[name] = torch.cat(rows)
    if layer:
        names["layer"] = evaluate(layer, {"nn": TorchNames()})
        parameters = {f"layer.{name}": each for name, each in names["layer"].named_parameters()}
        assert set(parameters) == {name for name in weights if name.startswith("layer.")}
        for name, parameter in parameters.items():
            parameter.data = torch.tensor(weights[name])
        leaves |= parameters
    with warnings.catch_warnings(action="ignore"):
        out = evaluate(source, names)
    if out.requires_grad:
        (out * torch.tensor(_weights_of(out.shape[1:])) if out.ndim else out).sum().backward()
    gradients = {name: each.grad.numpy() for name, each in leaves.items() if each.grad is not None}
    return out.detach().numpy(), gradients


def _assert_close(what, got, wanted, atol, counts):
    """Each element must be close to that of one of the `wanted` arrays."""
    assert got.shape == wanted[0].shape, what
    close = [np.isclose(got * 1.0, want * 1.0, 1e-4, atol, equal_nan=True) for want in wanted]
    places = [tuple(map(int, at)) for at in np.argwhere(~np.any(close, 0) & counts)[:4]]
    assert not places, (what, [(at, got[at].item(), wanted[0][at].item()) for at in places])


def compare(source, kinds="f", data="plain", seed=0, atol=1e-30, layer=None):
    """Raises Refused if samebits refuses. Says whether PyTorch gives anything to compare with."""
    arrays = operands(source, kinds, data, seed)
    got, gradients, weights = ours(source, arrays, layer)
    try:
        want, expected = theirs(source, arrays, weights, layer)
    except (RuntimeError, TypeError):
        return False
    what = source, kinds, data
    wrapped = (np.abs(got * 1.0) >= 2**63) & (want.dtype == np.int64)  # PyTorch's own overflow
    _assert_close(what, got, [want], atol, ~wrapped)
    # Whole numbers may come back as floats, but a mask must stay one: `+` on it means "or".
    assert (got.dtype == bool) == (want.dtype == bool), what
    assert got.dtype.kind == "f" or want.dtype.kind != "f", what
    assert {name for name, each in expected.items() if each.any()} <= set(gradients), what
    if data == "plain":
        for name, gradient in gradients.items() if np.isfinite(want).all() else ():
            wanted = expected.get(name, np.zeros_like(gradient))
            finite = np.isfinite(wanted)
            size = np.abs(wanted[finite]).max(initial=1)
            _assert_close((*what, name), gradient, [wanted], atol * size, finite)
        return True
    # At 1e9, some of PyTorch's float32 gradients are only rounding error, so float64's will do too.
    _, precise = theirs(source, arrays, weights, layer, np.float64)
    # An infinity or NaN fails the step anyway, whichever gradients it spreads to.
    finite = np.all([np.isfinite(a) for a in (*arrays.values(), want) if a.shape == (B, T, C)], 0)
    finite = finite if data == "pairs" else finite.all(-1, keepdims=True)
    for name in (name for name in gradients if name.startswith("rows.")):
        wanted = [each.get(name, np.zeros((1, T, C))) for each in (expected, precise)]
        counts = finite[int(name[-1])] & np.isfinite(wanted[0])
        _assert_close((*what, name), gradients[name], wanted, max(atol, 2e-6), counts)
    return True
