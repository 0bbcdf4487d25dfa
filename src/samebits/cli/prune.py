"""samebits prune"""

import click

from samebits.history.prune import prune
from samebits.text import count


@click.command()
@click.argument("run")
@click.argument("steps", nargs=-1, required=True, type=click.IntRange(min=0))
def command(run: str, steps: tuple[int, ...]) -> None:
    """Delete RUN's kept checkpoints of STEPS."""
    click.echo(f"Deleted {count(prune(run, steps), 'checkpoint')}.")
