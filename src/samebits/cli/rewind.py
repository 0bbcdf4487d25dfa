"""samebits rewind"""

import click

from samebits.history.rewind import rewind, skip_damaged
from samebits.text import printable


@click.command()
@click.argument("run")
@click.option(
    "--to", "step", type=click.IntRange(min=0), metavar="STEP", help="The last step to keep."
)
@click.option("--reason", default="", help="Why, for the record.")
@click.option("--skip-damaged", "skip", is_flag=True, help="Go on without damaged log entries.")
def command(run: str, step: int | None, reason: str, skip: bool) -> None:
    """Void RUN's later steps and checkpoints. They stay on record."""
    if step is None and not skip:
        raise click.UsageError("Give --to STEP, or --skip-damaged.")
    if skip:
        lines = [f"skipped: {printable(problem)}" for problem in skip_damaged(run)]
        click.echo("\n".join(lines) or "The log has no damaged entry to skip.")
    if step is not None:
        saved = rewind(run, step, reason)
        origin = f"the checkpoint of step {saved}" if saved else "the start"
        click.echo(f"Rewound to step {step}. Training will resume from {origin}.")
