"""samebits fork"""

import shlex
from pathlib import Path
from typing import Any

import click

from samebits.cli import options
from samebits.history.fork import fork
from samebits.text import printable


@click.command()
@click.argument("parent")
@options.optional_config
@options.run
@click.option("--step", type=options.COUNT, help="The checkpoint's step. [default: the last]")
@options.overrides
@options.reshuffle
@click.option("--supersede", is_flag=True, help="End PARENT, so that no host trains it further.")
def command(
    parent: str, config: Path | None, run: str, overrides: tuple[str, ...], **rest: Any
) -> None:
    """Start a new run from a checkpoint of PARENT, with what CONFIG or --set change in its job."""
    parentage, changes = fork(parent, config, run, overrides=overrides, **rest)
    click.echo(f"Forked {parent} at step {parentage.step}.")
    for change in changes:
        click.echo(f"  {printable(change)}")
    if any(change.startswith("starting weights") for change in changes):
        click.echo("A fork has its parent's weights. To train from other ones, start a new run.")
    sets = [word for override in overrides for word in ("--set", override)]
    words = [str(config), "--run", run, *sets] if config else ["--run", run]
    click.echo(f"To go on: {shlex.join(['samebits', 'train', *words])}")
