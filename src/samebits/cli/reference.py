from functools import partial
from pathlib import Path
from typing import Any

import click

from samebits.api.reference import train_reference
from samebits.cli import options
from samebits.cli.display import show


@click.command("reference")
@options.optional_config
@options.run
@options.threads
@options.until
@options.plain
@options.overrides
def command(config: Path | None, **arguments: Any) -> None:
    """Train in one process, with no sharding code."""
    show(partial(train_reference, config, **arguments))
