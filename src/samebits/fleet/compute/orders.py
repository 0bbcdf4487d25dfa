"""What the host process and its compute ranks tell each other."""

from typing import NamedTuple, Protocol

from samebits.fleet.messages import LeafResult
from samebits.fleet.transfers import Part
from samebits.optim.quanta import Try
from samebits.results.spot_checks import Phase

NO_LEAF = -1  # in an order that only sends the sum, of a parcel that was cut short


class Order(NamedTuple):
    """A leaf to compute on a working `copy`. `number` counts a replica's orders from 1.

    A leaf of a held-out pass has that pass's `rows`. Any other's terms are added to the replica's
    sum of the `earlier` leaves of its parcel, which is sent if it `is_last`.
    """

    number: int
    step: int
    attempt: Try
    leaf: int
    copy: int
    request: object  # for each rank's `Observer`
    rows: tuple[int, ...] = ()
    earlier: tuple[int, ...] = ()
    is_last: bool = True

    @property
    def leaves(self) -> tuple[int, ...]:
        """Those that are in the sum afterwards."""
        return self.earlier if self.leaf == NO_LEAF else (*self.earlier, self.leaf)


class Piece(NamedTuple):
    """So many `rows` of a frame. They are zero but for any `part`, whose code follows."""

    use: int
    shard: int
    rows: int
    flags: int
    part: Part | None = None
    checksum: bytes = b""


class Ended(NamedTuple):
    """A rank's last word on a leaf. It has no `result` if the leaf was abandoned, or is none."""

    result: LeafResult | None
    observed: object


class Observer(Protocol):
    """Follows a rank's leaves, in the thread that computes them, as spot checks do."""

    def begin(self, step: int, request: object) -> None: ...

    def enter(self, phase: Phase) -> None: ...

    def end(self, is_whole: bool) -> object:
        """What the host process is to get."""


class Unobserved:
    def begin(self, step: int, request: object) -> None:
        pass

    def enter(self, phase: Phase) -> None:
        pass

    def end(self, is_whole: bool) -> None:
        pass
