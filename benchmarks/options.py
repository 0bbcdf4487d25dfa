"""Options that the benchmarks share."""

from pathlib import Path

import click

CONFIG = click.Path(exists=True, dir_okay=False, path_type=Path)

cores = click.option("--cores", type=click.IntRange(min=1), help="[default: all]")
precision = click.option("--precision", type=click.Choice(["fp32", "bf16"]), default="fp32")
seconds = click.option("--seconds", default=8.0, help="Roughly how long a run's timed steps take.")
overrides = click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
