import shlex
from pathlib import Path

import click

from samebits.api.template import init


@click.command("init")
@click.argument("path", type=click.Path(dir_okay=False, path_type=Path), default="samebits.toml")
@click.option("--fleet", is_flag=True, help="Write the recipe for a fleet of spot hosts.")
def command(path: Path, fleet: bool) -> None:
    """Write a commented config. Without --fleet, it trains as it is."""
    init(path, fleet=fleet)
    name = shlex.quote(str(path))
    if fleet:
        click.echo(
            f"Wrote {path}. Put in your model and data, then: samebits plan {name} --hosts N"
        )
    else:
        click.echo(f"Wrote {path}. Train it with: samebits train {name} --run RUN_DIR")
