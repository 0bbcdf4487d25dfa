"""Arguments and options that several commands share."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from samebits.userfiles import address as address_in
from samebits.userfiles import disk_path


class _PathOrAddress(click.Path):
    """An address stays text, since a `Path` would drop one of its slashes."""

    def convert(self, value: Any, *context: Any) -> Any:
        if not self.dir_okay and str(value).endswith("/"):
            self.fail(f"{value} is the name of a folder. Name a file.", *context)
        return address_in(value) or super().convert(value, *context)


class _DiskPath(click.Path):
    def convert(self, value: Any, *context: Any) -> Any:
        disk_path(value)
        return super().convert(value, *context)


COUNT = click.IntRange(min=1)
FILE = _PathOrAddress(dir_okay=False, path_type=Path)
FOLDER = _PathOrAddress(path_type=Path)
DISK_FILE = _DiskPath(dir_okay=False, path_type=Path)  # such as code or a secret


def once(name: str, **details: Any) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """An option that takes one value. Of several, click would keep only the last."""

    def only_value(context: click.Context, option: click.Parameter, values: tuple[Any, ...]) -> Any:
        if len(set(values)) > 1:
            raise click.UsageError(
                f"Give only one {name}, and run the command again for each other."
            )
        return values[0] if values else None

    return click.option(name, multiple=True, callback=only_value, **details)


config = click.argument("config", type=FILE)
optional_config = click.argument("config", type=FILE, required=False)
run = once(
    "--run", required=True, metavar="STORE", help="The run's directory, or an s3:// or az:// URL."
)
overrides = click.option(
    "--set", "overrides", multiple=True, metavar="KEY=VALUE", help="Override a config key."
)
reshuffle = click.option(
    "--reshuffle", is_flag=True, help="Accept data that repeats rows which were trained on."
)
until = click.option(
    "--until", type=COUNT, metavar="STEP", help="Stop after this step, with a checkpoint."
)
tp = click.option("--tp", type=COUNT, help="Tensor-parallel degree. [default: chosen for speed]")
threads = click.option("--threads", type=COUNT, help="Threads for each rank.")
hosts = click.option("--hosts", type=COUNT, default=1, help="Agents to start here, on TCP.")
address = click.option(
    "--address", metavar="HOST[:PORT]", help="Where other hosts can reach this one."
)
secret_file = click.option(
    "--secret-file",
    type=DISK_FILE,
    help="A file with the secret that hosts prove. [default: one kept in the store]",
)
plain = click.option(
    "--plain",
    is_flag=True,
    help="Use the plain interpreter: slower, and independent of the runtime.",
)
tensorboard = click.option(
    "--tensorboard",
    type=click.Path(file_okay=False, path_type=Path),
    help="Also write scalars for TensorBoard to this folder.",
)
as_json = click.option("--json", "as_json", is_flag=True, help="The same facts as one JSON object.")
head = once("--head", metavar="HASH", help="A head hash kept earlier, which the log must hold.")
parents = click.option(
    "--parent", "parents", multiple=True, metavar="STORE", help="Where a fork's parent is now."
)
