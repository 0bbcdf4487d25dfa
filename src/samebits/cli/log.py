"""samebits log"""

import sys

import click
import msgspec

from samebits.store import RunLog
from samebits.text import printable


@click.command()
@click.argument("run")
@click.option("--json", "as_json", is_flag=True, help="One JSON object a line, with whole digests.")
@click.option("--entries", is_flag=True, help="The log's own entries as JSON, voided ones too.")
def command(run: str, as_json: bool, entries: bool) -> None:
    """List each committed step of RUN once, in order."""
    log = RunLog.open(run)
    if as_json or entries:
        items = log.history() if entries else log.steps()
        sys.stdout.writelines(f"{msgspec.json.encode(item).decode()}\n" for item in items)
    else:
        steps = log.steps()
        print(f"{'step':>8} {'loss':>10} {'grad norm':>10} {'tokens':>9} {'seconds':>9}  digest")
        amendments = list(log.state.amendments)
        for r in steps:
            while amendments and amendments[0].after is not None and amendments[0].after < r.step:
                print(printable(amendments.pop(0).describe()))
            loss, norm = ("-" if x is None else f"{x:.4f}" for x in (r.loss, r.grad_norm))
            note = "" if r.eval_loss is None else f"  held-out loss {r.eval_loss:.4f}"
            named = (item for item in r.metrics.items() if item[0].startswith(("train/", "eval/")))
            for name, value in named:
                shown = "-" if value is None else f"{value:.4f}"
                note += f"  {printable(name.removeprefix('train/'))} {shown}"
            print(
                f"{r.step:8} {loss:>10} {norm:>10} {r.tokens:9} {r.seconds:9.3f}  "
                f"{printable(r.digest[:16])}{'  skipped' * r.skipped}{note}"
            )
        for amendment in amendments:
            print(printable(amendment.describe()))
    sys.stdout.flush()  # Here, where click turns a closed pipe into a quiet exit.
