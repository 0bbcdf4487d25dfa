"""The command line. Each command is a module here, imported only when it is used."""

import errno
import gc
import importlib
import os
import sys
import warnings
from typing import Any, NoReturn

import click

from samebits import __version__
from samebits.cli.output import Output, discard_unwritten, replace_closed_streams
from samebits.errors import Refused, SamebitsError
from samebits.system.limits import out_of_files
from samebits.system.signals import fatal_by_default
from samebits.userfiles import outage

COMMANDS = (
    *("init", "prepare", "kernels", "plan", "train", "join", "reference"),
    *("status", "config", "log", "rows", "trace"),
    *("amend", "rewind", "readmit", "vouch", "prune", "fork"),
    *("backup", "restore", "recover"),
    *("eval", "score", "generate", "export"),
    *("verify", "replay", "inspect", "diff", "report"),
)


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        # Nothing here calls BLAS. Its thread pool would only slow NumPy's import and every fork.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        name = f"{__name__}.{cmd_name}"
        if name not in sys.modules:
            _import_for_good(name)
        command: click.Command = sys.modules[name].command
        return command

    def main(self, *arguments: Any, **options: Any) -> Any:
        with fatal_by_default():
            try:
                replace_closed_streams()
                warnings.formatwarning = lambda message, *_, **__: f"samebits: {message}\n"
                return super().main(*arguments, **options)
            except SamebitsError as error:
                _fail(error)
            except OSError as error:
                _fail(_refusal(error))


def _import_for_good(name: str) -> None:
    """Modules are no garbage. Searching them for some, now and at the exit, takes about 0.4 s."""
    gc.disable()
    try:
        importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()


def _refusal(error: OSError) -> SamebitsError:
    if refusal := out_of_files(error) or outage(error):
        return refusal
    if error.filename is not None:  # Even asking whether a path exists can fail.
        return Refused(f"Can't use {error.filename}: {error.strerror}.")
    if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO):
        return Refused(f"Can't write the output: {error.strerror}.")
    raise error


def _fail(error: SamebitsError) -> NoReturn:
    discard_unwritten()
    with Output(sys.stderr) as output:
        output.write(f"samebits: {error}\n")
    sys.exit(error.exit_code)


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(__version__)
def main() -> None:
    """Train one neural network on many CPU processes, with the same bits as one process."""
