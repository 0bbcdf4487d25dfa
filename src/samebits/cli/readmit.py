"""samebits readmit"""

import click

from samebits.history.readmit import readmit
from samebits.text import printable


@click.command()
@click.argument("run")
@click.argument("hosts", nargs=-1, required=True)
def command(run: str, hosts: tuple[str, ...]) -> None:
    """Let HOSTS that a spot check found wrong, or put in doubt, train in RUN again."""
    click.echo(f"Readmitted {printable(', '.join(readmit(run, hosts)))}.")
