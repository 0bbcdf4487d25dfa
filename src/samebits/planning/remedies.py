"""Finds the least change to a fleet with which a job that `plan` refused would fit."""

import math
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache

from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.layout.layout import HostShape, Layout
from samebits.planning.choose import choose_layout, unwished
from samebits.spec import Spec

MOST_HOSTS = 1024
_MOST_GIB = 1 << 16


def remedy(spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes) -> str:
    """A sentence that names a layout which fits. The `hosts` are equal."""
    free, count, gib = unwished(wishes), len(hosts), hosts[0].memory / 2**30

    @cache
    def fitting(count: int, gib: float) -> Layout | None:
        with suppress(Refused):
            return choose_layout(spec, [replace(hosts[0], memory=int(gib * 2**30))] * count, free)
        return None

    left = "[layout] left to samebits"
    if free != wishes and (layout := fitting(count, gib)):
        return f"It fits with {left}, as {layout.describe()}."
    also = f" and {left}" * (free != wishes)
    more = _least(lambda more: bool(fitting(more, gib)), count, MOST_HOSTS)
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
