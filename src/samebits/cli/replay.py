"""samebits replay"""

import json
import sys
from collections.abc import Callable
from contextlib import redirect_stdout
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec

from samebits.audit.inputs import from_script
from samebits.audit.receipts import in_words
from samebits.audit.replay import replay
from samebits.cli import options
from samebits.cluster.events import Notice, Started
from samebits.data.bucket import SCHEME
from samebits.results.record import StepRecord
from samebits.text import count, printable

_NOT_THE_JOB = ("layout.", "cluster.", "checkpoint.")
_FILE = click.Path(dir_okay=False, path_type=Path)


def input_options(command: Callable[..., None]) -> Callable[..., None]:
    """The options that say where a run's inputs are."""
    data = click.option(
        "--data",
        multiple=True,
        metavar="PATH",
        help="Where the data files are now; a glob will do.",
    )
    config = click.option(
        "--config", type=_FILE, help="Take the data from a config, and check its spec."
    )
    script = click.option(
        "--script", type=_FILE, help="Run this Python file, and use the `job` or `data` it sets."
    )
    return data(config(script(options.overrides(command))))


def host_options(command: Callable[..., None]) -> Callable[..., None]:
    """The options that spread the work over hosts."""
    hosts = click.option(
        "--hosts", type=options.COUNT, default=1, help="Agents to start here, on TCP."
    )
    scratch = click.option(
        "--scratch", metavar="STORE", help="Your own store, where hosts that run this line meet."
    )
    min_hosts = click.option(
        "--min-hosts", type=options.COUNT, help="Compute only while this many hosts are up."
    )
    address = click.option(
        "--address", metavar="HOST[:PORT]", help="Where other hosts can reach this one."
    )
    return hosts(scratch(min_hosts(address(command))))


def brought(
    data: tuple[str, ...], config: Path | None, script: Path | None, overrides: tuple[str, ...]
) -> dict[str, Any]:
    """Those options as arguments of `replay`."""
    if script and (config or data or not all(key.startswith(_NOT_THE_JOB) for key in overrides)):
        raise click.UsageError(
            "--script brings the job, so leave out --config and --data, and --set only layout.*."
        )
    if data:
        paths = [path if path.startswith(SCHEME) else str(Path(path).absolute()) for path in data]
        files = json.dumps(paths, ensure_ascii=False)
        overrides = (*overrides, f"data.files={files}")
    return {"overrides": overrides} | (from_script(script) if script else {"job": config})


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
@click.option("--ranks", type=options.COUNT, help="Processes to use. [default: one a core]")
@options.tp
@options.threads
@host_options
@options.plain
@click.option("--json", "as_json", is_flag=True, help="Print a receipt, which `report` can show.")
@input_options
@click.option(
    "--parent", "parents", multiple=True, metavar="STORE", help="Where a fork's parent is now."
)
def command(
    run: str,
    data: tuple[str, ...],
    config: Path | None,
    script: Path | None,
    overrides: tuple[str, ...],
    as_json: bool,
    **rest: Any,
) -> None:
    """Compute steps of RUN again, and compare each digest with its log."""
    say = partial(click.echo, err=as_json)

    def on_step(record: StepRecord) -> None:
        say(f"step {record.step}  {record.digest[:16]}  equal")

    def on_event(event: Started | Notice) -> None:
        say(event_line(event))

    with redirect_stdout(sys.stderr if as_json else sys.stdout):  # A script may print.
        inputs = brought(data, config, script, overrides)
        result = replay(run, on_step=on_step, on_event=on_event, **inputs, **rest)
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(result)))
    if result.difference:
        raise result.difference.error()
    steps, done = f"{result.first} to {result.last}", f"{count(result.equal, 'step')} recomputed"
    if result.stretches:
        steps = in_words(result.steps)
        done += f", in {result.sample} of {count(result.stretches, 'stretch', 'stretches')}"
    say(f"ok: steps {steps} are equal ({done})")


def event_line(event: Started | Notice) -> str:
    if isinstance(event, Notice):
        return printable(event.text)
    steps = f"steps {event.step + 1} to {event.until}"
    return printable(f"Computing {steps} ({event.cause}): {event.layout}")
