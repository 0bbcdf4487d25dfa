"""A generation's load: how many reads it may have open, and where its checkpoint came from."""

from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

from samebits import text
from samebits.system.shared import Semaphore

Bytes = Annotated[int, Meta(ge=0, lt=2**62)]

# With thousands of reads open, a store answers none in time, nor the leader's writes.
READS_A_JOB = 256
READS_A_HOST = 32  # Their buffers then fit in what a layout counts for the shards of a save.


def reads_at_once(hosts: int) -> int:
    """For each of so many hosts."""
    return min(READS_A_HOST, max(2, READS_A_JOB // hosts))


def read_slots(hosts: int) -> Semaphore:
    """What a host's ranks share, to take turns at reading shards. Make it before they fork."""
    return Semaphore(reads_at_once(hosts))


class Source(Struct, frozen=True):
    """`nbytes` had all come from it `seconds` after their ranks were told to start."""

    nbytes: Bytes = 0
    seconds: float = 0.0

    def __add__(self, other: "Source") -> "Source":
        return Source(self.nbytes + other.nbytes, max(self.seconds, other.seconds))


class Loading(Struct, frozen=True):
    """Every time runs from when a host began to start its ranks, until the last rank was done.

    `own` is what ranks' own hosts held, and `peers` what other hosts did. The sources are read at
    once. `checked` is when all had agreed on the digest.

    Of the bytes of weights that hosts need from each other, some were `kept`, and the rest `sent`.
    If hosts began the next step's passes during the load, they had by `computing`.
    """

    set_up: float = 0.0
    manifest: float = 0.0
    own: Source = Source()
    peers: Source = Source()
    store: Source = Source()
    checked: float = 0.0
    kept: Bytes = 0
    sent: Bytes = 0
    computing: float = 0.0

    @staticmethod
    def of_all(parts: Sequence["Loading"]) -> "Loading":
        return Loading(
            max(part.set_up for part in parts),
            max(part.manifest for part in parts),
            sum((part.own for part in parts), Source()),
            sum((part.peers for part in parts), Source()),
            sum((part.store for part in parts), Source()),
            max(part.checked for part in parts),
            sum(part.kept for part in parts),
            sum(part.sent for part in parts),
            max(part.computing for part in parts),
        )

    def describe(self) -> str:
        sources = {"own copies": self.own, "other hosts": self.peers, "the store": self.store}
        read = (
            f"{text.size(each.nbytes)} from {name} by {each.seconds:.1f} s"
            if each.nbytes
            else f"nothing from {name}"
            for name, each in sources.items()
        )
        parts = [f"ranks set up by {self.set_up:.1f} s"]
        if self.kept:
            parts.append(f"{self.kept / (self.kept + self.sent):.0%} of the weights kept")
        if self.computing:
            parts.append(f"computing by {self.computing:.1f} s")
        parts += [f"the manifest by {self.manifest:.1f} s", *read]
        return f"{', '.join(parts)}, checked by {self.checked:.1f} s"
