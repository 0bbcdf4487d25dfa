"""Options that the benchmarks share."""

from pathlib import Path

import click

CONFIG = click.Path(exists=True, dir_okay=False, path_type=Path)
PRECISION = click.Choice(["fp32", "bf16", "int8", "int8-full", "int8-max"])
WARM_UP = 2  # steps that are not timed

cores = click.option("--cores", type=click.IntRange(min=1), help="[default: all]")
precision = click.option("--precision", type=PRECISION, default="fp32")
seconds = click.option("--seconds", default=8.0, help="Roughly how long a run's timed steps take.")
overrides = click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
precisions = click.option(
    "--precision", "precisions", type=PRECISION, multiple=True, default=["fp32"], help="Repeatable."
)
setups = click.option(
    "--setup",
    "setups",
    multiple=True,
    default=[""],
    help="For PyTorch, such as 'compile=none allocator=tcmalloc'. Repeat it to compare several.",
)
steps = click.option(
    "--steps", type=click.IntRange(min=WARM_UP + 1), default=5, help="Of a run, with its warm-up."
)
repeats = click.option("--repeats", type=click.IntRange(min=1), default=3, help="Runs of a side.")
