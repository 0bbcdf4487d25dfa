"""Damages the unnamed files that a storm's own hosts keep on their local disk."""

import os
import stat
import tempfile
from contextlib import suppress
from pathlib import Path

WAYS = ["flipped", "zeroed", "emptied"]


def spoil(pids, how, random):
    """Returns how many of those processes' files it has changed."""
    done = set()
    for link in (link for pid in pids for link in _descriptors(pid)):
        with suppress(OSError):
            if _is_unnamed(link):
                with link.open("r+b", buffering=0) as file:
                    facts = os.fstat(file.fileno())
                    # The number may have been given to another file since the first look.
                    is_own = _is_unnamed(f"/proc/self/fd/{file.fileno()}") and not facts.st_nlink
                    if is_own and facts.st_size and facts.st_ino not in done:
                        _spoil(file, facts.st_size, how, random)
                        done.add(facts.st_ino)
    return len(done)


def _descriptors(pid):
    with suppress(OSError):
        return list(Path(f"/proc/{pid}/fd").iterdir())
    return []


def _is_unnamed(link):
    is_temporary = os.readlink(link).startswith(f"{tempfile.gettempdir()}/#")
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
