"""samebits config"""

import click
import msgspec
import tomlkit

from samebits.audit.config_in_force import config_of
from samebits.cli import options


@click.command()
@click.argument("run")
@click.option("--step", type=options.COUNT, help="The step. [default: the next to be computed]")
@options.as_json
def command(run: str, step: int | None, as_json: bool) -> None:
    """Print RUN's config, with the amendments that are in force and each file by name."""
    tables = config_of(run, step)
    if as_json:
        click.echo(msgspec.json.encode(tables))
        return
    if "data" not in tables:
        click.echo("# The run's model and data came from a script.\n")
    click.echo(tomlkit.dumps(tables), nl=False)
