"""Finds the least change to a fleet with which a job that `plan` refused would fit."""

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache

from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.job import Job
from samebits.layout.layout import HostShape, Layout
from samebits.planning.choose import unwished
from samebits.planning.placing import place

MOST_HOSTS = 1024
MOST_RANKS = 16_384
_MOST_GIB = 1 << 16


def remedy(job: Job, hosts: Sequence[HostShape], wishes: LayoutWishes) -> str:
    """A sentence that names a layout which `plan` accepts. The `hosts` are equal."""
    free, count, gib = unwished(wishes), len(hosts), hosts[0].memory / 2**30

    @cache
    def fitting(count: int, gib: float) -> Layout | None:
        host = replace(hosts[0], memory=int(gib * 2**30))
        with suppress(Refused):
            return place(job, job.draft, [host] * count, free)
        return None

    left = "[layout] left to samebits"
    if free != wishes and (layout := fitting(count, gib)):
        return f"It fits with {left}, as {layout.describe()}."
    also = f" and {left}" * (free != wishes)
    most = min(MOST_HOSTS, MOST_RANKS // hosts[0].ranks)
    more = _least(lambda more: bool(fitting(more, gib)), count, most)
    if layout := fitting(more, gib):
        return f"It fits with {more} such hosts{also}, as {layout.describe()}."
    more = _least(lambda more: bool(fitting(count, more)), math.floor(gib), _MOST_GIB)
    if layout := fitting(count, more):
        return f"It fits with {more} GiB a host{also}, as {layout.describe()}."
    return "No fleet of a usual size would do."


def _least(is_enough: Callable[[int], bool], too_few: int, most: int) -> int:
    """The least number that is enough, or else `most`. Each try can take seconds."""
    enough = min(2 * too_few + 1, most)
    while not is_enough(enough):
        if enough == most:
            return most
        too_few, enough = enough, min(2 * enough, most)
    return bisect_left(range(enough), True, too_few + 1, key=is_enough)
