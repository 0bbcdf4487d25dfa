"""Runs samebits' commands in forked processes, and counts their requests to a directory store.

A fork saves the second that the imports take, which thousands of new hosts would each pay.
"""

import multiprocessing
import os
import time
from collections.abc import Callable, Mapping, Sequence
from multiprocessing.context import ForkServerProcess
from pathlib import Path

from benchmarks.long_soak import fleets_step
from samebits import cli
from samebits.store.backends.directory import Directory

REQUESTS = "create", "replace", "read", "read_into", "size", "list", "delete"


class Command(ForkServerProcess):
    """It starts at once, in a process group of its own, and has the methods of a `Popen`.

    Its processes append a byte to the file `tally` for each request.
    """

    def __init__(
        self, words: Sequence[object], output: Path, tally: Path, environment: Mapping[str, str]
    ) -> None:
        super().__init__(target=_run, args=(list(map(str, words)), output, tally, environment))
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        multiprocessing.set_forkserver_preload([__name__, "samebits.cli.join"])
        self.start()

    @property
    def returncode(self) -> int | None:
        return self.exitcode

    def poll(self) -> int | None:
        return self.exitcode

    def wait(self) -> None:
        self.join()


def timed(words: Sequence[object], folder: Path) -> tuple[float, int]:
    """The seconds and the requests that a command takes. It must succeed."""
    output, tally = folder / "output.txt", folder / "tally"
    tally.write_bytes(b"")
    began = time.monotonic()
    command = Command(words, output, tally, {})
    command.wait()
    if command.returncode:
        text = output.read_text()[-3000:]
        raise SystemExit(f"`{words[0]}` ended with {command.returncode}: {text}")
    return time.monotonic() - began, tally.stat().st_size


def _run(words: list[str], output: Path, tally: Path, environment: Mapping[str, str]) -> None:
    os.setpgrp()
    os.environ.update(environment)
    with output.open("w") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
    if os.environ.get(fleets_step.VARIABLE):
        fleets_step.turn_on()
    for name in REQUESTS:
        setattr(Directory, name, _counted(getattr(Directory, name), tally))
    cli.main(words, prog_name="samebits")


def _counted(request: Callable[..., object], tally: Path) -> Callable[..., object]:
    def counted(*arguments: object, **options: object) -> object:
        with tally.open("ab", buffering=0) as file:
            file.write(b".")
        return request(*arguments, **options)

    return counted
