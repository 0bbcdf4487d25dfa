"""samebits inspect"""

from typing import Any

import click
import msgspec

from samebits.audit.dissection import BadValue, Statistics
from samebits.audit.inspect import Inspection, Layer, ScoredRow, inspect
from samebits.cli import model_options, options, replay_options
from samebits.cli.bar import progress
from samebits.cli.replay import event_line
from samebits.cli.rows import origin, table, worst_first
from samebits.cluster.events import Notice, Started
from samebits.results.record import StepRecord
from samebits.text import count, printable

_FACTS = (
    "step",
    "loss",
    "grad_norm",
    "tokens",
    "logged",
    "non_finite",
    "rows",
    "layers",
    "parameters",
)


@click.command()
@click.argument("run")
@click.option("--step", type=options.COUNT, help="[default: the one at which the run stopped]")
@click.option("--rows", default=16, show_default=True, type=options.COUNT, help="Rows to list.")
@click.option("--full", is_flag=True, help="Show all of each row's text, and the parameters.")
@model_options.tokenizer
@replay_options.computers
@replay_options.inputs
@options.as_json
def command(run: str, rows: int, full: bool, as_json: bool, **rest: Any) -> None:
    """Compute a step of RUN again, and show its rows, activations and gradients."""
    with progress("Inspecting") as on_progress:
        seen = inspect(run, on_step=_redone, on_event=_tell, on_progress=on_progress, **rest)
    if as_json:
        click.echo(msgspec.json.encode({name: getattr(seen, name) for name in _FACTS}))
        return
    lines = [_heading(seen), "", *_table("layer's output", seen.layers)]
    if full:
        lines += ["", *_table("parameter", seen.parameters)]
    lines += ["", *_rows(seen.rows, rows, full)]
    if seen.non_finite:
        lines += ["", _first_bad(seen.non_finite, seen.rows)]
    click.echo(printable("\n".join(lines)))


def _tell(event: Started | Notice) -> None:
    click.echo(event_line(event), err=True)


def _redone(record: StepRecord) -> None:
    click.echo(f"step {record.step} redone, and equal to the log", err=True)


def _heading(seen: Inspection) -> str:
    loss = _number(seen.loss, ".4f") if seen.tokens else "none"
    return (
        f"step {seen.step}  loss {loss}  grad norm {_number(seen.grad_norm, '.4g')}  "
        f"({count(seen.tokens, 'target')} in {count(len(seen.rows), 'row')}; "
        f"{'as in the log' if seen.logged else 'not in the log'})"
    )


def _number(value: float | None, form: str) -> str:
    return "not finite" if value is None else format(value, form)


def _table(title: str, layers: list[Layer]) -> list[str]:
    width = max(map(len, [title, *(layer.name for layer in layers)]))
    columns = "mean", "rms", "largest", "grad rms", "grad largest"
    lines = [f"{title:{width}}" + "".join(f"{name:>13}" for name in columns)]
    for layer in layers:
        x, dx = layer.values, layer.gradient or Statistics()
        numbers = [(x, x.mean), (x, x.rms), (x, x.largest), (dx, dx.rms), (dx, dx.largest)]
        cells = "".join(f"{f'{n:.3g}' if of.count else '-':>13}" for of, n in numbers)
        bad = [
            count(n, noun)
            for n, noun in ((x.non_finite, "value"), (dx.non_finite, "gradient"))
            if n
        ]
        lines.append(f"{layer.name:{width}}{cells}" + f"  not finite: {', '.join(bad)}" * bool(bad))
    return lines


def _rows(found: list[ScoredRow], most: int, full: bool) -> list[str]:
    shown = worst_first(found)[:most]
    more = ["  targets  grad norm", *(f"  {x.targets:7}  {x.grad_norm:9.3g}" for x in shown)]
    heading = f"{len(shown):,} of {count(len(found), 'row')}, highest loss first:"
    return [heading, *table(shown, full, more)]


def _first_bad(bad: BadValue, rows: list[ScoredRow]) -> str:
    if bad.kind == "sum":
        return f"Every row's values are finite, but a sum over the batch overflows: {bad.name}."
    what = f"the gradient of {bad.name}" if bad.kind == "gradient" else f"the {bad.kind} {bad.name}"
    index = f", at {list(bad.index)}" if bad.index else ""
    row = "" if bad.row is None else f", for place {bad.row} ({origin(rows[bad.row])})"
    return f"The first value that is not finite is {bad.value}, in {what}{index}{row}."
