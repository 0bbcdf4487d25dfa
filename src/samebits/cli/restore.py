"""samebits restore"""

import click

from samebits.history.restore import restore
from samebits.text import printable


@click.command()
@click.argument("backup")
@click.argument("run")
@click.option("--step", type=int, help="Go on from this checkpoint of BACKUP, and not its last.")
def command(backup: str, run: str, step: int | None) -> None:
    """Make RUN go on from its BACKUP. RUN may be empty, damaged or training."""
    recovery = restore(backup, run, step)
    for change in recovery.changes:
        click.echo(printable(change))
    click.echo(f"Training will resume from the checkpoint of step {recovery.step}.")
