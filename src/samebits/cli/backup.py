"""samebits backup"""

import click

from samebits.audit.backup import backup
from samebits.errors import Damaged, Unavailable
from samebits.text import count, printable


@click.command()
@click.argument("run")
@click.argument("to")
def command(run: str, to: str) -> None:
    """Copy RUN to the folder or bucket TO, or bring that copy up to date."""
    copy = backup(run, to)
    last = f", the last of step {copy.checkpoints[-1]}" if copy.checkpoints else ""
    click.echo(f"The backup has {count(len(copy.checkpoints), 'checkpoint')}{last}.")
    click.echo(f"head {copy.head}")
    steps = ", ".join(map(str, dict.fromkeys(copy.lacking)))
    if copy.problems:
        lacks = f", and lacks the checkpoints of steps {steps}" if steps else ""
        advice = "Put those files back in the run, or `samebits recover` it. Then back up again."
        lines = f"The backup in {to} is not whole{lacks}:", *copy.problems, advice
        raise Damaged(printable("\n  ".join(lines)))
    if copy.lacking:
        raise Unavailable(
            f"The backup can be resumed, but lacks the checkpoints of steps {steps}, which the run "
            "deleted first. Back up again, from nearer the store or with a higher checkpoint.keep."
        )
