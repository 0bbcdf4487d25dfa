"""samebits generate"""

import re
import sys
from typing import Any

import click
import msgspec

from samebits.cli import model_options, options
from samebits.errors import Refused
from samebits.inference import generate

_CONTROLS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


@click.command()
@click.argument("model")
@click.argument("prompts", nargs=-1)
@click.option("--prompt", "more", multiple=True, help="A prompt, as an option.")
@click.option(
    "--max-tokens",
    type=options.COUNT,
    help="[default: 100, or as many as the model has positions for]",
)
@click.option("--stop", multiple=True, help="Text that ends a completion. May be repeated.")
@click.option("--temperature", default=0.0, show_default=True, help="0 takes the likeliest token.")
@click.option("--top-k", default=0, help="Sample from this many tokens. [default: all]")
@click.option("--top-p", default=1.0, help="Sample from this much probability. [default: 1]")
@click.option("--seed", default=0, show_default=True)
@click.option("--ids", is_flag=True, help='Prompts and output are token numbers, as in "5 17 2".')
@model_options.step
@model_options.tokenizer
@model_options.precision
@model_options.ranks
@options.tp
@options.threads
@model_options.as_json
def command(
    model: str,
    prompts: tuple[str, ...],
    more: tuple[str, ...],
    stop: tuple[str, ...],
    ids: bool,
    as_json: bool,
    **keys: Any,
) -> None:
    """Continue each of PROMPTS.

    MODEL is a run, or a Hugging Face name or folder.
    """
    prompts += more
    streams = len(prompts) == 1 and not (ids or as_json)
    shown: list[str] = []

    def show(number: int, token: int, text: str) -> None:
        _echo(text if shown else prompts[0] + text, nl=False)
        shown.append(text)

    inputs = [_numbers(prompt) if ids else prompt for prompt in prompts]
    completions = generate(
        model, inputs, stop=stop or None, on_token=show if streams else None, **keys
    )
    for number, (prompt, done) in enumerate(zip(prompts, completions, strict=True)):
        if as_json:
            line = {"prompt": prompt, "text": done.text, "tokens": done.tokens}
            click.echo(msgspec.json.encode(line | {"stopped": done.stopped}))
        elif ids:
            click.echo(" ".join(map(str, done.tokens)))
        elif shown:
            _echo((done.text or "")[sum(map(len, shown)) :])
        else:
            _echo("\n" * bool(number) + prompt + (done.text or ""))


def _numbers(prompt: str) -> list[int]:
    try:
        return [int(word) for word in prompt.replace(",", " ").split()]
    except ValueError:
        raise Refused(f'With --ids, a prompt is numbers like "5 17 2", not {prompt!r}.') from None


def _echo(text: str, nl: bool = True) -> None:
    """A model may write anything, and a terminal would obey its control characters."""
    click.echo(_CONTROLS.sub("\ufffd", text) if sys.stdout.isatty() else text, nl=nl, color=True)
