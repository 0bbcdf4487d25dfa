"""Routed experts against a dense model with the same active parameters, and against PyTorch.

    python -m benchmarks.experts --ranks 4 --count 64 --seq 2048

The model is one block with the experts, the shared expert and the attention heads of
Qwen3.5-35B-A3B, and a fortieth of its vocabulary, as that model has 40 blocks. With fewer experts,
shorten the rows as much, so that each still gets 256 tokens. The sides run in turn. The update's
share of a whole step depends on --rows, so forward and backward are also reported alone.
"""

from functools import partial
from typing import Any

import click
import numpy as np

import samebits
from benchmarks import options, step_times
from benchmarks.peer.setup import Setup
from samebits import nn
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig

WIDTH, CHOICES, VOCAB = 512, 8, 6208
SIDES = ("dense", "experts", "same-few", "pytorch")


def config_for(side: str, given: dict[str, Any]) -> LlamaConfig:
    bare = given["bare"]
    shared, vocab, kv_heads, head_dim = (0, 2048, 16, 8) if bare else (WIDTH, VOCAB, 2, 256)
    experts = ExpertsConfig(given["count"], CHOICES, WIDTH, shared_ffn=shared or None)
    sizes = given["dim"], 1, 16, CHOICES * WIDTH + shared, vocab, kv_heads, head_dim
    return LlamaConfig(*sizes, experts=None if side == "dense" else experts)


def run_here(side: str, precision: str, given: dict[str, Any]) -> list[step_times.StepTime]:
    model = Llama(config_for(side, given))
    model.embed.weight.init = nn.normal(1)  # so that tokens differ, and choose different experts
    if side == "same-few":
        model.blocks[0].mlp.router.scores.weight.init = 0.0  # A tie goes to the first experts.
    steps, rows, ranks = given["steps"], given["rows"], given["ranks"]
    size = steps * rows, given["seq"] + 1
    tokens = np.random.default_rng(0).integers(0, model.config.vocab, size)
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}
    train = samebits.Train(
        steps, rows, precision=precision, gradients=given["gradients"], max_tp=ranks
    )
    job = samebits.Job(model, data, train, step_times.OPTIMIZER)
    layout = {"layout.micro_batch": 1, "layout.threads": given["threads"]}
    return step_times.times_here(job, ranks, layout)


def transformers_config(ours: LlamaConfig) -> dict[str, Any]:
    """Qwen2-MoE's block is ours with one more output, which gates the shared expert."""
    return {
        "model_type": "qwen2_moe",
        "vocab_size": ours.vocab,
        "hidden_size": ours.dim,
        "num_hidden_layers": ours.layers,
        "num_attention_heads": ours.heads,
        "num_key_value_heads": ours.kv_heads,
        "head_dim": ours.head_dim,
        "qkv_bias": False,
        "num_experts": ours.experts.count,
        "num_experts_per_tok": CHOICES,
        "norm_topk_prob": True,
        "moe_intermediate_size": WIDTH,
        "shared_expert_intermediate_size": ours.experts.shared_ffn or 0,
    }


def run_in_pytorch(words: str, given: dict[str, Any]) -> list[step_times.StepTime]:
    config = transformers_config(config_for("experts", given))
    setup = Setup.parse(f"threads={given['ranks'] * given['threads']} experts=grouped_mm {words}")
    job = step_times.StockJob(config, setup, given["steps"], given["rows"], given["seq"])
    return step_times.times_in_pytorch(job)


@click.command(help=__doc__)
@click.argument("sides", nargs=-1, type=click.Choice(SIDES))
@click.option("--ranks", default=8, show_default=True, help="The TP degree.")
@click.option("--threads", default=1, show_default=True, help="Of each rank.")
@click.option("--count", default=256, show_default=True, help="Experts in the layer.")
@click.option("--dim", default=2048, show_default=True, help="The width of the stream.")
@click.option("--seq", default=8192, show_default=True)
@click.option("--rows", default=4, show_default=True, help="In a step.")
@click.option("--gradients", default="integer", show_default=True)
@click.option("--bare", is_flag=True, help="Leave little but the routed experts.")
@options.steps
@options.repeats
@options.precisions
@options.setups
def main(sides: tuple[str, ...], **given: Any) -> None:
    here, in_pytorch = partial(run_here, given=given), partial(run_in_pytorch, given=given)
    runs = step_times.named_runs(
        sides or SIDES[:3], here, given["precisions"], in_pytorch, given["setups"]
    )
    step_times.alternate(runs, given["repeats"], given["rows"] * given["seq"])


if __name__ == "__main__":
    main()
