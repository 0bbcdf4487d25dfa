"""The commented config that new users start from."""

from importlib import resources
from os import PathLike

from samebits.errors import Refused
from samebits.userfiles import disk_path


def init(path: str | PathLike[str] = "samebits.toml", *, fleet: bool = False) -> None:
    """Write a commented config to `path`, which must not exist. With `fleet`, for spot hosts."""
    name = "fleet.toml" if fleet else "template.toml"
    template = resources.files(__package__).joinpath(name).read_bytes()
    try:
        with open(disk_path(path), "xb") as file:
            file.write(template)
    except OSError as error:
        raise Refused(f"Can't write {path}: {error.strerror}. Give another path.") from None
