"""Output files that appear whole or not at all."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from samebits.errors import Refused


@contextmanager
def written(path: Path) -> Iterator[BinaryIO]:
    """A file to write, which takes the name `path` once it is complete and on the disk."""
    partial = path.with_name(f".{path.name}.{os.getpid()}.partial")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with partial.open("wb", buffering=1 << 20) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        partial.replace(path)
    except OSError as error:
        raise Refused(f"Can't write {path}: {error.strerror or error}.") from None
    finally:
        with suppress(OSError):
            partial.unlink()
