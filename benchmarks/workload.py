"""A benchmark's config, as both sides see it, and the arithmetic that one step of it needs."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from samebits import config


class Shape(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[model]` keys that the peer knows. Any other is refused, so both sides run one model."""

    kind: Literal["llama", "gpt2", "mlp"]
    dim: int
    layers: int
    vocab: int
    heads: int = 1
    kv_heads: int | None = None
    head_dim: int | None = None
    ffn: int | None = None
    tied: bool | None = None
    positions: int | None = None
    features: int = 0

    @property
    def head_size(self) -> int:
        return self.head_dim or self.dim // self.heads

    @property
    def key_heads(self) -> int:
        return self.kv_heads or self.heads

    @property
    def hidden(self) -> int:
        return self.ffn or 4 * self.dim

    @property
    def shares_embedding(self) -> bool:
        return self.kind == "gpt2" if self.tied is None else self.tied


class Workload(msgspec.Struct, frozen=True):
    path: str
    overrides: tuple[str, ...]
    shape: Shape
    seq: int
    train: config.Train
    optimizer: config.Optimizer

    @classmethod
    def read(cls, path: Path, overrides: Sequence[str] = ()) -> "Workload":
        tables = config.read_tables(path, overrides)
        return cls(
            str(path),
            tuple(overrides),
            config.convert(tables["model"], Shape, "model"),
            tables.get("data", {}).get("seq", 1),
            config.convert(tables["train"], config.Train, "train"),
            config.convert(tables.get("optimizer", {}), config.Optimizer, "optimizer"),
        )

    def changed(self, *overrides: str) -> "Workload":
        return self.read(Path(self.path), [*self.overrides, *overrides])

    @property
    def name(self) -> str:
        return Path(self.path).stem

    @property
    def peer_precision(self) -> str:
        """PyTorch meets our int8 with bf16 autocast; its set-up may add int8 products to that."""
        return "fp32" if self.train.precision == "fp32" else "bf16"

    @property
    def tokens(self) -> int:
        """Tokens in a step; for the classifier, rows."""
        return self.train.batch * self.seq

    @property
    def flops_per_token(self) -> int:
        """Six for each weight in a matrix product, and the causal half of attention."""
        shape = self.shape
        layer = (3 if shape.kind == "llama" else 2) * shape.dim * shape.hidden
        if shape.kind != "mlp":
            layer += 2 * (shape.heads + shape.key_heads) * shape.head_size * shape.dim
            layer += shape.heads * shape.head_size * self.seq
        return 6 * (shape.layers * layer + (shape.vocab + shape.features) * shape.dim)
