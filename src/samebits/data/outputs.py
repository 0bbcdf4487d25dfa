"""An output on a disk or in a bucket."""

import os
from collections.abc import Callable, Iterator, Set
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, BinaryIO, Protocol

from samebits import userfiles
from samebits.data import bucket, uploads
from samebits.data.bucket import File, Remote
from samebits.errors import Refused


class Output(Protocol):
    """As `userfiles.Output`. Its files are in the same kind of place as its main one."""

    def open(self, path: Any) -> BinaryIO: ...

    def remove(self, path: Any) -> None: ...

    def remove_all(self, list_earlier: Callable[[], list[Any]]) -> None: ...


def destination(path: str | os.PathLike[str]) -> File:
    """Where to write an output that is one file, or has one main file."""
    file = bucket.file_at(path)
    if os.fspath(path).endswith("/"):
        raise Refused(f"{path} is the name of a folder. Name a file, as in {file / 'NAME'}.")
    if isinstance(file, Remote):
        uploads.require_no_folder(file)
    return file


def remains(output: File) -> Set[File]:
    """What a cut upload has left of the output with this name. Anyone may replace that."""
    return uploads.remains(output) if isinstance(output, Remote) else set()


@contextmanager
def whole_output(
    main: File, overwrite: bool = True, name: str | None = None, label: str | None = None
) -> Iterator[Output]:
    """As `userfiles.whole_output`.

    In a bucket, writers of one `name` take turns. By default it is that of `main`. A `label` is a
    file that only tells of the others, so that they are whole without it.
    """
    if isinstance(main, Path):
        with userfiles.whole_output(main, overwrite, name) as output:
            yield output
        return
    try:
        with ExitStack() as stack:
            staged = uploads.Uploads(stack, main, overwrite, name or main.name, label)
            staged.require_writable()
            yield staged
            staged.commit()
    except OSError as error:
        raise Refused(
            f"Can't make {main} on this disk, before its upload: {error.strerror or error}. "
            "Set TMPDIR to a folder with room for it."
        ) from None
