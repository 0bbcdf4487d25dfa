"""Every public name of samebits.nn gives PyTorch's values and gradients, or is refused.

A case is source text that both libraries run. The first kinds that a case lists must give a value,
so that refusing everything can't pass. Kinds are those of x and y: float, int or bool.
"""

import ast
import inspect
import operator
from contextlib import suppress

import pytest

from samebits import nn
from samebits.errors import Refused
from tests.nn import sweep

ANY = ["ff", "ii", "bb", "fi", "if", "fb", "bf", "ib", "bi"]
MASKS = ["bb", *ANY[:2], *ANY[3:]]
ARITHMETIC, COMPARISONS = ["+", "-", "*", "/", "**"], ["<", "<=", ">", ">=", "==", "!="]
FUNCTIONS = ["exp", "log", "sqrt", "sin", "cos", "tanh", "sigmoid", "relu"]
EXPONENTS = [0, 1, 2, 2.0, 3, 0.5, 0.25, 1.5, -0.5, -1, -2, -3, -1.5, 19, "inf"]

# Each element alone, so values must be right to four digits however small they are.
ELEMENTWISE = [
    *(f"x {op} y" for op in ARITHMETIC + COMPARISONS),
    *(f"x {op} {n}" for op in ARITHMETIC + COMPARISONS for n in (2, -0.5)),
    *("x + True", "x * True", "x == True", "False + x"),
    *(f"({n}) {op} x" for op in ARITHMETIC for n in (2, -1, 0, 0.5)),
    *(f"x {op}= y; x" for op in ARITHMETIC),
    *(f"x.{name}()" for name in [*FUNCTIONS, "log1p", "rsqrt", "square", "abs", "float", "bool"]),
    *(f"nn.{name}(x)" for name in [*FUNCTIONS, "softplus", "logsigmoid", "silu"]),
    *(f"x.pow({exponent})" for exponent in EXPONENTS),
    *("-x", "abs(x)", "1 / x.abs()", "x.detach() * y", "x.clone()", "x.contiguous()"),
    *("x.clamp(-1, 2)", "x.clamp(0.5)", "x.clamp(None, 1)", "x.clamp(2, 1)", "x.clamp(max=y)"),
    *("x.clamp(y)", "x.clamp(np.nan)", "nn.maximum(x, y)", "nn.minimum(x, y)"),
    *(f"x.masked_fill(m, {value})" for value in (2, -2.5, 0, True, "-inf")),
    *("nn.where(m, x, y)", "nn.where(m, 1, x)", "nn.where(m, x, 0.5)", "nn.zeros_like(x)"),
    *("nn.gather(x)", "nn.output(x)", "nn.dropout(x, 0)", "nn.swiglu(x, y)"),
    *("nn.mse_loss(x, y).values", "nn.softplus(x.clamp(-80)).log()"),
    "z = x * 2; z += y; z *= 2; z",
    "z = x.clone(); x += 1; z * x",
    "with torch.no_grad(): z = x * y; z + x",
    "with torch.no_grad(): z = x[:] ** 1 + 0; z * y",
    "with torch.set_grad_enabled(False): z = x.clamp(0); z * y",
]
ON_MASKS = ["x & y", "x | y", "~x", "True & x", "False | x", "x &= y; x", "x |= y; x"]
ON_MASKS += ["x & y[:, :1]", "(x + y) * 2.5", "(x * y + x).float()"]

# These cancel or add up, so small values are right only to a fixed size.
BY_ROW = [
    *(
        f"x.{name}({axes})"
        for name in ("sum", "mean", "amax", "logsumexp")
        for axes in ("-1", "2, True")
    ),
    *(
        f"x.{name}({rest})"
        for name in ("var", "std")
        for rest in ("-1", "-1, False", "-1, True, True", "2, correction=2, keepdim=True")
    ),
    *(
        f"{call}-1)"
        for name in ("softmax", "log_softmax")
        for call in (f"x.{name}(", f"nn.{name}(x, ")
    ),
    *(
        "x.norm(dim=-1)",
        "x.masked_fill(m, -inf).softmax(2)",
        "x.masked_fill(m, -1e9).log_softmax(2)",
    ),
    *(
        "nn.gelu(x.clamp(max=1e30))",
        "nn.gelu(x, approximate='tanh')",
        "nn.rms_norm(x)",
        "nn.rms_norm(x, v, 1e-3)",
    ),
    *("x.gather(-1, ids[..., None])", "nn.cross_entropy(x, ids).values"),
    "nn.cross_entropy(x, labels, ignore_index=-100).values",
    "nn.cross_entropy(x, labels, ignore_index=-100, label_smoothing=0.2).values",
    "nn.cross_entropy(x, ids, ignore_index=3).values",
    *("nn.topk(x, 3)[0]", "nn.topk(x, C, 2, False)[1]", "nn.topk(x, C)[1]", "nn.argmax(x, -1)"),
    "nn.binary_cross_entropy_with_logits(x, m.float()).values",
    "nn.binary_cross_entropy_with_logits(x, y.sigmoid()).values",
]

# These mix rows or only move elements, so they get ordinary values, with ties and zeros.
PLAIN = [
    *(
        f"x {op} {y}"
        for op in ARITHMETIC[:4] + COMPARISONS
        for y in ("y[:, :1]", "y[..., 3:4]", "v")
    ),
    *("x.abs() ** v", "nn.maximum(x, v)", "nn.minimum(x[:, :1], y)", "nn.where(m[:, :1], v, x)"),
    *(
        f"x.{name}({axes})"
        for name in ("sum", "mean", "amax", "logsumexp", "var", "std")
        for axes in ("1", "(1, 2)", "[-1, 1], keepdim=True")
    ),
    *(f"x * w.{name}()" for name in ("sum", "mean", "amax", "norm")),
    *("x * w.sum([])", "x * w.amax((), True)", "x.var(-1, correction=C + 1)", "x.softmax(1)"),
    *("x.log_softmax(-2)", "nn.softmax(x[:, 0])", "x.norm(dim=(1, 2), keepdim=True)"),
    *(
        "x @ y.mT",
        "x @ w",
        "x @ v",
        "x[:, 0] @ w.T",
        "w @ x.mT",
        "torch.ones(3, T) @ x",
        "x[:, None] @ w.view(2, -1, C).mT",
    ),
    *("x[:, :2, None, None, 0] * w.view(4, 6, C).T[None, :2]", "x * v.T"),
    *(
        "x[:, 1]",
        "x[:, -1, 2:]",
        "x[..., ::3]",
        "x[:, None, -5:99, ..., None]",
        "x[:, np.int64(2)]",
    ),
    *("x.reshape(B, -1)", "x.reshape((-1, C))", "x.view(B, T, 2, -1)", "x.flatten(1)"),
    *("x.flatten(0, 1)", "x.flatten(-2, -2)", "x.unsqueeze(-1)", "x.unsqueeze(1)", "x.squeeze(1)"),
    *("x[:, :1].squeeze(-2)", "x.transpose(1, -1)", "x.permute(0, 2, 1)", "x.permute([0, -1, 1])"),
    *("x.split(5, -1)[-1]", "x.split([1, T - 1], 1)[1]", "x.chunk(5, 2)[-1]", "x.chunk(99, 1)[3]"),
    *("x.unbind(2)[4]", "x * list(w)[1]", "x[:, :1].expand(-1, 3, C)", "v.expand_as(x)"),
    *("x[..., :1].expand_as(y)", "x.repeat_interleave(2, 1)", "x.repeat_interleave(3, dim=-1)"),
    *("x.gather(2, ids[..., None].expand(B, T, 3))", "x.mT.gather(1, ids[:, None])"),
    *("nn.cat([x, y], 1)", "nn.cat((x, y[..., :2]), dim=-1)", "nn.stack([x, y], -1)"),
    *("nn.stack([x, y], 1)", "x * x.size(-1) + x.numel() + x.ndim + x.shape[1] + x.size()[0]"),
    *(
        "nn.one_hot(ids, C)",
        "nn.positions(x)",
        "x + nn.constant([1.5] * C)",
        "nn.embedding(ids, w)",
    ),
    *("nn.linear(x, w)", "nn.linear(x, w, v)", "nn.linear(x, w * 2, v + 1)", "nn.layer_norm(x)"),
    *("nn.layer_norm(x, v, w[0], 1e-2)", "nn.attention(x, y, x, 3)"),
    "nn.attention(x, y[..., :8], y[..., 8:16], 6, causal=False, scale=0.3)",
    "nn.attention(x, y, y, 2, rotary=nn.rotary_frequencies(12, 50.0))",
    *("x.mean()", "1 - x.mean() * 2 + (x * y).mean() / 3", "-x.mean() - y[:, 0].mean() + v.sum()"),
    "a = 2 * x.mean(); a += y.mean(); a -= 1; a *= 3; a /= 2; 1 + a",
    "a = x.mean(); x += y; a + x.mean()",
    *("t = ids + 1_700_000_001; t.amax(1, True) - t", "(ids + 2**24).sum(1) - T * 2**24"),
    *("t = ids + 2**30; t.gather(1, ids.clamp(0, 3)) - t", "x.gather(2, m.sum(2, True))"),
    *("nn.cumsum(x, 1)", "nn.cumsum(x, -1)", "nn.topk(x, 2, 1)[0]", "nn.argmax(x, 1, True)"),
    *("nn.take_along_dim(x, ids[:, None], 2)", "nn.take_along_dim(w[None], ids[..., None], 1)"),
    "nn.conv2d(x.view(B, 3, -1, C), w.view(12, 3, 2, 8), v[:12], (2, 8))",
    "nn.conv2d(x.view(B, 3, -1, C), w.view(32, 3, 3, 2), None, (1, 2), 1, (2, 1))",
    "t = ids[..., None] + 2**30; (t * m + m).relu().abs() - t * m",
]

LAYERS = [
    *(
        f"nn.{name}({rest})"
        for name in ("Linear", "ColumnLinear", "RowLinear")
        for rest in ("C, 4", "C, 4, False")
    ),
    *("nn.LayerNorm(C)", "nn.LayerNorm(C, 0.1, bias=False)", "nn.RMSNorm(C)", "nn.RMSNorm(C, 0.1)"),
    *("nn.ReLU()", "nn.GELU()", "nn.GELU('tanh')", "nn.SiLU()", "nn.Tanh()", "nn.Sigmoid()"),
    *("nn.Identity()", "nn.Dropout(0)", "nn.Embedding(C, 5)"),
    "nn.Sequential(nn.Linear(C, 4), nn.ReLU(), nn.Linear(4, 2))",
    "nn.ModuleList([nn.Linear(C, 4)])[0]",
]

# PyTorch means something else by these than their names do here, or raises an error itself.
REFUSED = [
    "(ids + 2**30).sum(1)",
    *(
        "x.T",
        "x[:, True]",
        "x[..., 0, ...]",
        "x.unsqueeze(4)",
        "x.unsqueeze(-5)",
        "x.flatten(2, 1)",
    ),
    *("x.expand(B, 1, C)", "x.repeat_interleave(-1, 1)", "x.chunk(0, 1)", "x.var(False)"),
    *("x.norm(1)", "x.norm(2, -1)", "x.sum(True)", "x[:, T]", "x[:, -T - 1]", "nn.softmax(x)"),
    *("nn.log_softmax(x)", "nn.relu(x, True)", "nn.dropout(x, 0.5, False)", "nn.softplus(x, 2)"),
    *("nn.LayerNorm(C, 1e-5, False)", "nn.Embedding(C, 4, 0)", "nn.embedding(ids, w, 0)"),
    *("nn.Dropout(0.1, True)", "nn.rms_norm(x, (C,))", "nn.gather(x, 1, ids)", "m[..., 0] & ids"),
    *("m[..., 0] | ids", "~ids", "nn.mse_loss(x, y, False)", "nn.cross_entropy(x, ids, v)"),
    *("nn.cross_entropy(x, labels)", "nn.cross_entropy(x, labels, v[0], ignore_index=-100)"),
    *(
        "nn.cross_entropy((x @ w[:, :T]).mT, ids.clamp(0, 3))",
        "nn.cross_entropy(x[..., :T], ids.clamp(0, 3))",
    ),
    *("nn.one_hot(ids, 3)", "nn.one_hot(labels, C)", "x.gather(2, labels[..., None])"),
    *("(ids + 1_700_000_000) * 1000", "(ids + 50_000) ** 2", "ids + (2**31 - 1)", "-(2**31) - ids"),
    *("z = x[:, :1]; z *= 0; x", "z = x; x += 1; z", "z = x.mT; x -= 1; z * 2", "x[:, 0] = 1; x"),
    *("z = x.detach(); z /= 2; x", "z = m; m &= x > 0; z", "x[:, 0] += 1; x", "v += 1; x * v"),
    *("z = w[0]; z *= 2; x * z", "x.data = y; x", "a = b = x.mean(); a += 1; b", "x.mean() == 0"),
    *("with torch.no_grad(): x *= 2; x", "c = d = nn.constant(1); c += 1; x * d"),
]


def check(source, kinds, datasets, **options):
    names = sweep.names_in(source)
    kinds = kinds if "y" in names else list(dict.fromkeys(kind[0] for kind in kinds))
    for seed, data in enumerate(datasets):
        assert sweep.compare(source, kinds[0], data, seed, **options)
        for other in kinds[1:] if "x" in names else []:
            with suppress(Refused):
                sweep.compare(source, other, data, seed, **options)


@pytest.mark.slow
@pytest.mark.parametrize("source", ELEMENTWISE)
def test_on_every_pair_of_edge_values(source):
    check(source, ANY, ["pairs"])


@pytest.mark.parametrize("source", ON_MASKS)
def test_on_masks(source):
    check(source, MASKS, ["pairs"])


@pytest.mark.parametrize("source", BY_ROW)
def test_on_rows_with_edge_values(source):
    check(source, ANY, ["plain", "rows"], atol=4e-6)


@pytest.mark.slow
@pytest.mark.parametrize("source", PLAIN)
def test_shapes_broadcasts_and_products(source):
    check(source, ANY, ["plain"], atol=2e-5)


@pytest.mark.parametrize("layer", LAYERS)
def test_layers(layer):
    check(
        "layer(ids)" if "Embedding" in layer else "layer(x)", ANY, ["plain"], atol=2e-5, layer=layer
    )


@pytest.mark.parametrize("source", REFUSED)
def test_what_would_differ_is_refused(source):
    with pytest.raises((Refused, TypeError)) as raised:
        sweep.ours(source, sweep.operands(source, "f", "plain"))
    assert isinstance(raised.value, Refused) or "positional argument" in str(raised.value)


# What describes or runs a model, and computes nothing in one.
MACHINERY = {
    *("Init", "Loss", "Module", "Parameter", "Tensor"),
    *("initial_rows", "metric", "normal", "trace", "uniform"),
}
# PyTorch has no layers to run these against. test_experts.py compares them with its einsum.
EXPERTS = {"Experts", "Router", "Routing", "expert_linear"}
RECURRENCES = {"CausalConv", "causal_conv", "gated_delta_rule"}  # as in test_recurrences.py
NO_VALUE = {"axis", "dtype", "node", "type", "unmasked", "item", "numpy", "tolist"}


def test_no_public_name_is_missing_from_the_sweep():
    sources = [*ELEMENTWISE, *ON_MASKS, *BY_ROW, *PLAIN, *LAYERS]
    nodes = [node for source in sources for node in ast.walk(ast.parse(source))]
    uses = {
        (getattr(n.value, "id", "") == "nn", n.attr) for n in nodes if isinstance(n, ast.Attribute)
    }
    elsewhere = MACHINERY | EXPERTS | RECURRENCES
    assert {name for in_nn, name in uses if in_nn} == set(nn.__all__) - elsewhere
    methods = {name for name in [*dir(nn.Tensor), *dir(nn.Loss)] if not name.startswith("_")}
    assert methods - NO_VALUE <= {name for in_nn, name in uses if not in_nn}


@pytest.mark.slow
@pytest.mark.parametrize("kind", [nn.Tensor, nn.Loss])
def test_no_operator_is_missing_from_the_sweep(kind, monkeypatch):
    known = {name for name in dir(operator) if name.startswith("__")} | {"__iter__"}
    known |= {f"__r{name[2:]}" for name in known}
    methods = {
        name: getattr(kind, name) for name in known if inspect.isfunction(getattr(kind, name, None))
    }
    refusals = (nn.Tensor.item, nn.Tensor.__setitem__, nn.Loss.item)
    missing = {name for name, method in methods.items() if method not in refusals}

    def noting(name):
        return lambda *args: missing.discard(name) or methods[name](*args)

    for name in list(missing):
        monkeypatch.setattr(kind, name, noting(name))
    for source in [*ELEMENTWISE, *ON_MASKS, *PLAIN]:
        sweep.traced(source, sweep.operands(source, "b" if source in ON_MASKS else "f", "plain"))
    assert not missing
