"""How a host process divides its disk. States can't do without it, and frames can."""

from samebits.fleet.messages import Roster
from samebits.fleet.shape import Shape
from samebits.optim import optimizer
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec

DIFFERENCES = 4 * 10**9  # A step of the 9B model has up to 3.6 GB.
BESIDE_STATES = 12  # bytes for each owned value: two totals, and the weights that joiners fetch


class DiskShares:
    def __init__(self, spec: Spec, shape: Shape, me: str) -> None:
        self._shape, self._me = shape, me
        self._differences = DIFFERENCES * spec.train.delay  # which lie between two open steps
        self._sizes = [(x.size, 4 * optimizer.slots(spec, x.info)) for x in shards_of(spec)]

    def left(self, roster: Roster, is_saving: bool) -> tuple[int, int]:
        """The bytes for differences and for frames. A full save may hold a third state."""
        owned = (
            values * ((2 + is_saving) * state + BESIDE_STATES)
            for (values, state), owner in zip(self._sizes, roster.owners, strict=True)
            if self._me in (owner.host, owner.donor)
        )
        in_files = max(sum(owned) - self._shape.owner_bytes, 0)
        left = max(self._shape.disk_bytes - in_files, 0)
        return min(left, self._differences), max(left - self._differences, 0)
