"""Options that the benchmarks share."""

from pathlib import Path

import click

CONFIG = click.Path(exists=True, dir_okay=False, path_type=Path)
PRECISION = click.Choice(["fp32", "bf16", "int8"])

cores = click.option("--cores", type=click.IntRange(min=1), help="[default: all]")
precision = click.option("--precision", type=PRECISION, default="fp32")
seconds = click.option("--seconds", default=8.0, help="Roughly how long a run's timed steps take.")
overrides = click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
