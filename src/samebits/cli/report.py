"""samebits report"""

from pathlib import Path

import click

from samebits.audit.report import report
from samebits.cli import options
from samebits.errors import Damaged
from samebits.text import printable


@click.command()
@click.argument("run")
@click.option(
    "--out",
    "-o",
    type=click.Path(dir_okay=False, path_type=Path),
    default="report.html",
    show_default=True,
    help="The page. The JSON goes beside it.",
)
@click.option("--overwrite", is_flag=True, help="Replace files that are not earlier reports.")
@options.head
def command(run: str, out: Path, overwrite: bool, head: str | None) -> None:
    """Verify RUN, and write one self-contained HTML page and the same facts as JSON."""
    facts = report(run, out, head=head, overwrite=overwrite)
    click.echo(f"Wrote {out} and {out.with_suffix('.json')}.\nhead {facts.verification.head}")
    if problems := facts.verification.problems:
        raise Damaged(printable(f"The run is damaged, as the report shows. {problems[0]}"))
