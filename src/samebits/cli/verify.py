"""samebits verify"""

import click

from samebits.audit.verify import verify
from samebits.cli import options
from samebits.errors import Damaged
from samebits.text import count, printable


@click.command()
@click.argument("run")
@options.head
def command(run: str, head: str | None) -> None:
    """Check RUN's log and every byte of its kept checkpoints."""
    result = verify(run, head, on_checkpoint=lambda s: click.echo(f"checkpoint of step {s}: sound"))
    for note in result.notes:
        click.echo(f"note: {printable(note)}")
    if not result.ok:
        found = count(len(result.problems), "problem")
        raise Damaged(printable("\n  ".join((f"Found {found} in {run}:", *result.problems))))
    entries = count(result.entries, "log entry", "log entries")
    checked = f"{entries} up to step {result.step}"
    if result.checkpoints:
        click.echo(f"ok: {checked}, {count(len(result.checkpoints), 'checkpoint')}")
    else:
        click.echo(f"The run has no checkpoint to check. Its log is sound: {checked}")
    click.echo(f"head {result.head}")
