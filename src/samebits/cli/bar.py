"""Progress of a command that isn't training: a bar on a terminal, and plain lines otherwise."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import click

from samebits.cli.output import discard_unwritten

_LINE_SECONDS = 5.0


def _lines(label: str, due: float | None) -> Callable[[int, int], None]:
    """A function like that of `progress`, which prints a line every few seconds."""

    def line(done: int, total: int) -> None:
        nonlocal due
        due = due or time.monotonic() + _LINE_SECONDS
        if time.monotonic() >= due:
            due = time.monotonic() + _LINE_SECONDS
            try:
                click.echo(f"{label}: {done / max(total, 1):.0%}", err=True)
            except OSError:  # Nobody reads it, which is no reason to give up the work.
                discard_unwritten()

    return line


def reading() -> Callable[[int, int], None]:
    """An `on_read`, which prints only once the reading itself has taken a while."""
    return _lines("Reading the weights", None)


@contextmanager
def progress(label: str) -> Iterator[Callable[[int, int], None]]:
    """Gives a function to call with the work done so far and its total. It writes to stderr."""
    if not sys.stderr.isatty():
        yield _lines(label, time.monotonic() + _LINE_SECONDS)
        return
    from rich.console import Console
    from rich.progress import Progress

    # Without a refresh thread, ranks can still be forked from this process.
    with Progress(console=Console(stderr=True), auto_refresh=False, transient=True) as bar:
        task = bar.add_task(label, total=None)
        yield lambda done, total: bar.update(task, completed=done, total=total, refresh=True)
