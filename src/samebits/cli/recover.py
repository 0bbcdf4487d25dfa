"""samebits recover"""

from typing import Any

import click

from samebits.cli import replay_options
from samebits.history.recover import recover
from samebits.text import printable


@click.command()
@click.argument("run")
@click.option(
    "--step",
    type=click.IntRange(min=0),
    help="The checkpoint to go on from. By default, the newest whole one that nothing has voided.",
)
@click.option(
    "--same-amendments",
    is_flag=True,
    help="Take a checkpoint of release 0.3.0 or earlier, if the log's amendments lead to it.",
)
@replay_options.inputs
def command(run: str, step: int | None, same_amendments: bool, **inputs: Any) -> None:
    """Bring RUN's restored log into line with its checkpoints."""
    recovery = recover(run, step, same_amendments=same_amendments, **inputs)
    for change in recovery.changes or [
        "The log and the checkpoints agree, so nothing was changed."
    ]:
        click.echo(printable(change))
    origin = f"the checkpoint of step {recovery.step}" if recovery.step else "the start"
    click.echo(f"Training will resume from {origin}.")
