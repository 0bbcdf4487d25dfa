"""samebits rows"""

import math
from collections.abc import Sequence
from typing import Any, TypeVar

import click
import msgspec

from samebits.audit.rows import Row, rows
from samebits.cli import model_options, options, replay_options
from samebits.text import printable

Listed = TypeVar("Listed", bound=Row)
_EXCERPT = 72  # characters


@click.command()
@click.argument("run")
@click.option("--step", type=options.COUNT, help="[default: the last committed one]")
@click.option("--full", is_flag=True, help="Show all of each row's text.")
@model_options.tokenizer
@replay_options.inputs
@click.option("--json", "as_json", is_flag=True, help="One JSON object a row.")
def command(run: str, full: bool, as_json: bool, **rest: Any) -> None:
    """List the rows of a step of RUN, the worst first, without computing anything."""
    found = rows(run, **rest)
    if as_json:
        click.echo(b"\n".join(map(msgspec.json.encode, found)))
    else:
        click.echo(printable("\n".join(table(worst_first(found), full))))


def worst_first(found: Sequence[Listed]) -> list[Listed]:
    def badness(row: Row) -> float:
        if row.loss is None:
            return -math.inf
        return row.loss if math.isfinite(row.loss) else math.inf

    return sorted(found, key=badness, reverse=True)


def table(found: Sequence[Row], full: bool, more: Sequence[str] = ()) -> list[str]:
    """`more` has further columns: their headings, and then their text for each row."""
    heading, *cells = more or [""] * (1 + len(found))
    places = [origin(row) + (f" ({row.file} at {row.offset})" if row.file else "") for row in found]
    width = max(map(len, places))
    lines = [f"place  {'from':{width}}       loss{heading}"]
    for row, place, cell in zip(found, places, cells, strict=True):
        text = repr(row.text) if row.text is not None else " ".join(map(str, row.tokens or ()))
        text = text if full or len(text) <= _EXCERPT else f"{text[:_EXCERPT]}..."
        loss = "-" if row.loss is None else f"{row.loss:.4g}"
        lines.append(f"{row.place:5}  {place:{width}}  {loss:>9}{cell}  {text}".rstrip())
    return lines


def origin(row: Row) -> str:
    return f"{row.source or 'data'} row {row.number}"
