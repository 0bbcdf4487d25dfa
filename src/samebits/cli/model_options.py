"""Options of the commands that run or export a trained model."""

import click

from samebits.cli.options import COUNT

step = click.option(
    "--step", type=click.IntRange(min=0), help="A run's checkpoint. [default: the last]"
)
tokenizer = click.option(
    "--tokenizer", help="A Hugging Face name or folder, or bytes. [default: the model's]"
)
precision = click.option(
    "--precision", type=click.Choice(["fp32", "bf16", "int8"]), help="[default: the run's, or fp32]"
)
ranks = click.option("--ranks", type=COUNT, help="Processes in all. [default: chosen for speed]")
as_json = click.option("--json", "as_json", is_flag=True, help="Print JSON, one object a line.")
