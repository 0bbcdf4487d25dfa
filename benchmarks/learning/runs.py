"""Train TASK once for each seed, from the files that `benchmarks.learning.corpus` put in DATA.

Each run leaves NAME.json in OUT, with its steps, and its weights as a Hugging Face folder, NAME.
It needs no network and no PyTorch. The same command resumes.
"""

from pathlib import Path

import click
import msgspec

import samebits

TASKS = ("scratch", "small", "SmolLM2-135M", "distilgpt2")
HELD_OUT_TOKENS = 131_072


class Result(msgspec.Struct):
    """`before` and `after` are held-out losses in fp32; a run from scratch has no `before`."""

    task: str
    arithmetic: str
    seed: int
    seq: int
    before: float | None
    after: float
    steps: list[samebits.StepRecord]


def held_out_file(data: Path, task: str) -> Path:
    return data / "corpus" / f"{task}-held-out.npy"


def local_files(data: Path, task: str) -> dict[str, object]:
    """The keys that a task's config leaves out."""
    tokens = {
        "data.files": data / "corpus" / f"{task}-train.npy",
        "data.held_out": held_out_file(data, task),
    }
    if task == "scratch":
        model = {"data.tokenizer": data / "models" / "SmolLM2-135M"}
    elif task == "small":
        model = {"data.tokenizer": data / "models" / task}
    else:
        model = {"model.pretrained": data / "models" / task}
    return {key: str(path.resolve()) for key, path in (tokens | model).items()}


def show(step: samebits.StepRecord) -> None:
    if step.step % 10 == 0 or step.step < 4:
        held_out = f", held out {step.eval_loss:.4f}" if step.eval_loss else ""
        click.echo(f"step {step.step}: loss {step.loss:.4f}, {step.seconds:.2f} s{held_out}")


@click.command(help=__doc__)
@click.argument("task", type=click.Choice(TASKS))
@click.argument("data", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("out", type=click.Path(file_okay=False, path_type=Path))
@click.option("--seed", "seeds", multiple=True, default=(0, 1, 2), show_default=True)
@click.option("--precision", default="bf16", show_default=True)
@click.option("--gradients", help="train.gradients, if not its default.")
@click.option("--label", default="", help="Ends each run's name, to tell its --set keys apart.")
@click.option("--store", help="A folder or s3://bucket/prefix for the runs. [default: OUT/runs]")
@click.option("--exports", type=Path, help="Another folder than OUT for the weights.")
@click.option("--hosts", default=1, help="So many hosts run this command, with one --store.")
@click.option("--ranks", type=int, help="Processes on this host. [default: one a core]")
@click.option("--set", "changes", multiple=True, metavar="KEY=VALUE", help="Override a key.")
@click.option("--no-result", is_flag=True, help="Only train, as all hosts but one should.")
def main(
    task: str,
    data: Path,
    out: Path,
    seeds: tuple[int, ...],
    precision: str,
    gradients: str | None,
    label: str,
    store: str | None,
    exports: Path | None,
    hosts: int,
    ranks: int | None,
    changes: tuple[str, ...],
    no_result: bool,
) -> None:
    config = Path(__file__).with_name(f"{task}.toml")
    seq = msgspec.toml.decode(config.read_bytes())["data"]["seq"]
    arithmetic = f"{precision}+{gradients}-gradients" if gradients else precision
    arithmetic += f"+{label}" if label else ""

    def score(model: Path) -> float:
        tokens, rows = held_out_file(data, task), HELD_OUT_TOKENS // seq
        how = {"seq": seq, "rows": rows, "precision": "fp32", "ranks": ranks}
        return samebits.evaluate(model, tokens, **how).loss

    for seed in seeds:
        name = f"{task}_{arithmetic}_{seed}"
        run = f"{store or out / 'runs'}/{name}"
        keys = local_files(data, task) | {"train.seed": seed, "train.precision": precision}
        keys |= {"train.gradients": gradients} if gradients else {}
        overrides = [f"{key}={msgspec.json.encode(value).decode()}" for key, value in keys.items()]
        how = {"ranks": ranks, "overrides": [*overrides, *changes], "on_step": show}
        if hosts > 1:
            outcome = samebits.join(config, run, min_hosts=hosts, **how)
        else:
            outcome = samebits.train(config, run, **how)
        if outcome.reason != "finished":
            raise click.ClickException(f"{name} stopped at step {outcome.step}. Run this again.")
        if no_result:
            continue
        weights = (exports or out) / name
        samebits.export(run, weights, overwrite=True)
        before = None if task in ("scratch", "small") else score(data / "models" / task)
        steps = samebits.committed_steps(run)
        result = Result(task, arithmetic, seed, seq, before, score(weights), steps)
        out.mkdir(parents=True, exist_ok=True)
        (out / f"{name}.json").write_bytes(msgspec.json.encode(result))
        click.echo(f"{name}: held-out loss {result.after:.4f}")


if __name__ == "__main__":
    main()
