"""Train a small hybrid or mixture of experts on the bytes of TEXT, and print its held-out loss.

    python -m benchmarks.learning.architectures hybrid tiny-shakespeare.txt runs

Each seed trains in bf16 with float32 gradients, and then in int8 with integer sums, from the same
weights and on the same batches. The last tenth of TEXT is held out, and transformers scores each
run's export on it in float32. The runs stay in OUT, and the same command resumes them.
"""

from pathlib import Path
from typing import Any

import click
import numpy as np

import samebits
from benchmarks.learning.report import loss_in_transformers

SEQ, ROWS = 512, 8
ARITHMETICS = {"bf16": "fp32", "int8": "integer"}  # each precision's train.gradients
SIZES = {
    "vocab_size": 256,
    "hidden_size": 128,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 32,
}
# A product over fewer than 32 values stays in bf16. So an expert gets 128 of a row's tokens on
# average, and `max_tp` is 1, which leaves the layers' sums in one piece.
KINDS = {
    "hybrid": {
        "model_type": "qwen3_5_text",
        "intermediate_size": 384,
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 4,
        "linear_key_head_dim": 32,
        "linear_value_head_dim": 32,
    },
    "experts": {
        "model_type": "qwen3_moe",
        "num_experts": 16,
        "num_experts_per_tok": 4,
        "moe_intermediate_size": 64,
        "norm_topk_prob": True,
    },
}


def rows_of(text: np.ndarray) -> dict[str, np.ndarray]:
    rows = np.lib.stride_tricks.sliding_window_view(text.astype(np.int32), SEQ + 1)[::SEQ]
    return {"inputs": rows[:, :-1], "targets": rows[:, 1:]}


def in_transformers(kind: str, seed: int) -> Any:
    import torch
    import transformers

    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(**SIZES, **KINDS[kind])
    return transformers.AutoModelForCausalLM.from_config(config)


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(list(KINDS)))
@click.argument("text", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.option("--seed", "seeds", multiple=True, default=(0, 1, 2), show_default=True)
@click.option("--steps", default=300, show_default=True)
def main(kind: str, text: Path, out: Path, seeds: tuple[int, ...], steps: int) -> None:
    tokens = np.fromfile(text, np.uint8)
    cut = len(tokens) * 9 // 10
    data = rows_of(tokens[:cut])
    held_out = out / "held-out.npy"
    out.mkdir(parents=True, exist_ok=True)
    np.save(held_out, tokens[cut:])
    optimizer = samebits.Optimizer("muon", lr=5e-3)
    schedule = samebits.Schedule(warmup=steps // 10)
    balancing_loss = 0.01 if kind == "experts" else 0.0
    for seed in seeds:
        module = in_transformers(kind, seed)
        model, weights = samebits.from_torch(module, balancing_loss=balancing_loss)
        for precision, gradients in ARITHMETICS.items():
            train = samebits.Train(steps, ROWS, seed, precision, max_tp=1, gradients=gradients)
            job = samebits.Job(model, data, train, optimizer, schedule, weights=weights)
            run = out / f"{kind}_{precision}_{seed}"
            export = out / "exports" / run.name
            samebits.train(job, run)
            samebits.export(run, export, overwrite=True)
            loss = loss_in_transformers(export, held_out, SEQ)
            click.echo(f"{run.name}: held-out loss {loss:.4f}")


if __name__ == "__main__":
    main()
