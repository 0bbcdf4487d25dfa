"""samebits verify"""

import click

from samebits.audit.verify import verify
from samebits.cli import options
from samebits.errors import Damaged, Refused
from samebits.exporting.provenance import verify_export
from samebits.models.hf.folder import PROVENANCE
from samebits.store.records import has_log
from samebits.text import count, printable
from samebits.userfiles import expanded


@click.command()
@click.argument("run")
@options.head
@click.option("--export", metavar="DIR", help="Check too that this export came from RUN.")
def command(run: str, head: str | None, export: str | None) -> None:
    """Check RUN's log and every byte of its kept checkpoints."""
    if export is None and _is_export(run):
        raise Refused(f"{run} is an export. Check it with: samebits verify RUN --export {run}")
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
    if export is not None:
        _tie(export, run)


def _is_export(run: str) -> bool:
    return (expanded(run) / PROVENANCE).exists() and not has_log(expanded(run))


def _tie(export: str, run: str) -> None:
    result = verify_export(export, run)
    if result.problems:
        lines = f"{export} is not an export of {run}:", *result.problems
        raise Damaged(printable("\n  ".join(lines)))
    if result.unchecked:
        raise Refused(f"Can't tie {export} to {run}. {result.unchecked}")
    steps = ", ".join(f"step {s.step} (digest {s.digest[:16] or 'none'})" for s in result.steps)
    click.echo(f"ok: {export} holds {'the mean of ' * (len(result.steps) > 1)}{steps}")
