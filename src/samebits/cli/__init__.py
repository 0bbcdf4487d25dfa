"""The command line. Each command is a module here, imported only when it is used."""

import importlib
import os
import sys
from typing import Any

import click

from samebits import __version__
from samebits.errors import Refused, SamebitsError

COMMANDS = (
    *("init", "prepare", "plan", "train", "join", "reference"),
    *("status", "log", "rewind", "fork"),
    *("eval", "generate", "export"),
    *("verify", "replay", "diff", "report"),
)


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        # Nothing here calls BLAS. Its thread pool would only slow NumPy's import and every fork.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        command: click.Command = importlib.import_module(f"{__name__}.{cmd_name}").command
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except SamebitsError as error:
            click.echo(f"samebits: {error}", err=True)
            sys.exit(error.exit_code)
        except OSError as error:  # Even asking whether a path exists can fail.
            if error.filename is None:
                raise
            click.echo(f"samebits: Can't use {error.filename}: {error.strerror}.", err=True)
            sys.exit(Refused.exit_code)


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(__version__)
def main() -> None:
    """Train one neural network on many CPU processes, with the same bits as one process."""
