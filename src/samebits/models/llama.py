"""Llama, with grouped queries, tied weights, Qwen2's biases and Llama 3's rotary scaling."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Count, Decay, NonNegative, Positive, Section
from samebits.errors import Refused
from samebits.models.packing import packing_of


class RopeScaling(Section, frozen=True):
    """Llama 3's way to a longer context: slow frequencies get slower by `factor`."""

    factor: Positive
    low_freq_factor: Positive
    high_freq_factor: Positive
    original_positions: Count


class LlamaConfig(Section, frozen=True):
    dim: Count
    layers: Count
    heads: Count
    ffn: Count
    vocab: Count
    kv_heads: Count | None = None
    head_dim: Count | None = None
    tied: bool = False
    qkv_bias: bool = False
    rope_theta: Positive = 10000.0
    rope_scaling: RopeScaling | None = None
    norm_eps: Positive = 1e-5
    dropout: Decay = 0.0
    init_std: NonNegative = 0.02


def frequencies(config: LlamaConfig, head_dim: int) -> NDArray[np.float64]:
    plain = nn.rotary_frequencies(head_dim, config.rope_theta)
    if (scaling := config.rope_scaling) is None:
        return plain
    low, high = scaling.low_freq_factor, scaling.high_freq_factor
    if high <= low:
        raise Refused(f"model.rope_scaling needs high_freq_factor above {low}, not {high}.")
    turns = scaling.original_positions * plain / (2 * np.pi)
    kept = np.clip((turns - low) / (high - low), 0, 1)
    return np.asarray((1 - kept) * plain / scaling.factor + kept * plain)


class Attention(nn.Module):
    def __init__(self, config: LlamaConfig) -> None:
        dim, heads, kv_heads = config.dim, config.heads, config.kv_heads or config.heads
        if config.head_dim is None and dim % heads:
            raise Refused(f"model.dim is {dim}, which is not a multiple of model.heads, {heads}.")
        if heads % kv_heads:
            raise Refused(f"model.heads is {heads}, not a multiple of model.kv_heads, {kv_heads}.")
        head_dim, init = config.head_dim or dim // heads, nn.normal(config.init_std)
        self.heads = heads
        self.rotary = frequencies(config, head_dim)
        self.query = nn.ColumnLinear(dim, heads * head_dim, config.qkv_bias, init=init)
        self.key = nn.ColumnLinear(dim, kv_heads * head_dim, config.qkv_bias, init=init)
        self.value = nn.ColumnLinear(dim, kv_heads * head_dim, config.qkv_bias, init=init)
        self.out = nn.RowLinear(heads * head_dim, dim, bias=False, init=init)

    def forward(self, x: nn.Tensor, **packing: Any) -> nn.Tensor:
        q, k, v = self.query(x), self.key(x), self.value(x)
        return self.out(nn.attention(q, k, v, self.heads, rotary=self.rotary, **packing))


class MLP(nn.Module):
    def __init__(self, config: LlamaConfig) -> None:
        init = nn.normal(config.init_std)
        self.gate = nn.ColumnLinear(config.dim, config.ffn, bias=False, init=init)
        self.up = nn.ColumnLinear(config.dim, config.ffn, bias=False, init=init)
        self.down = nn.RowLinear(config.ffn, config.dim, bias=False, init=init)

    def forward(self, x: nn.Tensor) -> nn.Tensor:
        return self.down(nn.swiglu(self.gate(x), self.up(x)))


class Block(nn.Module):
    def __init__(self, config: LlamaConfig) -> None:
        self.attention_norm = nn.RMSNorm(config.dim, config.norm_eps)
        self.attention = Attention(config)
        self.mlp_norm = nn.RMSNorm(config.dim, config.norm_eps)
        self.mlp = MLP(config)
        self.dropout = nn.Dropout(config.dropout)

    def forward(self, x: nn.Tensor, **packing: nn.Tensor) -> nn.Tensor:
        x = x + self.dropout(self.attention(self.attention_norm(x), **packing))
        return x + self.dropout(self.mlp(self.mlp_norm(x)))


class Llama(nn.Module):
    def __init__(self, config: LlamaConfig) -> None:
        init = nn.normal(config.init_std)
        self.config = config
        self.embed = nn.Embedding(config.vocab, config.dim, init=init)
        self.blocks: list[nn.Module] = [Block(config) for _ in range(config.layers)]
        self.norm = nn.RMSNorm(config.dim, config.norm_eps)
        self.head = nn.ColumnLinear(config.dim, config.vocab, bias=False, init=init, padded=True)
        if config.tied:
            self.head.weight = self.embed.weight

    def logits(self, tokens: nn.Tensor, **packing: nn.Tensor) -> nn.Tensor:
        """`packing` may hold the `documents` and the `mask` of `nn.attention`."""
        x = self.embed(tokens)
        for block in self.blocks:
            x = block(x, **packing)
        return self.head(self.norm(x))

    def forward(self, batch: Mapping[str, nn.Tensor]) -> nn.Loss:
        logits = self.logits(batch["inputs"], **packing_of(batch))
        return nn.cross_entropy(logits, batch["targets"], batch.get("mask"))
