"""samebits prepare"""

import json
import re
from pathlib import Path
from typing import Any

import click

from samebits import text
from samebits.cli import options
from samebits.cli.bar import progress
from samebits.data.parts import pattern_of
from samebits.data.text.prepare import prepare


def _part(context: click.Context, option: click.Parameter, given: str | None) -> Any:
    if given is None:
        return None
    if not (found := re.fullmatch("([0-9]{1,9})/([0-9]{1,9})", given)):
        raise click.BadParameter(f"give it as I/N, such as 1/16, not {given!r}.")
    return int(found[1]), int(found[2])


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
@click.option("--field", help="The field or column with text, messages or tokens. [default: text]")
@click.option("--prompt-field", help="A JSON field that goes first and is left out of the loss.")
@click.option("--seq", type=options.COUNT, help="Make each document one row, padded or cut to fit.")
# Full rows spend no time on padding. It is off because a row then holds several documents, which a
# user's own model must keep apart. Use it for many short chats. See journal/padding.md.
@click.option("--pack", is_flag=True, help="Keep attention within documents, and fill rows.")
@click.option("--skip-bad", is_flag=True, help="Leave out bad lines, and count them.")
@click.option(
    "--part", metavar="I/N", callback=_part, help="Take the Ith of N shares of the files."
)
@click.option("--overwrite", is_flag=True, help="Replace the output if it exists.")
def command(inputs: tuple[str, ...], out: Path | str, **keys: Any) -> None:
    """Turn text, JSON Lines, Parquet or Arrow files into a token file."""
    with progress("Tokenizing") as on_progress:
        done = prepare(inputs, out, on_progress=on_progress, **keys)
    documents = text.count(done.documents, "document")
    click.echo(f"Wrote {done.tokens:,} tokens from {documents} to {done.path}.")
    if done.cut:
        click.echo(f"{done.cut:,} documents were longer than a row, and lost their ends.")
    if done.skipped:
        click.echo(f"Skipped {text.count(done.skipped, 'bad line')}, starting with:")
        click.echo("\n".join(f"  {problem}" for problem in done.problems))
    click.echo(f"Train on it with a vocabulary of at least {done.vocab}, and:\n\n[data]")
    table = {"kind": "tokens", "files": done.path, "mask": done.mask}
    for key in ("files", "mask") if keys["part"] else ():  # those of all the parts
        table[key] = pattern_of(str(table[key] or ""))
    table["tokenizer"] = keys["tokenizer"]
    table["tokenizer_revision"] = keys["revision"]
    for key, value in table.items():
        if value:
            click.echo(f"{key} = {json.dumps(str(value), ensure_ascii=False)}")
    if keys["pack"]:
        click.echo("documents = true")
    click.echo(f"seq = {keys['seq'] or 256}")
