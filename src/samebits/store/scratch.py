"""Where a scratch store may lie. The hosts of a replay or of inference meet in one."""

import os
from collections.abc import Iterable

from samebits.errors import Refused
from samebits.store.backends.files import Store
from samebits.store.log.records import last_index


def require_apart(scratch: Store, read: Iterable[str]) -> None:
    """Refuses a place that holds a run, or lies within a run or a model that is `read`."""
    for place in read:
        if _resolved(scratch.url).startswith(_resolved(place)):
            raise Refused(
                "This command never writes to the run or model that it reads. Choose a --scratch "
                f"outside {place}."
            )
    if last_index(scratch) >= 0:
        raise Refused(f"{scratch.url} holds a run. Choose an empty place for --scratch.")


def _resolved(url: str) -> str:
    return (url.rstrip("/") if "://" in url else os.path.realpath(os.path.expanduser(url))) + "/"
