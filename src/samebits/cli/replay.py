"""samebits replay"""

import sys
from contextlib import redirect_stdout
from functools import partial
from typing import Any

import click
import msgspec

from samebits.audit.computers import undecided
from samebits.audit.receipts import in_words
from samebits.audit.replay import replay
from samebits.cli import options, replay_options
from samebits.cluster.events import Notice, Started
from samebits.results.record import StepRecord
from samebits.text import count, first_few, printable


@click.command()
@click.argument("run")
@click.option(
    "--from", "first", type=options.COUNT, metavar="STEP", help="[default: the run's first]"
)
@click.option("--to", "last", type=options.COUNT, metavar="STEP", help="[default: its last]")
@click.option(
    "--sample", type=options.COUNT, metavar="N", help="Check only N stretches between checkpoints."
)
@click.option("--seed", metavar="TEXT", help="What draws the sample. Choose it yourself.")
@replay_options.computers
@options.plain
@click.option("--json", "as_json", is_flag=True, help="Print a receipt, which `report` can show.")
@click.option("--sign", type=options.DISK_FILE, help="Sign that receipt with this SSH key.")
@replay_options.inputs
@options.parents
def command(run: str, as_json: bool, **rest: Any) -> None:
    """Compute steps of RUN again, and compare each digest with its log."""
    if rest["sign"] and not as_json:
        raise click.UsageError("--sign signs the receipt that --json prints, so give both.")
    say = partial(click.echo, err=as_json)

    def on_step(record: StepRecord) -> None:
        say(f"step {record.step}  {record.digest[:16]}  equal")

    def on_event(event: Started | Notice) -> None:
        say(event_line(event))

    with redirect_stdout(sys.stderr if as_json else sys.stdout):  # A dataset may print.
        result = replay(run, on_step=on_step, on_event=on_event, **rest)
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(result)))
    if result.difference:
        raise result.difference.error()
    if result.undecided:
        raise undecided(result.undecided[0])
    steps, done = f"{result.first} to {result.last}", f"{count(result.equal, 'step')} recomputed"
    if result.stretches:
        steps = in_words(result.steps)
        done += f", in {result.sample} of {count(result.stretches, 'stretch', 'stretches')}"
    if skips := [str(step) for step in result.followed_skips]:
        say(
            f"Skipped as the log says: {first_few(skips, 10)}. Attention has an input there that "
            "isn't finite. Before release 0.3.0, some processors let even a hidden one through."
        )
    if result.not_compared:
        line = f"These metrics of the log were not compared: {first_few(result.not_compared, 10)}."
        if "eval/*" in result.not_compared:
            line += " If the held-out data has moved, bring it with --config or --script."
        say(printable(line))
    say(f"ok: steps {steps} are equal ({done})")


def event_line(event: Started | Notice) -> str:
    if isinstance(event, Notice):
        return printable(event.text)
    steps = f"steps {event.step + 1} to {event.until}"
    return printable(f"Computing {steps} ({event.cause}): {event.layout}")
