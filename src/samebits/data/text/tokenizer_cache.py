"""Keeps what transformers made of a tokenizer on disk, since asking it again takes seconds.

An entry is named by a hash of all that the answer can depend on, so none is ever out of date.
"""

import importlib.util
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from samebits.data import hub

_SMALL_BYTES = 64 << 20  # Larger files are weights, which are known by their sizes and times.
_MOST_FILES = 256
_MOST_BYTES = 256 << 20  # of small files. Hashing more, as among data, is slower than asking.
_PACKAGES = ("transformers", "tokenizers", __package__)
_VARIABLES = ("HF_", "TRANSFORMERS_", "USE_", "PYTHON")


def cached(folder: Path, question: str, ask: Callable[[], bytes]) -> bytes:
    """What `ask` answers about the tokenizer in `folder`, now or in an earlier process."""
    # A script that has imported transformers may have changed it, and gets its answer at once.
    if "transformers" in sys.modules or not (path := _entry(folder, question)):
        return ask()
    with suppress(OSError):
        hash, _, answer = path.read_bytes().partition(b"\n")
        if hash == _hash(path, answer):
            return answer
    answer = ask()
    if _entry(folder, question) == path:  # No file has changed meanwhile.
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(_hash(path, answer) + b"\n" + answer)
    return answer


def _hash(path: Path, answer: bytes) -> bytes:
    return blake3(path.name.encode() + answer).hexdigest().encode()


def _entry(folder: Path, question: str) -> Path | None:
    """The cache's file for a question, or None if `folder` is unreadable or too large to hash."""
    with suppress(OSError):
        files = sorted(filter(Path.is_file, folder.iterdir()))
        small = (size for file in files if (size := file.stat().st_size) <= _SMALL_BYTES)
        if len(files) <= _MOST_FILES and sum(small) <= _MOST_BYTES:
            parts = question, hub.name_of(folder), *map(_described, files), *_installation()
            home = Path(hub.extra("huggingface_hub.constants").HF_ASSETS_CACHE)
            return home / "samebits" / "tokenizers" / blake3(ascii(parts).encode()).hexdigest()
    return None


def _described(file: Path) -> object:
    if file.stat().st_size > _SMALL_BYTES:
        return _stamp(str(file))
    return file.name, blake3(file.read_bytes()).digest()


def _stamp(path: str) -> object:
    found = os.stat(path)
    return path, found.st_size, found.st_mtime_ns, found.st_ctime_ns


def _installation() -> Iterator[object]:
    """The files of the code that answers, the versions of all other packages, and the settings."""
    yield sys.version
    yield sorted(each for each in os.environ.items() if each[0].startswith(_VARIABLES))
    for home in filter(os.path.isdir, sys.path):
        yield from sorted(name for name in os.listdir(home) if name.endswith("-info"))
    for package in filter(None, map(importlib.util.find_spec, _PACKAGES)):
        for home in package.submodule_search_locations or ():
            for parent, folders, names in os.walk(home):
                folders[:] = sorted(set(folders) - {"__pycache__"})
                yield from (_stamp(os.path.join(parent, name)) for name in sorted(names))
