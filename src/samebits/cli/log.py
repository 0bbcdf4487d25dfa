"""samebits log"""

import sys
import time
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from samebits.api.tracking import TensorBoard
from samebits.audit import step_history as history
from samebits.cli import options
from samebits.errors import Refused
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.entries import Amended, Rewound
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled
from samebits.text import first_few, moment, printable

Item = StepRecord | Rewound | Amended
_HEADING = (
    f"{'step':>8} {'loss':>10} {'grad norm':>10} {'tokens':>9} {'seconds':>9}  {'time':23}  digest"
)


@click.command()
@click.argument("run")
@click.option("--last", type=options.COUNT, metavar="N", help="List only the last N steps.")
@click.option("--from", "first", type=options.COUNT, metavar="STEP", help="Begin at this step.")
@click.option("--follow", is_flag=True, help="Go on listing new steps, until the run finishes.")
@click.option("--parents", is_flag=True, help="Include the steps from before a fork.")
@click.option("--json", "as_json", is_flag=True, help="One JSON object a line, with whole digests.")
@click.option("--entries", is_flag=True, help="The log's own entries as JSON, voided ones too.")
@options.tensorboard
def command(
    run: str,
    last: int | None,
    first: int | None,
    follow: bool,
    parents: bool,
    as_json: bool,
    entries: bool,
    tensorboard: Path | None,
) -> None:
    """List each committed step of RUN once, in order."""
    if entries and (last or first or follow or parents or tensorboard):
        raise click.UsageError("--entries lists the whole log, so leave out the other options.")
    log = open_settled(open_store(run))
    if entries:
        _write(map(_json, log.history()))
        return
    steps = history.steps_of(log, first, last, parents, timed=True)
    with ExitStack() as stack:
        board = stack.enter_context(TensorBoard(tensorboard, warn=_refuse)) if tensorboard else None
        if board:
            board.fill(run, steps)
        if as_json:
            _write(map(_json, steps))
        else:
            _write([_HEADING, *map(_line, _with_amendments(steps, log))])
        for item in history.follow(log) if follow else ():
            if not isinstance(item, StepRecord):
                click.echo(_line(item), err=as_json)
            elif item.step >= (first or 1):
                item = replace(item, time=round(time.time(), 3))  # within a poll of its entry's
                _write([_json(item) if as_json else _line(item)])
            if board and isinstance(item, StepRecord):
                board(item)
            elif board and isinstance(item, Rewound):
                board.fill(run)


def _refuse(problem: str) -> None:
    raise Refused(problem)


def _with_amendments(steps: list[StepRecord], log: RunLog) -> Iterable[Item]:
    """Each comes before the first step that it changed."""

    def place(item: StepRecord | Amended) -> int:
        if isinstance(item, StepRecord):
            return item.step
        return log.state.step if item.after is None else item.after

    before = steps[0].step - 1 if steps else log.state.step
    amendments = [each for each in log.state.amendments if place(each) >= before]
    items: list[StepRecord | Amended] = [*steps, *amendments]
    return sorted(items, key=place)


def _write(lines: Iterable[str]) -> None:
    sys.stdout.writelines(f"{line}\n" for line in lines)
    sys.stdout.flush()  # Here, where click turns a closed pipe into a quiet exit.


def _json(item: object) -> str:
    return msgspec.json.encode(item).decode()


def _line(item: Item) -> str:
    if isinstance(item, Amended):
        return printable(item.describe())
    if isinstance(item, Rewound):
        return printable(item.reason) if item.found else f"The steps after {item.step} are void."
    loss, norm = ("-" if x is None else f"{x:.4f}" for x in (item.loss, item.grad_norm))
    note = "" if item.eval_loss is None else f"  held-out loss {item.eval_loss:.4f}"
    for name, value in item.metrics.items():
        if name.startswith(("train/", "eval/")):
            shown = "-" if value is None else f"{value:.4f}"
            note += f"  {printable(name.removeprefix('train/'))} {shown}"
    if item.saturated:
        note += f"  saturated: {printable(first_few(item.saturated, 3))}"
    when = moment(item.time) if item.time else "-"
    return (
        f"{item.step:8} {loss:>10} {norm:>10} {item.tokens:9} {item.seconds:9.3f}  "
        f"{when:23}  {printable(item.digest[:16])}{'  skipped' * item.skipped}{note}"
    )
