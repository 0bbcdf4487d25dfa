"""Time one use of a Hugging Face folder, on one side, with all of this process's cores.

    python -m benchmarks.published draw billion
    python -m benchmarks.published lora billion --side int8-max --side bfloat16

`draw` writes TinyLlama's shape with random weights. `lora`, `held-out` and `decode` print tokens a
second. `start` prints the seconds to the end of step 1, by `from_torch` and by `pretrained`.
A side is a precision, or else `bfloat16` or `float32` for transformers. With PEFT, it is compiled.
"""

import tempfile
import time
from collections.abc import Callable

import click
import numpy as np

import samebits
from benchmarks.generate import SMOL

ROWS, SEQ, RANK = 4, 512, 16  # of a step with LoRA
WARM_STEPS, TIMED_STEPS = 2, 2
HELD_OUT_ROWS, HELD_OUT_SEQ = 8, 1024
NEW_TOKENS = 96
PYTORCH = "bfloat16", "float32"


def tokens(rows: int, length: int) -> np.ndarray:
    return np.random.default_rng(rows).integers(100, 20_000, (rows, length))


def fields(rows: int, seq: int) -> dict[str, np.ndarray]:
    drawn = tokens(rows, seq + 1)
    return {"inputs": drawn[:, :-1], "targets": drawn[:, 1:]}


def seconds(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return time.perf_counter() - began


def in_transformers(folder: str, dtype: str):
    from transformers import AutoModelForCausalLM

    return AutoModelForCausalLM.from_pretrained(folder, dtype=dtype)


def draw(folder: str, side: str) -> str:
    import transformers

    config = transformers.AutoConfig.from_pretrained(SMOL)
    config.update({"hidden_size": 2048, "intermediate_size": 5632, "num_hidden_layers": 22})
    config.update({"num_attention_heads": 32, "num_key_value_heads": 4, "head_dim": 64})
    transformers.AutoModelForCausalLM.from_config(config, dtype="bfloat16").save_pretrained(folder)
    transformers.AutoTokenizer.from_pretrained(SMOL).save_pretrained(folder)
    return folder


def step_ends(model: tuple, side: str, steps: int, **more: object) -> list[float]:
    ends: list[float] = []
    train = samebits.Train(steps, ROWS, precision=side)
    job = samebits.Job(model[0], fields(steps * ROWS, SEQ), train, weights=model[1], **more)
    with tempfile.TemporaryDirectory() as run:
        samebits.train(job, run, on_step=lambda _: ends.append(time.perf_counter()))
    return ends


def step_ends_in_peft(folder: str, dtype: str, steps: int) -> list[float]:
    import peft
    import torch

    model = in_transformers(folder, dtype).train()
    blocks = model.model.layers
    model = peft.get_peft_model(model, peft.LoraConfig(r=RANK, target_modules="all-linear"))
    for block in blocks:
        block.compile(dynamic=False)
    trained = [x for x in model.parameters() if x.requires_grad]
    optimizer, ends = torch.optim.AdamW(trained, fused=True), []
    for batch in torch.tensor(tokens(steps * ROWS, SEQ)).split(ROWS):
        with torch.autocast("cpu", torch.bfloat16, enabled=dtype == "bfloat16"):
            loss = model(batch, labels=batch, use_cache=False).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(trained, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        ends.append(time.perf_counter())
    return ends


def lora(folder: str, side: str) -> str:
    steps = WARM_STEPS + TIMED_STEPS
    if side in PYTORCH:
        ends = step_ends_in_peft(folder, side, steps)
    else:
        ends = step_ends(samebits.pretrained(folder), side, steps, lora=samebits.LoRA(rank=RANK))
    return f"{TIMED_STEPS * ROWS * SEQ / (ends[-1] - ends[WARM_STEPS - 1]):.0f}"


def held_out(folder: str, side: str) -> str:
    if side in PYTORCH:
        import torch

        module = in_transformers(folder, side)

        @torch.inference_mode()
        def score(rows: int) -> None:
            for batch in torch.tensor(tokens(rows, HELD_OUT_SEQ)).split(2):
                module(batch, labels=batch, use_cache=False)
    else:
        model = samebits.load(folder, precision=side)

        def score(rows: int) -> None:
            model.evaluate(fields(rows, HELD_OUT_SEQ))

    score(2)
    return f"{HELD_OUT_ROWS * HELD_OUT_SEQ / seconds(lambda: score(HELD_OUT_ROWS)):.0f}"


def decode(folder: str, side: str) -> str:
    model, times = samebits.load(folder, precision=side), []
    for count in 4, NEW_TOKENS:
        times.clear()
        (done,) = model.generate(
            tokens(1, SEQ).tolist(),
            max_tokens=count,
            stop=[],
            on_token=lambda *_: times.append(time.perf_counter()),
        )
    return f"{(NEW_TOKENS - 1) / (times[-1] - times[0]):.1f}, tokens' sum {sum(done.tokens)}"


def start(folder: str, side: str) -> str:
    began = time.perf_counter()
    plain = step_ends(samebits.pretrained(folder), side, 1)[0] - began
    module = in_transformers(folder, "float32")
    began = time.perf_counter()
    imported = step_ends(samebits.from_torch(module), side, 1)[0] - began
    return f"{imported:.1f} by from_torch, {plain:.1f} by pretrained"


TASKS = {"draw": draw, "lora": lora, "held-out": held_out, "decode": decode, "start": start}


@click.command(help=__doc__)
@click.argument("task", type=click.Choice(list(TASKS)))
@click.argument("folder")
@click.option("--side", "sides", multiple=True, default=["int8-max"], help="Repeatable.")
def main(task: str, folder: str, sides: list[str]) -> None:
    for side in sides:
        if side in PYTORCH and task in ("decode", "start"):
            raise click.UsageError(f"{task} times only samebits.")
        click.echo(f"{task} {side}: {TASKS[task](folder, side)}")


if __name__ == "__main__":
    main()
