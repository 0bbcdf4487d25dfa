"""samebits restore"""

import click

from samebits.history.restore import restore
from samebits.text import printable


@click.command()
@click.argument("backup")
@click.argument("run")
def command(backup: str, run: str) -> None:
    """Make RUN go on from its BACKUP. RUN may be empty, damaged or training."""
    recovery = restore(backup, run)
    for change in recovery.changes:
        click.echo(printable(change))
    click.echo(f"Training will resume from the checkpoint of step {recovery.step}.")
