"""Words for what a log holds, shared by the command line and the report."""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

import msgspec

from samebits.parallel.layout import Layout
from samebits.store import Host


def printable(text: str) -> str:
    """`text` with control characters spelled out, so that a store can't steer a terminal."""
    return "".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text)


def count(number: int, noun: str, plural: str = "") -> str:
    return f"{number:,} {noun if number == 1 else plural or noun + 's'}"


def moment(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def duration(seconds: float) -> str:
    for unit, name in ((86400, "days"), (3600, "h"), (60, "min")):
        if seconds >= 2 * unit:
            return f"{seconds / unit:.1f} {name}"
    return f"{seconds:.1f} s"


def layout(stored: dict[str, Any], hosts: Sequence[Host]) -> str:
    try:
        return msgspec.convert(stored, Layout).describe()
    except (msgspec.ValidationError, ArithmeticError, LookupError, ValueError):
        # The reference has no layout, and another release may have another kind.
        return f"{count(len(hosts), 'host')}, {count(sum(host.ranks for host in hosts), 'rank')}"
