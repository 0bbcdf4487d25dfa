"""Options of the commands that read a run's inputs again."""

import json
import sys
from collections.abc import Callable
from contextlib import redirect_stdout
from functools import wraps
from pathlib import Path
from typing import Any

import click

from samebits.audit.inputs import from_script
from samebits.cli import options
from samebits.data.bucket import SCHEME

Command = Callable[..., None]
_NOT_THE_JOB = ("layout.", "cluster.", "checkpoint.")


def inputs(command: Command) -> Command:
    """Where a run's inputs are. `command` gets `overrides`, and a `job` or `data`, for `replay`."""

    @click.option(
        "--data",
        multiple=True,
        metavar="PATH",
        help="Where the data files are now; a glob will do.",
    )
    @options.once(
        "--config", type=options.FILE, help="Take the data from a config, and check its spec."
    )
    @options.once(
        "--script",
        type=options.DISK_FILE,
        help="Run this Python file, and use the `job` or `data` it sets.",
    )
    @options.overrides
    @wraps(command)
    def with_inputs(
        data: tuple[str, ...], config: Path | None, script: Path | None, **rest: Any
    ) -> None:
        sets_the_job = not all(key.startswith(_NOT_THE_JOB) for key in rest["overrides"])
        if script and (config or data or sets_the_job):
            raise click.UsageError(
                "--script brings the job, so leave out --config and --data, "
                "and --set only layout.*."
            )
        if data and any(key.startswith("data.files=") for key in rest["overrides"]):
            raise click.UsageError("Give only one of --data and --set data.files.")
        if data:
            paths = [
                path if path.startswith(SCHEME) else str(Path(path).absolute()) for path in data
            ]
            rest["overrides"] += (f"data.files={json.dumps(paths, ensure_ascii=False)}",)
        with redirect_stdout(
            sys.stderr if rest.get("as_json") else sys.stdout
        ):  # A script may print.
            brought = from_script(script) if script else {"job": config}
        command(**brought, **rest)

    return with_inputs


def computers(command: Command) -> Command:
    """The options that spread the work over ranks and hosts."""
    ranks = click.option(
        "--ranks", type=options.COUNT, help="Processes to use. [default: one a core]"
    )
    scratch = click.option(
        "--scratch", metavar="STORE", help="Your own store, where hosts that run this line meet."
    )
    min_hosts = click.option(
        "--min-hosts", type=options.COUNT, help="Compute only while this many hosts are up."
    )
    command = options.hosts(scratch(min_hosts(options.address(command))))
    return ranks(options.tp(options.threads(command)))
