"""samebits fork"""

import shlex
from pathlib import Path

import click

from samebits.audit.branch import fork
from samebits.cli import options
from samebits.text import printable


@click.command()
@click.argument("parent")
@options.config
@options.run
@click.option("--step", type=options.COUNT, help="The checkpoint's step. [default: the last]")
@options.overrides
@options.reshuffle
def command(
    parent: str,
    config: Path,
    run: str,
    step: int | None,
    overrides: tuple[str, ...],
    reshuffle: bool,
) -> None:
    """Start a new run from a checkpoint of PARENT, with CONFIG's spec."""
    parentage, changes = fork(
        parent, config, run, step=step, overrides=overrides, reshuffle=reshuffle
    )
    click.echo(f"Forked {parent} at step {parentage.step}.")
    for change in changes:
        click.echo(f"  {printable(change)}")
    sets = [word for override in overrides for word in ("--set", override)]
    click.echo(f"To go on: {shlex.join(['samebits', 'train', str(config), '--run', run, *sets])}")
