"""samebits prepare"""

import json
from pathlib import Path
from typing import Any

import click

from samebits import text
from samebits.cli import options
from samebits.cli.bar import progress
from samebits.data.text.prepare import prepare


@click.command()
@click.argument("inputs", nargs=-1, required=True)
@click.option(
    "--out",
    "-o",
    required=True,
    type=options.FILE,
    help="A .npy file.",
)
@click.option(
    "--tokenizer",
    default="bytes",
    show_default=True,
    help="A Hugging Face name, a folder, a tokenizer.json, or bytes.",
)
@click.option("--revision", help="The tokenizer's commit, tag or branch on the hub.")
@click.option("--field", help="The field or column with the text or messages. [default: text]")
@click.option("--prompt-field", help="A JSON field that goes first and is left out of the loss.")
@click.option("--seq", type=options.COUNT, help="Make each document one row, padded or cut to fit.")
@click.option("--pack", is_flag=True, help="Keep attention within documents, and fill rows.")
@click.option("--skip-bad", is_flag=True, help="Leave out bad lines, and count them.")
@click.option("--overwrite", is_flag=True, help="Replace the output if it exists.")
def command(inputs: tuple[str, ...], out: Path, **keys: Any) -> None:
    """Turn text, JSON Lines, Parquet or Arrow files into a token file."""
    with progress("Tokenizing") as on_progress:
        done = prepare(inputs, out, on_progress=on_progress, **keys)
    documents = text.count(done.documents, "document")
    click.echo(f"Wrote {done.tokens:,} tokens from {documents} to {out}.")
    if done.cut:
        click.echo(f"{done.cut:,} documents were longer than a row, and lost their ends.")
    if done.skipped:
        click.echo(f"Skipped {text.count(done.skipped, 'bad line')}, starting with:")
        click.echo("\n".join(f"  {problem}" for problem in done.problems))
    click.echo(f"Train on it with a vocabulary of at least {done.vocab}, and:\n\n[data]")
    table = {"kind": "tokens", "files": out, "mask": done.mask, "tokenizer": keys["tokenizer"]}
    table["tokenizer_revision"] = keys["revision"]
    for key, value in table.items():
        if value:
            click.echo(f"{key} = {json.dumps(str(value), ensure_ascii=False)}")
    if keys["pack"]:
        click.echo("documents = true")
    click.echo(f"seq = {keys['seq'] or 256}")
