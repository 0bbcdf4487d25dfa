"""samebits amend"""

from typing import Any

import click

from samebits.cli import options
from samebits.history.amend import amend


@click.command()
@click.argument("run")
@options.overrides
@click.option(
    "--step", type=options.COUNT, help="The first step to change. [default: the next to compute]"
)
@click.option("--reason", default="", help="Why, for the log.")
@click.option("--withdraw", is_flag=True, help="Drop the amendments that were to begin later.")
@options.reshuffle
def command(run: str, **arguments: Any) -> None:
    """Change RUN's recipe, data or settings in place. A live job follows."""
    click.echo(amend(run, **arguments).describe())
