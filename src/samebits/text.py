"""Counts, sizes and times in words, for messages, the command line and the report."""

from collections.abc import Sequence
from datetime import UTC, datetime


def printable(text: str) -> str:
    """`text` with control characters spelled out, so that a store can't steer a terminal."""
    return "".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text)


def count(number: int, noun: str, plural: str = "") -> str:
    return f"{number:,} {noun if number == 1 else plural or noun + 's'}"


def step_range(first: int, last: int) -> str:
    return f"steps {first} to {last}" if first < last else f"step {last}"


def first_few(names: Sequence[str], most: int) -> str:
    return ", ".join(names if len(names) <= most else [*names[:most], "..."])


def size(nbytes: int) -> str:
    return f"{nbytes / 2**30:,.1f} GiB" if nbytes >= 2**30 else f"{nbytes / 2**20:,.1f} MiB"


def moment(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def time_unit(seconds: float) -> tuple[int, str]:
    """The unit that suits a span of time: its length in seconds, and its name."""
    units = (86400, "days"), (3600, "h"), (60, "min")
    return next((unit for unit in units if seconds >= 3 * unit[0]), (1, "s"))


def duration(seconds: float) -> str:
    unit, name = time_unit(seconds)
    return f"{seconds / unit:.1f} {name}"
