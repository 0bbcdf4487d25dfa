"""A model's folder may have come from anyone, and a link in it could reach a private file."""

from collections.abc import Iterable
from os.path import realpath
from pathlib import Path

from samebits.errors import Refused

_DOWNLOADS = "models--*/blobs/*"  # where the hub's cache keeps the files that it links to


class LinkOutside(Refused):
    """A file of a model's folder is a link that leaves the folder."""


def require_inside(folder: Path, paths: Iterable[Path]) -> None:
    """Refuses any of `paths` that leads out of `folder`, unless to a download of the hub's."""
    home = Path(realpath(folder))
    for path in paths:
        target = Path(realpath(path))
        if not target.is_relative_to(home) and not target.match(_DOWNLOADS):
            raise LinkOutside(
                f"{path} is a link to {target}, outside its folder. If that file belongs to the "
                "model, put a copy of it in the place of the link."
            )
