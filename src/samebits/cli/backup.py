"""samebits backup"""

import click

from samebits.errors import Damaged, Unavailable
from samebits.history.backup import backup
from samebits.text import count


@click.command()
@click.argument("run")
@click.argument("to")
def command(run: str, to: str) -> None:
    """Copy RUN to the folder or bucket TO, or bring that copy up to date."""
    copy = backup(run, to)
    last = f", the last of step {copy.checkpoints[-1]}" if copy.checkpoints else ""
    click.echo(f"The backup has {count(len(copy.checkpoints), 'checkpoint')}{last}.")
    for step in copy.lacking:
        click.echo(f"It lacks that of step {step}, which is damaged or was deleted meanwhile.")
    click.echo(f"head {copy.head}")
    if copy.problems:  # A warning has named each.
        raise Damaged(
            f"The backup in {to} is not whole. Put those files back in the run, or run `samebits "
            "recover` on it. Then back up again."
        )
    if copy.lacking:
        steps = ", ".join(map(str, dict.fromkeys(copy.lacking)))
        raise Unavailable(
            f"The backup can be resumed, but lacks the checkpoints of steps {steps}, which the run "
            "deleted first. Back up again, from nearer the store or with a higher checkpoint.keep."
        )
