"""Draws the results that `benchmarks.compare --json` wrote, and prints them as a table."""

from collections.abc import Iterator
from pathlib import Path
from statistics import median

import click
import msgspec
from matplotlib import rc_context
from matplotlib.figure import Figure

from benchmarks.compare import Result, rate, spread


def label(result: Result) -> str:
    tp = f", TP {result.tp}" if result.tp else ""
    return f"{result.name} {result.precision}, {result.cores} cores{tp}"


def table(rows: list[Result]) -> Iterator[str]:
    yield "| Job | samebits, tokens/s | PyTorch | Ratio | Share of peak | GiB | First step, s |"
    yield "|---" + "|--:" * 6 + "|"
    for row in rows:
        sides = row.ours, row.peer
        cells = [
            label(row),
            *(spread([run.tokens_per_second for run in runs], ",.0f") for runs in sides),
            f"{row.ratio:.2f}x",
            " / ".join(f"{row.share_of_peak(runs):.0%}" for runs in sides),
            " / ".join(f"{median(run.memory for run in runs) / 2**30:.1f}" for runs in sides),
            " / ".join(f"{median(run.first_step for run in runs):.1f}" for runs in sides),
        ]
        yield f"| {' | '.join(cells)} |"


@click.command(help=__doc__)
@click.argument("results", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("picture", type=click.Path(dir_okay=False, path_type=Path))
def main(results: Path, picture: Path) -> None:
    rows = msgspec.json.Decoder(Result).decode_lines(results.read_bytes())
    rows = [row for row in rows if row.peer]
    click.echo("\n".join(table(rows)))
    figure = Figure((8, 1.2 + 0.3 * len(rows)), layout="constrained")
    axes = figure.subplots()
    ratios, spreads = [row.ratio for row in rows], []
    for row in rows:
        ours = [run.tokens_per_second / rate(row.peer) for run in row.ours]
        spreads.append((row.ratio - min(ours), max(ours) - row.ratio))
    errors = list(zip(*spreads, strict=True))
    bars = axes.barh(range(len(rows)), ratios, xerr=errors, color="#3b76af", ecolor="#222222")
    axes.bar_label(bars, [f"{ratio:.2f}x" for ratio in ratios], padding=4)
    axes.axvline(1, color="#d1603d")
    axes.set_yticks(range(len(rows)), map(label, rows))
    axes.set_xlabel("tokens/s over tuned PyTorch's median (the line); whiskers span our runs")
    axes.set_title(", ".join(sorted({row.processor for row in rows})), fontsize="medium")
    axes.margins(x=0.1, y=0.02)
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "samebits"}):
        figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    main()
