"""samebits replay"""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from samebits.audit.inputs import from_script
from samebits.audit.replay import replay
from samebits.cli import options
from samebits.data.bucket import SCHEME
from samebits.state.record import StepRecord
from samebits.text import count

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


def brought(
    data: tuple[str, ...], config: Path | None, script: Path | None, overrides: tuple[str, ...]
) -> dict[str, Any]:
    """Those options as arguments of `replay`."""
    if script and (config or data or not all(key.startswith("layout.") for key in overrides)):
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
@click.option("--ranks", type=options.COUNT, help="Processes to use. [default: one a core]")
@options.tp
@options.threads
@options.plain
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
    **rest: Any,
) -> None:
    """Compute steps of RUN again, and compare each digest with its log."""
    result = replay(run, on_step=_show, **brought(data, config, script, overrides), **rest)
    if result.difference:
        raise result.difference.error()
    done = count(result.equal, "step")
    click.echo(f"ok: steps {result.first} to {result.last} are equal ({done} recomputed)")


def _show(record: StepRecord) -> None:
    click.echo(f"step {record.step}  {record.digest[:16]}  equal")
