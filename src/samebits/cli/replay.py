"""samebits replay"""

import json
from pathlib import Path
from typing import Any

import click

from samebits.audit.inputs import from_script
from samebits.audit.replay import replay
from samebits.cli import options
from samebits.data.bucket import SCHEME
from samebits.errors import Diverged
from samebits.state.record import StepRecord
from samebits.text import count, printable

_FILE = click.Path(dir_okay=False, path_type=Path)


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
@click.option(
    "--data", multiple=True, metavar="PATH", help="Where the data files are now; a glob will do."
)
@click.option("--config", type=_FILE, help="Take the data from a config, and check its spec.")
@click.option(
    "--script", type=_FILE, help="Run this Python file, and use the `job` or `data` it sets."
)
@options.overrides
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
    if script and (config or data or not all(key.startswith("layout.") for key in overrides)):
        raise click.UsageError(
            "--script brings the job, so leave out --config and --data, and --set only layout.*."
        )
    if data:
        paths = [path if path.startswith(SCHEME) else str(Path(path).absolute()) for path in data]
        files = json.dumps(paths, ensure_ascii=False)
        overrides = (*overrides, f"data.files={files}")
    brought = from_script(script) if script else {"job": config}
    result = replay(run, overrides=overrides, on_step=_show, **brought, **rest)
    if found := result.difference:
        where = "" if found.step is None else f" at step {found.step}"
        raise Diverged(printable(f"The {found.kind} differs{where}. {found.detail}"))
    done = count(result.equal, "step")
    click.echo(f"ok: steps {result.first} to {result.last} are equal ({done} recomputed)")


def _show(record: StepRecord) -> None:
    click.echo(f"step {record.step}  {record.digest[:16]}  equal")
