"""The benchmarks' models in PyTorch: a `stem`, then `blocks`, then a `head` that gives the loss."""

import torch
from torch import Tensor, nn
from torch.nn import functional

from benchmarks.workload import Shape


class Projections(nn.Module):
    """Several linear maps of one input: one wide product if `fused`, else one product each."""

    def __init__(self, width: int, outputs: list[int], *, bias: bool, fused: bool) -> None:
        super().__init__()
        self.outputs = outputs if fused else None
        sizes = [sum(outputs)] if fused else outputs
        self.parts = nn.ModuleList(nn.Linear(width, size, bias) for size in sizes)

    def forward(self, x: Tensor) -> list[Tensor]:
        if self.outputs is None:
            return [part(x) for part in self.parts]
        return list(self.parts[0](x).split(self.outputs, -1))


class Mixing(nn.Module):
    """Attention between its projections."""

    def __init__(self, shape: Shape) -> None:
        super().__init__()
        self.rotary, self.size = shape.kind == "llama", shape.head_size

    def forward(self, projected: list[Tensor], turns: Tensor) -> Tensor:
        query, key, value = (y.unflatten(-1, (-1, self.size)) for y in projected)
        if self.rotary:
            query, key = rotate(query, turns), rotate(key, turns)
        heads = [y.transpose(1, 2) for y in (query, key, value)]
        mixed = functional.scaled_dot_product_attention(*heads, is_causal=True, enable_gqa=True)
        return mixed.transpose(1, 2).flatten(-2)


class Attention(nn.Module):
    def __init__(self, shape: Shape, fused: bool) -> None:
        super().__init__()
        bias = shape.kind == "gpt2"
        widths = [shape.heads * shape.head_size, *[shape.key_heads * shape.head_size] * 2]
        self.expand = Projections(shape.dim, widths, bias=bias, fused=fused)
        self.mix = Mixing(shape)
        self.contract = nn.Linear(widths[0], shape.dim, bias)

    def forward(self, x: Tensor, turns: Tensor) -> Tensor:
        return self.contract(self.mix(self.expand(x), turns))


def rotate(x: Tensor, turns: Tensor) -> Tensor:
    half = x.shape[-1] // 2
    first, second = x[..., :half], x[..., half:]
    cos, sin = turns
    return torch.cat([first * cos - second * sin, second * cos + first * sin], -1).to(x.dtype)


class Activation(nn.Module):
    """SwiGLU of two inputs, or GELU of one."""

    def forward(self, wide: list[Tensor]) -> Tensor:
        if len(wide) == 2:
            return functional.silu(wide[0]) * wide[1]
        return functional.gelu(wide[0], approximate="tanh")


class FeedForward(nn.Module):
    def __init__(self, shape: Shape, fused: bool) -> None:
        super().__init__()
        gated = shape.kind == "llama"
        widths = [shape.hidden] * (2 if gated else 1)
        self.expand = Projections(shape.dim, widths, bias=not gated, fused=fused)
        self.activate = Activation()
        self.contract = nn.Linear(shape.hidden, shape.dim, not gated)

    def forward(self, x: Tensor) -> Tensor:
        return self.contract(self.activate(self.expand(x)))


def norm(shape: Shape) -> nn.Module:
    return (nn.RMSNorm if shape.kind == "llama" else nn.LayerNorm)(shape.dim, eps=1e-5)


class Layer(nn.Module):
    def __init__(self, shape: Shape, fused: bool) -> None:
        super().__init__()
        self.before_attention, self.attention = norm(shape), Attention(shape, fused)
        self.before_mlp, self.mlp = norm(shape), FeedForward(shape, fused)

    def forward(self, x: Tensor, turns: Tensor) -> Tensor:
        x = x + self.attention(self.before_attention(x), turns)
        return x + self.mlp(self.before_mlp(x))


class Head(nn.Module):
    def __init__(self, shape: Shape) -> None:
        super().__init__()
        language = shape.kind != "mlp"
        self.norm = norm(shape) if language else nn.Identity()
        self.scores = nn.Linear(shape.dim, shape.vocab, not language)

    def forward(self, x: Tensor, targets: Tensor) -> Tensor:
        scores = self.scores(self.norm(x).flatten(0, -2))
        return functional.cross_entropy(scores.float(), targets.reshape(-1))


class LanguageModel(nn.Module):
    """Llama or GPT-2."""

    def __init__(self, shape: Shape, seq: int, fused: bool) -> None:
        super().__init__()
        self.stem = nn.Embedding(shape.vocab, shape.dim)
        self.positions = nn.Parameter(torch.empty(seq, shape.dim)) if shape.kind == "gpt2" else None
        self.blocks = nn.ModuleList(Layer(shape, fused) for _ in range(shape.layers))
        self.head = Head(shape)
        if shape.shares_embedding:
            self.head.scores.weight = self.stem.weight
        speeds = 10_000 ** -torch.arange(0, 1, 2 / shape.head_size)
        angles = torch.outer(torch.arange(seq), speeds).unsqueeze(1)
        self.turns = torch.stack([angles.cos(), angles.sin()])

    def forward(self, tokens: Tensor, targets: Tensor) -> Tensor:
        x = self.stem(tokens)
        if self.positions is not None:
            x = x + self.positions
        for block in self.blocks:
            x = block(x, self.turns)
        return self.head(x, targets)


class Classifier(nn.Module):
    """A stack of residual MLPs on a vector of features; `vocab` is the number of classes."""

    def __init__(self, shape: Shape) -> None:
        super().__init__()
        self.stem = nn.Linear(shape.features, shape.dim)
        self.blocks = nn.ModuleList(FeedForward(shape, False) for _ in range(shape.layers))
        self.head = Head(shape)

    def forward(self, features: Tensor, labels: Tensor) -> Tensor:
        x = self.stem(features)
        for block in self.blocks:
            x = x + block(x)
        return self.head(x, labels)


def build(shape: Shape, seq: int, fused: bool) -> LanguageModel | Classifier:
    model = Classifier(shape) if shape.kind == "mlp" else LanguageModel(shape, seq, fused)
    with torch.no_grad():
        for weight in model.parameters():
            if weight.ndim > 1:
                weight.normal_(0, 0.02)
    return model
