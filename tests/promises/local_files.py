"""Damages the unnamed files that a storm's own hosts keep on their local disk."""

import os
import stat
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path

WAYS = ["flipped", "zeroed", "emptied"]


def spoil(pids, how, random):
    """Returns how many of those processes' files it has changed."""
    return len(_on_each(pids, tempfile.gettempdir(), partial(_spoil, how=how, random=random)))


def read(pids, folder):
    return _on_each(pids, folder, lambda file, _: file.read())


def age(pids, folder, old, random):
    """Gives each file `old` bytes, if it can of a file of its own size. Returns how many."""

    def overwrite(file, size):
        data = random.choice([each for each in old if len(each) == size] or old)
        os.pwrite(file.fileno(), data[:size].ljust(size, b"\0"), 0)

    return len(_on_each(pids, folder, overwrite))


def _on_each(pids, folder, function):
    results = {}
    for link in (link for pid in pids for link in _descriptors(pid)):
        with suppress(OSError):
            if _is_unnamed(link, folder):
                with link.open("r+b", buffering=0) as file:
                    facts = os.fstat(file.fileno())
                    # The number may have been given to another file since the first look.
                    is_own = _is_unnamed(f"/proc/self/fd/{file.fileno()}", folder)
                    is_own &= not facts.st_nlink
                    if is_own and facts.st_size and facts.st_ino not in results:
                        results[facts.st_ino] = function(file, facts.st_size)
    return list(results.values())


def own_bytes(folder):
    """The size of all such files of this process."""
    sizes = {}
    for link in _descriptors("self"):
        with suppress(OSError):
            if _is_unnamed(link, folder) and not (facts := os.stat(link)).st_nlink:
                sizes[facts.st_dev, facts.st_ino] = facts.st_size
    return sum(sizes.values())


def _descriptors(pid):
    with suppress(OSError):
        return list(Path(f"/proc/{pid}/fd").iterdir())
    return []


def _is_unnamed(link, folder):
    is_temporary = os.readlink(link).startswith(f"{folder}/#")
    return is_temporary and stat.S_ISREG(os.stat(link).st_mode)


def _spoil(file, size, how, random):
    if how == "emptied":
        file.truncate(random.choice([0, size // 2]))
    elif how == "zeroed":
        os.pwrite(file.fileno(), bytes(min(512, size // 2)), random.randrange(size // 2 + 1))
    else:
        for place in random.sample(range(size), min(size, 8)):
            byte = os.pread(file.fileno(), 1, place)
            os.pwrite(file.fileno(), bytes(each ^ 16 for each in byte), place)
