"""samebits eval"""

from typing import Any, get_args

import click
import msgspec

from samebits.cli import model_options, options
from samebits.cli.bar import progress, reading
from samebits.data.table_kinds import TokenType
from samebits.inference.evaluation import Score, evaluate
from samebits.text import printable


@click.command()
@click.argument("model")
@click.argument("files", nargs=-1)
@click.option("--seq", type=options.COUNT, help="Tokens a row. [default: the run's, or 1024]")
@click.option("--rows", type=options.COUNT, help="Use only the first rows.")
@click.option("--dtype", type=click.Choice(get_args(TokenType)), help="Type of bare token files.")
@click.option("--mask", multiple=True, help="A mask file for each token file.")
@click.option("--field", help="Read the files as JSON Lines, and this field. [default: text]")
@model_options.term
@model_options.to_run
def command(
    model: str, files: tuple[str, ...], mask: tuple[str, ...], as_json: bool, **keys: Any
) -> None:
    """Measure a model's loss on token or text FILES, or on the run's held-out data.

    MODEL is a run, or a Hugging Face name or folder.
    """
    keys["on_read"] = reading()
    with progress("Evaluating") as on_progress:
        score = evaluate(model, files or None, mask=mask or None, on_progress=on_progress, **keys)
    if as_json:
        click.echo(msgspec.json.encode(score))
        return
    for each in (score, *score.sets.values()):
        click.echo(_line(each))
    if score.terms:
        click.echo("For a perplexity, name one of the loss's terms with --term N:", err=True)
    for number, text in enumerate(score.terms, 1):
        click.echo(f"  {number}: {printable(text)}", err=True)


def _line(score: Score) -> str:
    parts = [] if score.step is None else [f"step {score.step}"]
    parts.append(f"loss {score.loss:.6f}")
    if score.perplexity is not None:
        parts.append(f"perplexity {score.perplexity:.3f}")
    for name, value in score.metrics.items():
        parts.append(f"{name} {'none' if value is None else format(value, '.6g')}")
    parts.append(f"({score.tokens:,} targets in {score.rows:,} rows of {score.data})")
    return "  ".join(parts)
