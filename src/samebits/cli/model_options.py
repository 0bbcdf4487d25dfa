"""Options of the commands that run or export a trained model."""

from collections.abc import Callable
from typing import get_args

import click

from samebits.cli.options import COUNT, threads, tp
from samebits.config import PrecisionName

step = click.option(
    "--step", type=click.IntRange(min=0), help="A run's checkpoint. [default: the last]"
)
tokenizer = click.option(
    "--tokenizer", help="A Hugging Face name or folder, or bytes. [default: the model's]"
)
precision = click.option(
    "--precision", type=click.Choice(get_args(PrecisionName)), help="[default: the run's, or fp32]"
)
ranks = click.option("--ranks", type=COUNT, help="Processes in all. [default: chosen for speed]")
term = click.option(
    "--term", type=COUNT, help="Which cross-entropy of the loss to use, if it has several."
)
scratch = click.option(
    "--scratch", metavar="STORE", help="A store where hosts that run this line share the work."
)
as_json = click.option("--json", "as_json", is_flag=True, help="Print JSON, one object a line.")


def to_run(command: Callable[..., None]) -> Callable[..., None]:
    """The options of every command that runs a model."""
    for option in reversed((step, tokenizer, precision, ranks, tp, threads, scratch, as_json)):
        command = option(command)
    return command
