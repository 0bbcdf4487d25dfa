"""Compare the runs that `benchmarks.learning.runs` left under RESULTS with bf16's, and draw them.

The held-out loss is that of each run's exported weights, in transformers and in float32.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import mean, median

import click
import msgspec
import numpy as np
from matplotlib import rc_context
from matplotlib.figure import Figure

from benchmarks.learning.runs import HELD_OUT_TOKENS, TASKS, Result, held_out_file

BASELINE = "bf16"
WINDOW = 20  # steps
Runs = dict[str, dict[int, Result]]  # by arithmetic and seed


@functools.cache
def loss_in_transformers(weights: Path, tokens: Path, seq: int) -> float:
    import torch
    from transformers import AutoModelForCausalLM

    model = AutoModelForCausalLM.from_pretrained(weights, dtype=torch.float32).eval()
    stream = torch.from_numpy(np.load(tokens)[: HELD_OUT_TOKENS + 1].astype(np.int64))
    with torch.inference_mode():
        return mean(
            torch.nn.functional.cross_entropy(model(row[None, :-1]).logits[0], row[1:]).item()
            for row in stream.unfold(0, seq + 1, seq)
        )


def spikes(run: Result) -> int:
    """Steps whose loss is a fifth, or whose gradient norm is twice, above the recent median."""
    losses, norms = [step.loss for step in run.steps], [step.grad_norm for step in run.steps]
    return sum(
        losses[at] > 1.2 * median(losses[at - WINDOW : at])
        or norms[at] > 2 * median(norms[at - WINDOW : at])
        for at in range(WINDOW, len(losses))
    )


def table_rows(task: str, runs: Runs) -> Iterator[list[str]]:
    """Each arithmetic is compared with bf16 on the seeds that both have."""
    baseline = runs.get(BASELINE, {})
    for arithmetic, seeds in runs.items():
        gap = kept = spread = ""
        shared = sorted(seeds.keys() & baseline.keys())
        if len(seeds) > 1:
            losses = [run.after for run in seeds.values()]
            spread = f"{(max(losses) - min(losses)) / mean(losses):.2%}"
        if shared and arithmetic != BASELINE:
            ours, theirs = (mean(side[s].after for s in shared) for side in (seeds, baseline))
            gap = f"{ours / theirs - 1:+.2%}"
            if before := seeds[shared[0]].before:
                kept = f"{(before - ours) / (before - theirs):.1%} of {before - theirs:.4f}"
        each = ", ".join(f"{run.after:.4f} ({seed})" for seed, run in seeds.items())
        counts = ", ".join(str(spikes(run)) for run in seeds.values())
        yield [task, arithmetic, each, spread, gap, kept, counts]


def draw(tasks: dict[str, Runs], picture: Path) -> None:
    """Above, the training losses. Below, each less bf16's on the same batches."""
    figure = Figure((3.6 * len(tasks), 5.5), layout="constrained")
    grid = figure.subplots(2, len(tasks), sharex="col", squeeze=False)
    names = dict.fromkeys(name for runs in tasks.values() for name in runs)
    colors = {name: f"C{index}" for index, name in enumerate(names)}
    for (task, runs), (above, below) in zip(tasks.items(), grid.T, strict=True):
        for arithmetic, seeds in runs.items():
            for index, (seed, run) in enumerate(seeds.items()):
                style = {"color": colors[arithmetic], "linewidth": 0.8}
                steps, losses = curve(run)
                above.plot(steps, losses, label=None if index else arithmetic, **style)
                if seed in runs.get(BASELINE, {}):
                    below.plot(steps, losses - curve(runs[BASELINE][seed])[1], **style)
        above.set_title(task, fontsize="medium")
        above.legend(frameon=False, fontsize="small")
        below.set_xlabel("step")
    grid[0, 0].set_ylabel(f"training loss, mean of {WINDOW // 2} steps")
    grid[1, 0].set_ylabel("less bf16's with the same seed")
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "samebits"}):
        figure.savefig(picture, metadata={"Date": None})


def curve(run: Result) -> np.ndarray:
    points = np.array([(step.step, step.loss) for step in run.steps])
    parts = np.array_split(points, max(1, len(points) // (WINDOW // 2)))
    return np.array([part.mean(0) for part in parts]).T


@click.command(help=__doc__)
@click.argument("data", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("results", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("picture", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--recorded", is_flag=True, help="Take samebits's own fp32 losses of the exports.")
def main(data: Path, results: Path, picture: Path, recorded: bool) -> None:
    tasks: dict[str, Runs] = defaultdict(lambda: defaultdict(dict))
    for task in TASKS:
        for path in sorted(results.rglob(f"{task}_*.json"), key=lambda path: path.stem.split("_")):
            run = msgspec.json.decode(path.read_bytes(), type=Result)
            tasks[task][run.arithmetic][run.seed] = run
            if recorded:
                continue
            weights, tokens = path.with_suffix(""), held_out_file(data, task)
            if not weights.is_dir():
                raise click.ClickException(f"{weights} is missing. Copy it, or pass --recorded.")
            own, run.after = run.after, loss_in_transformers(weights, tokens, run.seq)
            click.echo(f"{weights.name}: {run.after:.6f}; samebits said {own:.6f}", err=True)
            if run.before:
                run.before = loss_in_transformers(data / "models" / task, tokens, run.seq)
    if not tasks:
        raise click.ClickException(f"{results} holds no results of benchmarks.learning.runs.")
    click.echo(
        f"| Task | Arithmetic | Held-out loss in {'samebits' if recorded else 'transformers'} "
        "(seed) | Seeds' spread | Gap to bf16 | Share of bf16's drop | Spikes |\n"
        "|---|---|---|--:|--:|--:|--:|"
    )
    for task, runs in tasks.items():
        for cells in table_rows(task, runs):
            click.echo(f"| {' | '.join(cells)} |")
    draw(tasks, picture)


if __name__ == "__main__":
    main()
