"""samebits trace"""

from collections.abc import Iterator, Sequence
from itertools import groupby
from pathlib import Path

import click

from samebits.audit.trace import HostTime, trace
from samebits.cli.options import FILE
from samebits.text import printable


@click.command()
@click.argument("run")
@click.option(
    "--out",
    "-o",
    type=FILE,
    default="samebits-trace.json",
    show_default=True,
    help="The timeline, for ui.perfetto.dev.",
)
@click.option("--from", "first", type=click.IntRange(0), default=0, help="The first step to show.")
@click.option("--to", "last", type=click.IntRange(0), help="The last step to show.")
def command(run: str, out: Path | str, first: int, last: int | None) -> None:
    """Show where each host's time went in the steps that RUN traced, and write their timeline.

    To trace steps, train with --set trace.first=STEP.
    """
    times = trace(run, out, first=first, last=last)
    for _, hosts in groupby(times, lambda each: (each.generation, each.step)):
        click.echo(printable("\n".join(_table(list(hosts)))) + "\n")
    click.echo(f"Wrote {out}. Open it at https://ui.perfetto.dev.")


def _table(hosts: Sequence[HostTime]) -> Iterator[str]:
    first = hosts[0]
    what = "The start from step" if first.start else "Step"
    yield f"{what} {first.step}, generation {first.generation}: a mean rank's seconds"
    names = [*dict.fromkeys(n for host in hosts for n in host.seconds if n != "step"), "step"]
    rows = [["host", "all", *names[:-1], "other", "sent MB", "received MB"]]
    for host in hosts:
        seconds = [sum(host.seconds.values()), *(host.seconds.get(name, 0) for name in names)]
        traffic = (f"{nbytes / 1e6:.1f}" for nbytes in (host.sent, host.received))
        rows.append([str(host.host), *(f"{each:.3f}" for each in seconds), *traffic])
    if first.stage is not None:
        for row, cell in zip(rows, ["stage", *(str(host.stage) for host in hosts)], strict=True):
            row.insert(1, cell)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        yield "  ".join(cell.rjust(width) for cell, width in zip(row, widths, strict=True))
