"""GPT-2: learned positions, LayerNorm, biases, and GELU in its tanh form."""

from collections.abc import Mapping
from typing import Any

from samebits import nn
from samebits.config import Count, Decay, NonNegative, Positive, Section
from samebits.errors import Refused
from samebits.models.packing import packing_of


class GPT2Config(Section, frozen=True):
    dim: Count
    layers: Count
    heads: Count
    vocab: Count
    positions: Count
    ffn: Count | None = None
    tied: bool = True
    norm_eps: Positive = 1e-5
    dropout: Decay = 0.0
    attention_dropout: Decay = 0.0
    init_std: NonNegative = 0.02


class Attention(nn.Module):
    def __init__(self, config: GPT2Config) -> None:
        dim, heads, init = config.dim, config.heads, nn.normal(config.init_std)
        if dim % heads:
            raise Refused(f"model.dim is {dim}, which is not a multiple of model.heads, {heads}.")
        self.heads, self.dropout = heads, config.attention_dropout
        self.query = nn.ColumnLinear(dim, dim, init=init)
        self.key = nn.ColumnLinear(dim, dim, init=init)
        self.value = nn.ColumnLinear(dim, dim, init=init)
        self.out = nn.RowLinear(dim, dim, init=init)

    def forward(self, x: nn.Tensor, **packing: Any) -> nn.Tensor:
        q, k, v = self.query(x), self.key(x), self.value(x)
        return self.out(nn.attention(q, k, v, self.heads, dropout=self.dropout, **packing))


class MLP(nn.Module):
    def __init__(self, config: GPT2Config) -> None:
        ffn, init = config.ffn or 4 * config.dim, nn.normal(config.init_std)
        self.up = nn.ColumnLinear(config.dim, ffn, init=init)
        self.down = nn.RowLinear(ffn, config.dim, init=init)

    def forward(self, x: nn.Tensor) -> nn.Tensor:
        return self.down(nn.gelu(self.up(x), approximate="tanh"))


class Block(nn.Module):
    def __init__(self, config: GPT2Config) -> None:
        self.attention_norm = nn.LayerNorm(config.dim, config.norm_eps)
        self.attention = Attention(config)
        self.mlp_norm = nn.LayerNorm(config.dim, config.norm_eps)
        self.mlp = MLP(config)
        self.dropout = nn.Dropout(config.dropout)

    def forward(self, x: nn.Tensor, **packing: nn.Tensor) -> nn.Tensor:
        x = x + self.dropout(self.attention(self.attention_norm(x), **packing))
        return x + self.dropout(self.mlp(self.mlp_norm(x)))


class GPT2(nn.Module):
    def __init__(self, config: GPT2Config) -> None:
        init = nn.normal(config.init_std)
        self.config = config
        self.embed = nn.Embedding(config.vocab, config.dim, init=init)
        self.positions = nn.Embedding(config.positions, config.dim, init=init, split=False)
        self.dropout = nn.Dropout(config.dropout)
        self.blocks: list[nn.Module] = [Block(config) for _ in range(config.layers)]
        self.norm = nn.LayerNorm(config.dim, config.norm_eps)
        self.head = nn.ColumnLinear(config.dim, config.vocab, bias=False, init=init, padded=True)
        if config.tied:
            self.head.weight = self.embed.weight

    def logits(self, tokens: nn.Tensor, **packing: nn.Tensor) -> nn.Tensor:
        """`packing` may hold the `documents` and the `mask` of `nn.attention`."""
        if tokens.size(1) > self.config.positions:
            raise Refused(
                f"The data has sequences of {tokens.size(1)} tokens, but model.positions is "
                f"{self.config.positions}. Lower data.seq."
            )
        x = self.embed(tokens)
        x = self.dropout(x + self.positions(nn.positions(tokens, packing.get("documents"))))
        for block in self.blocks:
            x = block(x, **packing)
        return self.head(self.norm(x))

    def forward(self, batch: Mapping[str, nn.Tensor]) -> nn.Loss:
        logits = self.logits(batch["inputs"], **packing_of(batch))
        return nn.cross_entropy(logits, batch["targets"], batch.get("mask"))
