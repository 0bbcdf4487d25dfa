"""samebits export"""

from pathlib import Path
from typing import Any

import click

from samebits.audit.inputs import from_script
from samebits.cli import model_options
from samebits.cli.bar import progress, reading
from samebits.cli.options import DISK_FILE, FOLDER
from samebits.interop.export.export import export


def _steps(context: click.Context, option: click.Parameter, text: str | None) -> list[int]:
    steps = [] if text is None else text.split(",")
    if not all(step.strip().isdecimal() for step in steps):
        raise click.BadParameter(f"give steps with commas between them, not {text!r}.")
    return list(map(int, steps))


@click.command()
@click.argument("run")
@click.argument("out_dir", type=FOLDER)
@model_options.step
@click.option(
    "--average", metavar="STEPS", callback=_steps, help="Write the mean of these, as in 80,90,100."
)
@click.option("--adapter", is_flag=True, help="Write LoRA's adapters alone, for PEFT.")
@model_options.tokenizer
@click.option(
    "--dtype", type=click.Choice(["float32", "bfloat16"]), default="float32", show_default=True
)
@click.option("--overwrite", is_flag=True, help="Replace the model in a folder that is not empty.")
@click.option(
    "--script",
    type=DISK_FILE,
    help="Run this Python file, and compare the export on the `job` or `data` it sets.",
)
@click.option(
    "--as-class",
    metavar="NAME",
    help="Skip the comparison with transformers. Name your own class, or transformers.NAME.",
)
def command(run: str, out_dir: Path | str, script: Path | None, **options: Any) -> None:
    """Write a run's weights as a folder that transformers loads.

    For the weights before step 1, pass --step 0, or a config in place of RUN.
    """
    if script:
        brought = from_script(script)
        options["data"] = brought["job"].data if "job" in brought else brought["data"]
    with progress("Exporting") as on_progress:
        done = export(run, out_dir, on_progress=on_progress, on_read=reading(), **options)
    steps = ", ".join(map(str, sorted(options["average"])))
    what = f"the mean of steps {steps}" if steps else f"step {done.step}"
    click.echo(f"Wrote {what} to {out_dir}: {', '.join(Path(x).name for x in done.files)}.")
    for note in done.notes:
        click.echo(note)
