"""samebits verify"""

import click

from samebits.audit.verify import Verification, verify
from samebits.cli import options
from samebits.errors import Damaged, Refused
from samebits.interop.export.provenance import verify_export
from samebits.interop.hf.folder import PROVENANCE
from samebits.store.log.records import has_log
from samebits.text import count, printable
from samebits.trust.faults import spans_in_words
from samebits.userfiles import expanded


@click.command()
@click.argument("run")
@options.head
@options.parents
@click.option("--export", metavar="DIR", help="Check too that this export came from RUN.")
def command(run: str, head: str | None, parents: tuple[str, ...], export: str | None) -> None:
    """Check RUN's log and every byte of its kept checkpoints."""
    if export is None and _is_export(run):
        raise Refused(f"{run} is an export. Check it with: samebits verify RUN --export {run}")
    result = verify(
        run,
        head,
        parents=parents,
        on_checkpoint=lambda s: click.echo(f"checkpoint of step {s}: intact"),
    )
    for note in result.notes:
        if note != result.unknown:
            click.echo(f"note: {printable(note)}")
    if result.problems:
        found = count(len(result.problems), "problem")
        raise Damaged(printable("\n  ".join((f"Found {found} in {run}:", *result.problems))))
    entries = count(result.entries, "log entry", "log entries")
    checked = f"{entries} up to step {result.step}"
    if result.checkpoints:
        click.echo(f"intact: {checked}, {count(len(result.checkpoints), 'checkpoint')}")
    else:
        click.echo(f"The run has no checkpoint to check. Its log is intact: {checked}")
    if result.not_cleared:
        click.echo(f"not cleared by spot checks: {spans_in_words(result.not_cleared)}")
    click.echo(f"head {result.head}")
    if export is not None:
        _tie(export, run)
    require_proven(run, result)


def require_proven(run: str, result: Verification) -> None:
    """Ends a command's output with whatever keeps an intact run from being called proven."""
    if result.unknown:
        click.echo(printable(result.unknown), err=True)
    if result.ok:
        return
    reasons = " Also, ".join(result.unproven)
    raise Refused(
        printable(
            f"{run} is intact, but unproven: {reasons} Training the run with that evidence "
            "on other machines rechecks its steps, and `samebits replay` checks any."
        )
    )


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
