"""A model's folder may have come from anyone, and a link in it could reach a private file."""

import importlib.util
import re
from collections.abc import Iterable
from os.path import realpath
from pathlib import Path

from samebits.data import hub
from samebits.errors import Refused

# Where the hub's cache keeps the files that it links to: with their model, or with all models'.
_DOWNLOAD = re.compile(r".*/(models--[^/]+/blobs/[^/]+|blobs/[0-9a-f]{2}/[0-9a-f]{64})")


class LinkOutside(Refused):
    """A file of a model's folder is a link that leaves the folder."""


def require_inside(folder: Path, paths: Iterable[Path]) -> None:
    """Refuses any of `paths` that leads out of `folder`, unless to a download of the hub's."""
    home = Path(realpath(folder))
    if _is_in_our_cache(home):
        return
    for path in paths:
        target = Path(realpath(path))
        if not target.is_relative_to(home) and not _DOWNLOAD.fullmatch(str(target)):
            raise LinkOutside(
                f"{path} is a link to {target}, outside its folder. If that file belongs to the "
                "model, put a copy of it in the place of the link."
            )


def _is_in_our_cache(folder: Path) -> bool:
    """The hub's client made all the links there, however it lays its files out."""
    if folder.parent.name != "snapshots" or not importlib.util.find_spec("huggingface_hub"):
        return False
    cache = hub.extra("huggingface_hub.constants").HF_HUB_CACHE
    return folder.parents[1] == Path(realpath(Path(cache, folder.parents[1].name)))
