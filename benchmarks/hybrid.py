"""A hybrid of Qwen3.5-9B's shape, against a Llama of its size and against PyTorch.

    python -m benchmarks.hybrid --ranks 4 --seq 8192 --part 4

The defaults are four of its 32 layers, three of which have the gated delta rule, with a small
vocabulary. With --part N a layer has an Nth of its heads and of its MLP, as one of N TP ranks has,
so the shares of the arithmetic stay the same. The sides run in turn, with one row a step.
"""

from collections.abc import Mapping
from functools import partial
from typing import Any, NamedTuple

import click
import numpy as np

import samebits
from benchmarks import options, step_times
from benchmarks.peer.setup import Setup
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig

DIM, TAPS, DELTA_DIM, ATTENTION_DIM, TURNING, EPS = 4096, 4, 128, 256, 64, 1e-6
SIDES = ("llama", "hybrid", "imported", "pytorch")
INIT = nn.normal(0.02)


class Shape(NamedTuple):
    """The defaults are the whole model's."""

    layers: int = 32
    vocab: int = 248_320
    ffn: int = 12_288
    heads: int = 16
    kv_heads: int = 4
    delta_heads: int = 32
    delta_key_heads: int = 16

    def part(self, parts: int) -> "Shape":
        return Shape(self.layers, self.vocab, *(size // parts for size in self[2:]))


def column(outputs: int) -> nn.ColumnLinear:
    return nn.ColumnLinear(DIM, outputs, False, init=INIT)


def by_head(norm: nn.RMSNorm, x: nn.Tensor) -> nn.Tensor:
    return norm(x.reshape(*x.shape[:2], -1, norm.weight.shape[0])).flatten(2)


class DeltaNet(nn.Module):
    def __init__(self, shape: Shape) -> None:
        self.key_heads, heads = shape.delta_key_heads, shape.delta_heads
        widths = self.key_heads * DELTA_DIM, self.key_heads * DELTA_DIM, heads * DELTA_DIM
        self.inputs = [column(width) for width in widths]
        self.convs = [nn.CausalConv(width, TAPS) for width in widths]
        self.gate, self.step, self.beta = column(widths[2]), column(heads), column(heads)
        self.log_rate = nn.Parameter(heads, nn.uniform(3), split=True)
        self.step_bias = nn.Parameter(heads, -3.0, split=True)
        self.norm = nn.RMSNorm(DELTA_DIM, EPS)
        self.out = nn.RowLinear(widths[2], DIM, False, init=INIT)

    def forward(self, x: nn.Tensor, documents: nn.Tensor | None) -> nn.Tensor:
        layers = zip(self.inputs, self.convs, strict=True)
        q, k, v = (nn.silu(conv(linear(x), documents)) for linear, conv in layers)
        log_decay = -self.log_rate.exp() * nn.softplus(self.step(x) + self.step_bias)
        beta = self.beta(x).sigmoid()
        mixed = nn.gated_delta_rule(
            q, k, v, log_decay, beta, key_heads=self.key_heads, documents=documents
        )
        return self.out(nn.swiglu(self.gate(x), by_head(self.norm, mixed)))


class GatedAttention(nn.Module):
    def __init__(self, shape: Shape) -> None:
        self.heads, width = shape.heads, shape.heads * ATTENTION_DIM
        self.query, self.gate = column(width), column(width)
        self.key, self.value = (column(shape.kv_heads * ATTENTION_DIM) for _ in range(2))
        self.query_norm, self.key_norm = (nn.RMSNorm(ATTENTION_DIM, EPS) for _ in range(2))
        self.out = nn.RowLinear(width, DIM, False, init=INIT)

    def forward(self, x: nn.Tensor, documents: nn.Tensor | None) -> nn.Tensor:
        q = by_head(self.query_norm, self.query(x))
        k = by_head(self.key_norm, nn.gather(self.key(x)))  # so that TP may exceed its heads
        rotary = np.pad(nn.rotary_frequencies(TURNING, 1e7), (0, (ATTENTION_DIM - TURNING) // 2))
        mixed = nn.attention(q, k, self.value(x), self.heads, rotary=rotary, documents=documents)
        return self.out(mixed * self.gate(x).sigmoid())


class Block(nn.Module):
    def __init__(self, shape: Shape, number: int) -> None:
        self.mixer_norm, self.mlp_norm = nn.RMSNorm(DIM, EPS), nn.RMSNorm(DIM, EPS)
        self.mixer = GatedAttention(shape) if number % 4 == 3 else DeltaNet(shape)
        self.gate, self.up = column(shape.ffn), column(shape.ffn)
        self.down = nn.RowLinear(shape.ffn, DIM, False, init=INIT)

    def forward(self, x: nn.Tensor, documents: nn.Tensor | None) -> nn.Tensor:
        x = x + self.mixer(self.mixer_norm(x), documents)
        normed = self.mlp_norm(x)
        return x + self.down(nn.swiglu(self.gate(normed), self.up(normed)))


class Hybrid(nn.Module):
    def __init__(self, shape: Shape) -> None:
        self.embed = nn.Embedding(shape.vocab, DIM, init=INIT)
        self.blocks = [Block(shape, number) for number in range(shape.layers)]
        self.norm = nn.RMSNorm(DIM, EPS)
        self.head = nn.ColumnLinear(DIM, shape.vocab, False, init=INIT, padded=True)

    def forward(self, batch: Mapping[str, nn.Tensor]) -> nn.Loss:
        x = self.embed(batch["inputs"])
        for block in self.blocks:
            x = block(x, batch.get("documents"))
        return nn.cross_entropy(self.head(self.norm(x)), batch["targets"], batch.get("mask"))


def llama(shape: Shape) -> Llama:
    """Llama 3 8B's layers have as many parameters as the hybrid's, to within 1%."""
    ffn, heads, kv_heads = shape.ffn * 7 // 6, 2 * shape.heads, 2 * shape.kv_heads
    return Llama(LlamaConfig(DIM, shape.layers, heads, ffn, shape.vocab, kv_heads, 128))


def transformers_config(shape: Shape) -> dict[str, Any]:
    return {
        "model_type": "qwen3_5_text",
        "vocab_size": shape.vocab,
        "hidden_size": DIM,
        "intermediate_size": shape.ffn,
        "num_hidden_layers": shape.layers,
        "num_attention_heads": shape.heads,
        "num_key_value_heads": shape.kv_heads,
        "head_dim": ATTENTION_DIM,
        "linear_num_key_heads": shape.delta_key_heads,
        "linear_num_value_heads": shape.delta_heads,
    }


def in_transformers(shape: Shape) -> Any:
    import torch
    import transformers

    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(**transformers_config(shape), use_cache=False)
    return transformers.AutoModelForCausalLM.from_config(config)


def run_here(
    side: str, precision: str, shape: Shape, given: dict[str, Any]
) -> list[step_times.StepTime]:
    if side == "imported":
        model, weights = samebits.from_torch(in_transformers(shape))
    else:
        model, weights = llama(shape) if side == "llama" else Hybrid(shape), None
    train = samebits.Train(given["steps"], 1, precision=precision, max_tp=given["ranks"])
    rows = np.random.default_rng(0).integers(0, shape.vocab, (train.steps, given["seq"] + 1))
    data = {"inputs": rows[:, :-1], "targets": rows[:, 1:]}
    job = samebits.Job(model, data, train, step_times.OPTIMIZER, weights=weights)
    layout = {"layout.threads": given["threads"], "layout.recompute": given["recompute"]}
    return step_times.times_here(job, given["ranks"], layout)


def run_in_pytorch(words: str, shape: Shape, given: dict[str, Any]) -> list[step_times.StepTime]:
    setup = Setup.parse(f"threads={given['ranks'] * given['threads']} {words}")
    job = step_times.StockJob(transformers_config(shape), setup, given["steps"], 1, given["seq"])
    return step_times.times_in_pytorch(job)


@click.command(help=__doc__)
@click.argument("sides", nargs=-1, type=click.Choice(SIDES))
@click.option("--ranks", default=8, show_default=True, help="The TP degree.")
@click.option("--threads", default=1, show_default=True, help="Of each rank.")
@click.option("--seq", default=8192, show_default=True)
@click.option("--layers", default=4, show_default=True)
@click.option("--vocab", default=2048, show_default=True)
@click.option("--part", default=1, show_default=True, type=click.Choice([1, 2, 4]))
@click.option("--recompute", is_flag=True, help="Not for PyTorch.")
@options.steps
@options.repeats
@options.precisions
@options.setups
def main(sides: tuple[str, ...], **given: Any) -> None:
    shape = Shape(given["layers"], given["vocab"]).part(given["part"])
    here = partial(run_here, shape=shape, given=given)
    in_pytorch = partial(run_in_pytorch, shape=shape, given=given)
    runs = step_times.named_runs(
        sides or SIDES[:2], here, given["precisions"], in_pytorch, given["setups"]
    )
    step_times.alternate(runs, given["repeats"], given["seq"])


if __name__ == "__main__":
    main()
