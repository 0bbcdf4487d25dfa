"""samebits score"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import msgspec

from samebits.cli import model_options
from samebits.cli.bar import progress, reading
from samebits.cli.options import FILE
from samebits.data.bucket import File, file_at
from samebits.data.formats import find_anywhere
from samebits.data.text.documents import Passage, passages
from samebits.errors import Refused
from samebits.inference.scoring import score
from samebits.text import printable


@click.command()
@click.argument("model")
@click.argument("files", nargs=-1, required=True, type=FILE)
@click.option("--field", help="The field with the text or the messages. [default: text]")
@click.option("--prompt-field", help="A field that goes before it, and is not scored.")
@model_options.term
@model_options.to_run
def command(
    model: str,
    files: tuple[Path | str, ...],
    field: str | None,
    prompt_field: str | None,
    as_json: bool,
    **keys: Any,
) -> None:
    """Print the log-likelihood of each document in FILES, which are read as by `prepare`.

    MODEL is a run, or a Hugging Face name or folder.
    """
    paths = [path for name in files for path in _matching(name)]
    documents = [each for path in paths for each in _documents(path, field, prompt_field)]
    if not documents:
        raise Refused(f"There is no text to score in {', '.join(map(str, files))}.")
    items = [(each.prompt, each.text) if each.prompt else each.text for each in documents]
    keys["on_read"] = reading()
    with progress("Scoring") as on_progress:
        results = score(model, items, on_progress=on_progress, **keys)
    for document, result in zip(documents, results, strict=True):
        if as_json:
            click.echo(msgspec.json.encode({"where": document.where} | msgspec.to_builtins(result)))
        else:
            click.echo(f"{result.log_likelihood:.6f}\t{result.tokens}\t{printable(document.where)}")


def _matching(name: Path | str) -> list[File]:
    """A file that is named keeps that name in the results."""
    return [path] if (path := file_at(name)).exists() else find_anywhere(name)


def _documents(path: File, field: str | None, prompt_field: str | None) -> Iterator[Passage]:
    """A long text file is read in parts, which are joined again."""
    parts = []
    for passage in passages([path], field, prompt_field):
        if isinstance(passage, Refused):
            raise passage
        if passage.given:
            raise Refused(f"{passage.where} has tokens, and `score` takes text. Use samebits eval.")
        parts.append(passage.text)
        if passage.last:
            text = parts[0] if len(parts) == 1 else "".join(map(str, parts))
            yield Passage(text, passage.prompt, where=passage.where.rstrip(",") or str(path))
            parts = []
