"""samebits vouch"""

import click

from samebits.history.vouch import vouch
from samebits.trust.faults import spans_in_words


@click.command()
@click.argument("run")
@click.option("--reason", required=True, help="How you know, for the record.")
def command(run: str, reason: str) -> None:
    """State that RUN kept no wrong step when release 0.4.0 or earlier went on after a failure."""
    click.echo(f"Vouched for {spans_in_words(vouch(run, reason))}.")
