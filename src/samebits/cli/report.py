"""samebits report"""

from pathlib import Path
from typing import Any

import click

from samebits.audit.receipts import in_words
from samebits.audit.report import report
from samebits.cli import options
from samebits.cli.verify import require_proven
from samebits.data.bucket import file_at
from samebits.errors import Damaged, Diverged, Refused
from samebits.text import printable


@click.command()
@click.argument("run")
@click.argument("receipts", nargs=-1, type=options.FILE)
@click.option(
    "--out",
    "-o",
    type=options.FILE,
    default="report.html",
    show_default=True,
    help="The page. The JSON goes beside it.",
)
@options.once(
    "--signers", type=options.FILE, help="Public keys. One must have signed each receipt."
)
@click.option("--overwrite", is_flag=True, help="Replace files that are not earlier reports.")
@click.option("--checkpoints", is_flag=True, help="Verify every byte of the checkpoints too.")
@options.head
@options.parents
def command(run: str, out: Path | str, **rest: Any) -> None:
    """Verify RUN's log, and write one self-contained HTML page and the same facts as JSON.

    RECEIPTS are files that `replay --json` printed.
    """
    facts = report(run, out, **rest)
    click.echo(
        f"Wrote {out} and {file_at(out).with_suffix('.json')}.\nhead {facts.verification.head}"
    )
    if facts.audits.receipts:
        click.echo(f"Steps that no receipt covers: {in_words(facts.audits.not_recomputed)}")
    if problems := facts.verification.problems:
        raise Damaged(printable(f"The run is damaged, as the report shows. {problems[0]}"))
    for each in facts.audits.receipts:
        if each.disputes and each.receipt.difference:
            raise Diverged(f"{each.name} disputes the run. {each.receipt.difference.error()}")
    for each in facts.audits.receipts:
        if each.foreign:
            raise Refused(f"{each.name} doesn't belong to this run's history. {each.foreign}")
    require_proven(run, facts.verification)
