"""samebits generate"""

import io
import re
import sys
from typing import Any

import click
import msgspec

from samebits.cli import model_options, options
from samebits.cli.bar import reading
from samebits.errors import Refused
from samebits.inference.generation import Completion, generate
from samebits.inference.loaded import LoadedModel, load
from samebits.inference.prompts import Prompt

_Chat = list[dict[str, str]]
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
@click.option(
    "--chat", is_flag=True, help="Answer as the assistant. With no PROMPTS, talk on standard input."
)
@click.option("--system", help="The chat's system message. It implies --chat.")
@click.option("--output", type=options.COUNT, help="Which logits to use, if the model has several.")
@options.address
@model_options.to_run
def command(
    model: str,
    prompts: tuple[str, ...],
    more: tuple[str, ...],
    stop: tuple[str, ...],
    ids: bool,
    chat: bool,
    system: str | None,
    as_json: bool,
    **keys: Any,
) -> None:
    """Continue each of PROMPTS.

    MODEL is a run, or a Hugging Face name or folder.
    """
    prompts += more
    keys["stop"] = stop or None
    keys["on_read"] = reading()
    before = None if system is None and not chat else _messages("system", system)
    if before is not None and ids:
        raise click.UsageError("A chat is text, so leave out --ids.")
    if before is not None and not prompts:
        _talk(model, before, as_json, keys)
    else:
        _complete(model, prompts, before, ids, as_json, keys)


def _talk(model: str, history: _Chat, as_json: bool, keys: dict[str, Any]) -> None:
    """Each line is the user's next turn, until the input ends."""
    loading = {
        name: keys.pop(name) for name in ("step", "tokenizer", "precision", "threads", "on_read")
    }
    if keys["ranks"] or keys["tp"] or keys["scratch"]:
        raise click.UsageError("A conversation runs in one process. Use --threads.")
    with load(model, **loading) as loaded:
        loaded.tokenizer.chat_template()
        if isinstance(sys.stdin, io.TextIOWrapper) and not sys.stdin.isatty():  # as any text file
            sys.stdin.reconfigure(encoding="utf-8", errors="surrogateescape", newline=None)
        while True:
            if sys.stdin.isatty():
                click.echo("> ", nl=False, err=True)
            if not (line := sys.stdin.readline()):
                return
            if said := line.removeprefix("\ufeff").strip():
                (done,) = _complete(loaded, (said,), history, False, as_json, keys)
                history += _messages("user", said) + _messages("assistant", done.text)


def _messages(role: str, content: str | None) -> _Chat:
    return [] if content is None else [{"role": role, "content": content}]


def _complete(
    model: str | LoadedModel,
    prompts: tuple[str, ...],
    before: _Chat | None,
    ids: bool,
    as_json: bool,
    keys: dict[str, Any],
) -> list[Completion]:
    """Prints each completion. With the messages `before` them, the prompts are a user's turns."""
    streams = len(prompts) == 1 and not (ids or as_json)
    echoed = prompts if before is None else ("",) * len(prompts)
    shown: list[str] = []

    def show(number: int, token: int, text: str) -> None:
        _echo(text if shown else echoed[0] + text, nl=False)
        shown.append(text)

    inputs: list[Prompt] = list(prompts)
    if ids:
        inputs = [_numbers(prompt) for prompt in prompts]
    elif before is not None:
        inputs = [before + _messages("user", prompt) for prompt in prompts]
    completions = generate(model, inputs, on_token=show if streams else None, **keys)
    for number, (prompt, done) in enumerate(zip(prompts, completions, strict=True)):
        if as_json:
            line = {"prompt": prompt, "text": done.text, "tokens": done.tokens}
            click.echo(msgspec.json.encode(line | {"stopped": done.stopped}))
        elif ids:
            click.echo(" ".join(map(str, done.tokens)))
        elif shown:
            _echo((done.text or "")[sum(map(len, shown)) :])
        else:
            _echo("\n" * bool(number) + echoed[number] + (done.text or ""))
    return completions


def _numbers(prompt: str) -> list[int]:
    try:
        return [int(word) for word in prompt.replace(",", " ").split()]
    except ValueError:
        raise Refused(f'With --ids, a prompt is numbers like "5 17 2", not {prompt!r}.') from None


def _echo(text: str, nl: bool = True) -> None:
    """Prints a model's text, without the control characters that a terminal would obey."""
    click.echo(_CONTROLS.sub("\ufffd", text) if sys.stdout.isatty() else text, nl=nl, color=True)
