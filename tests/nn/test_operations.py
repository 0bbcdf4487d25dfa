"""Each operation's value and gradient against PyTorch, and its bits in every layout."""

from types import SimpleNamespace

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from tests.nn import harness, peer
from tests.nn.peer import torch

F = torch.nn.functional
B, T, D, C = 4, 5, 12, 24
TRIANGLE = np.tril(np.ones((T, T), bool))


def _torch_attention(q, k, v, heads, causal=True, rotary=None):
    q, k, v = (x.reshape(B, T, -1, q.shape[-1] // heads).transpose(1, 2) for x in (q, k, v))
    if rotary is not None:
        angles = torch.arange(T)[:, None] * torch.tensor(rotary)
        turned = (torch.complex(*x.chunk(2, -1)) * torch.exp(1j * angles) for x in (q, k))
        q, k = (torch.cat([x.real, x.imag], -1) for x in turned)
    out = F.scaled_dot_product_attention(q, k, v, is_causal=causal, enable_gqa=True)
    return out.transpose(1, 2).flatten(2)


class Torch:
    """PyTorch under the names and arguments that samebits.nn has."""

    constant, attention = staticmethod(torch.tensor), staticmethod(_torch_attention)

    def __getattr__(self, name):
        return getattr(F, name, None) or getattr(torch, name)

    def gather(self, x):
        return x

    def swiglu(self, gate, up):
        return F.silu(gate) * up

    def positions(self, x):
        return torch.arange(x.shape[1]).expand(x.shape[:2])

    def rms_norm(self, x, weight=None):
        return F.rms_norm(x, x.shape[-1:], weight, 1e-5)

    def layer_norm(self, x, weight=None, bias=None):
        return F.layer_norm(x, x.shape[-1:], weight, bias, 1e-5)


def heads(x):
    return x.reshape(B, T, 6, 4)


def own_attention(f, x, y, p):
    q, k = heads(x).transpose(1, 2), heads(y).transpose(1, 2)
    scores = (q @ k.transpose(-2, -1) / 2).masked_fill(~f.constant(TRIANGLE), -np.inf)
    return (scores.softmax(-1) @ k).transpose(1, 2).reshape(B, T, C)


def without_gradient(f, x, y, p):
    with torch.no_grad():
        fixed = (x * p.gain).softmax(-1) + y
    return fixed * x + y


SHAPES = {
    "one": (1,),
    "head": (4,),
    "gain": (C,),
    "shift": (C,),
    "by_time": (T, 1),
    "table": (T, C),
    "matrix": (3, C),
    "token": (1, 1, C),
}

CASES = {
    "add": lambda f, x, y, p: x + y + x + 1,
    "subtract": lambda f, x, y, p: 2 - x - y,
    "multiply": lambda f, x, y, p: -x * y * x,
    "divide": lambda f, x, y, p: x / (y * y + 1) + 1 / (2 + x.sin()),
    "powers": lambda f, x, y, p: x**3 + (y**2 + 1) ** 0.5 + (x.square() + 1) ** -1.5,
    "more powers": lambda f, x, y, p: x**0 + x.tanh() ** 19 + y.relu() ** 1.5 + 2 ** x.tanh(),
    "tensor powers": lambda f, x, y, p: (x.abs() + 1) ** y.tanh() + (y * y + 1) ** p.gain,
    "whole numbers": lambda f, x, y, p: x * (((x > 0) + (y > 0)) * 3 - (y > 1) * 2 + 1),
    "whole sums": lambda f, x, y, p: x * (y > 0).sum(-1, True) + (2 * (x > 0)).amax(1, True),
    "no_grad": without_gradient,
    "softplus": lambda f, x, y, p: f.softplus(x * 50) / 50 + f.logsigmoid(y) + abs(x),
    "std, norm": lambda f, x, y, p: x.std(-1) + y.norm(dim=-1) + (0 * x).norm(dim=2),
    "bool": lambda f, x, y, p: x.masked_fill(f.positions(x).bool()[..., None], 2),
    "unbind": lambda f, x, y, p: x.unbind(1)[2] * y.permute((0, 2, 1)).unbind(-1)[0],
    "expand": lambda f, x, y, p: heads(x)[:, :, :, None].expand(B, -1, 6, 2, 4).flatten(2),
    "repeat_interleave": lambda f, x, y, p: heads(x).repeat_interleave(2, dim=2),
    "pick": lambda f, x, y, p: x.gather(-1, f.positions(x)[..., None] * 3),
    "pick along time": lambda f, x, y, p: x.gather(1, (4 - f.positions(x))[..., None].expand_as(x)),
    "broadcast parameters": lambda f, x, y, p: x * p.gain + p.table - y / (p.by_time + 3) * p.one,
    "functions of parameters": lambda f, x, y, p: x * (1 + p.gain).exp() * p.table[1:2].sum(),
    "broadcast rows": lambda f, x, y, p: x * y.sum(-1, keepdim=True) + y[:, :1],
    "functions": lambda f, x, y, p: (x * x + 1).log() + y.cos() * (y * y + 1).rsqrt(),
    "relu": lambda f, x, y, p: f.relu(x),
    "gelu": lambda f, x, y, p: f.gelu(x) + f.gelu(y, approximate="tanh"),
    "silu": lambda f, x, y, p: f.silu(x) + f.swiglu(x, y),
    "tanh and sigmoid": lambda f, x, y, p: x.tanh() * y.sigmoid(),
    "where": lambda f, x, y, p: f.where((x > 0) & ~(y <= 0.1) | (x == y), x, y * p.gain),
    "abs, clamp": lambda f, x, y, p: x.abs() + y.clamp(-0.5, 0.7) + f.maximum(x, y),
    "detach": lambda f, x, y, p: x.detach() * y + x,
    "reshape": lambda f, x, y, p: x.reshape(B * T, 12, 2).tanh().reshape(B, -1),
    "transpose": lambda f, x, y, p: heads(x).permute(0, 3, 1, 2) * p.by_time,
    "slice": lambda f, x, y, p: x[:, 1::2, 3:9] * y[:, -1, None, ..., :6],
    "chunk": lambda f, x, y, p: x.chunk(2, -1)[1] * y.split([12, 12], 2)[0],
    "concatenate": lambda f, x, y, p: f.cat([f.cat([x, y[:, :2]], 1), f.cat([y, x], 1)[:, 3:]], 2),
    "stack": lambda f, x, y, p: f.stack([x, y], -1),
    "class token": lambda f, x, y, p: f.cat([p.token.expand_as(x[:, :1]), x], 1),
    "sum": lambda f, x, y, p: x.sum(-1) * y.sum((1, 2)).unsqueeze(1) + heads(x).sum(2)[..., 0],
    "mean": lambda f, x, y, p: x.mean(1) * y.mean(-1)[:, :1],
    "variance": lambda f, x, y, p: x.var(-1, keepdim=True) * y.var(1, correction=0)[:, None],
    "max": lambda f, x, y, p: x.amax(1, keepdim=True) * y.amax(-1, keepdim=True),
    "softmax": lambda f, x, y, p: x.softmax(-1) + y.softmax(1) + heads(x).softmax(-1).flatten(2),
    "log_softmax": lambda f, x, y, p: x.log_softmax(-1) + y.logsumexp(-1, keepdim=True),
    "rms_norm": lambda f, x, y, p: f.rms_norm(x, p.gain) + f.rms_norm(y, 1 + p.shift) + x,
    "layer_norm": lambda f, x, y, p: f.layer_norm(x, p.gain, p.shift) + f.layer_norm(y),
    "norm of each head": lambda f, x, y, p: f.rms_norm(heads(x), p.head),
    "linear": lambda f, x, y, p: f.linear(x, p.matrix) + f.linear(y, p.matrix * 2, p.head[:3]),
    "linear of a parameter": lambda f, x, y, p: x[..., :3] + f.linear(p.table, p.matrix),
    "matmul": lambda f, x, y, p: x @ y.transpose(1, 2) @ p.table + (y @ p.gain)[..., None],
    "matmul of rows": lambda f, x, y, p: x[:, 0] @ p.table.T,
    "matmul broadcast over heads": lambda f, x, y, p: heads(x).transpose(1, 2) @ y[:, None, :4, :3],
    "attention from parts": own_attention,
    "attention": lambda f, x, y, p: f.attention(x, y, x * y, 6),
    "attention both ways": lambda f, x, y, p: f.attention(x, y, y, 3, causal=False),
    "grouped rotary attention": lambda f, x, y, p: f.attention(
        x, y[..., :12], y[..., 12:], 6, rotary=nn.rotary_frequencies(4)
    ),
    "one key head": lambda f, x, y, p: f.attention(x, y[..., :4], y[..., 4:8], 6),
    "positions": lambda f, x, y, p: x + f.embedding(f.positions(x), p.table),
    "constant ids": lambda f, x, y, p: x * f.embedding(f.constant([4, 0, 0, 1, 4]), p.table),
    "one_hot": lambda f, x, y, p: x * f.one_hot(f.positions(x) * 2 + 1, C),
    "gather": lambda f, x, y, p: f.gather(x) * y,
}


def scattered(shape):
    """Weights for a result's elements, so that a wrong place gives a wrong loss."""
    return np.random.default_rng(1).standard_normal(shape).astype(np.float32)


class Probe(nn.Module):
    def __init__(self, case, layer):
        self.case, self.x, self.y = case, layer(D, C), layer(D, C)
        self.p = {name: nn.Parameter(shape) for name, shape in SHAPES.items()}

    def forward(self, batch):
        out = self.case(nn, self.x(batch["x"]), self.y(batch["x"]), SimpleNamespace(**self.p))
        return (out * scattered(out.shape[1:])).mean()


def check(case, layer, tolerance=2e-5, **train):
    def mean_loss(weights, batch):
        def project(name):
            weight = weights.get(f"{name}.weight", weights["x.weight"])
            weight = weight.T if layer is nn.RowLinear else weight
            return F.linear(batch["x"], weight, weights.get(f"{name}.bias"))

        x, y = project("x"), project("y")
        p = SimpleNamespace(**{name: weights.get(f"p.{name}") for name in SHAPES})
        out = case(Torch(), x, y, p)
        return (out * torch.tensor(scattered(out.shape[1:]))).mean()

    batch = {"x": scattered((B, T, D))}
    graph = harness.trace(Probe(case, layer), batch, max_tp=6, **train)
    peer.check(graph, batch, mean_loss, tolerance)
    return graph


@pytest.mark.parametrize("name", CASES)
def test_on_whole_tensors(name):
    check(CASES[name], nn.Linear, leaf_rows=2)


@pytest.mark.slow
@pytest.mark.parametrize("name", CASES)
def test_on_split_tensors(name):
    assert len(check(CASES[name], nn.ColumnLinear).degrees) > 1


@pytest.mark.slow
@pytest.mark.parametrize("name", CASES)
def test_on_tensors_whose_leaves_the_members_divide(name):
    check(CASES[name], nn.RowLinear)


@pytest.mark.slow
@pytest.mark.parametrize(
    "name",
    [name for name in CASES if name not in ("relu", "where", "max", "whole numbers", "whole sums")],
)
def test_in_bf16(name):
    check(CASES[name], nn.ColumnLinear, tolerance=0.06, precision="bf16")


LOSSES = {
    "ignored and smoothed": lambda f, x, ids: f.cross_entropy(
        x.view(-1, C), ids.view(-1), ignore_index=-100, label_smoothing=0.1
    ),
    "binary": lambda f, x, ids: f.binary_cross_entropy_with_logits(
        x[..., 0], (ids > 9) * x[..., 1]
    ),
    "two parts whose masks are made apart": lambda f, x, ids: (
        1
        - f.cross_entropy(x.view(-1, C), ids.view(-1), ignore_index=-100)
        + f.cross_entropy(x.view(-1, C) * 2, ids.view(-1), ignore_index=-100)
    ),
}


@pytest.mark.parametrize("name", LOSSES)
def test_losses_as_pytorch_writes_them(name):
    class Model(nn.ColumnLinear):
        def forward(self, batch):
            return LOSSES[name](nn, super().forward(batch["x"]), batch["ids"])

    def mean_loss(weights, batch):
        return LOSSES[name](F, F.linear(batch["x"], **weights), batch["ids"])

    ids = np.arange(B * T, dtype=np.int32).reshape(B, T)
    batch = {"x": scattered((B, T, D)), "ids": np.where(ids % 3, ids, -100)}
    peer.check(harness.trace(Model(D, C), batch, max_tp=4), batch, mean_loss)


def test_pytorchs_tensors_are_constants_and_its_functions_are_refused():
    batch = {"x": scattered((B, T, D))}
    graphs = [
        harness.trace(Probe(lambda f, x, y, p, gain=gain: gain * x, nn.Linear), batch)
        for gain in (torch.ones(C), np.ones(C))
    ]
    assert graphs[0] == graphs[1]
    with pytest.raises(Refused, match="PyTorch's relu got a samebits tensor"):
        harness.trace(Probe(lambda f, x, y, p: F.relu(x), nn.Linear), batch)
