from functools import partial
from pathlib import Path
from typing import Any

import click

from samebits.api.training import train
from samebits.cli import options
from samebits.cli.display import show


@click.command("train")
@options.optional_config
@options.run
@click.option("--ranks", type=options.COUNT, help="Processes in all. [default: one a core]")
@options.tp
@options.hosts
@options.secret_file
@options.threads
@options.until
@options.overrides
@options.tensorboard
def command(config: Path | None, tensorboard: Path | None, **arguments: Any) -> None:
    """Train on this machine. The same command resumes the run, and so does one without CONFIG."""
    show(partial(train, config, **arguments), tensorboard, arguments["run"])
