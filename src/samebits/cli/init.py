import shlex
from pathlib import Path

import click

from samebits.api.template import init


@click.command("init")
@click.argument("path", type=click.Path(dir_okay=False, path_type=Path), default="samebits.toml")
def command(path: Path) -> None:
    """Write a commented config that trains as it is."""
    init(path)
    click.echo(
        f"Wrote {path}. Train it with: samebits train {shlex.quote(str(path))} --run RUN_DIR"
    )
