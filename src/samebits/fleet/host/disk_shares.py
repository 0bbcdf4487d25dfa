"""How a host process divides its disk. States can't do without it, and frames can.

So frames that their owners have may fill all that is free at the moment, and give way at once.
Whatever can't give way gets only what states will never need. See journal/fleet-disk.md.
"""

from samebits.fleet.host.memory import Memory
from samebits.fleet.host.outbox import Outbox
from samebits.fleet.messages import Roster
from samebits.fleet.shape import Shape
from samebits.optim import optimizer
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec
from samebits.system.loop import Loop
from samebits.system.spool import Spool

DIFFERENCES = 4 * 10**9  # A step of the 9B model has up to 3.6 GB.
# Bytes for each owned value: totals, which only push states out of memory, and joiners' weights.
TOTALS, WEIGHTS = 10, 2
LOOK_SECONDS = 0.1  # A state that finds no room tries again after far longer.
SLACK = 1 / 16  # of the disk, for what states and differences take between two looks


class DiskShares:
    """It sets the limits of the `differences` and the `outbox`, beside the files of `memory`."""

    def __init__(
        self,
        loop: Loop,
        spec: Spec,
        shape: Shape,
        me: str,
        memory: Memory,
        differences: Spool,
        outbox: Outbox,
    ) -> None:
        self._loop, self._shape, self._me = loop, shape, me
        self._memory, self._differences, self._outbox = memory, differences, outbox
        self._usual_differences = DIFFERENCES * spec.train.delay  # between two open steps
        self._sizes = [(x.size, 4 * optimizer.slots(spec, x.info)) for x in shards_of(spec)]
        self._left = 0  # by states, however many come
        if shape.disk_bytes:
            self._keep_looking()

    def follow(self, roster: Roster, is_saving: bool) -> None:
        """A full save may hold a third state."""
        pairs = zip(self._sizes, roster.owners, strict=True)
        owned = [sizes for sizes, owner in pairs if self._me in (owner.host, owner.donor)]
        states = sum(values * ((2 + is_saving) * state + WEIGHTS) for values, state in owned)
        in_memory = max(self._shape.owner_bytes - TOTALS * sum(values for values, _ in owned), 0)
        self._left = max(self._shape.disk_bytes - max(states - in_memory, 0), 0)
        self._look()

    def _keep_looking(self) -> None:
        self._look()
        self._loop.later(LOOK_SECONDS, self._keep_looking)

    def _look(self) -> None:
        """Differences get more than their usual share only while no frame holds it."""
        left, usual, differences = self._left, self._usual_differences, self._differences.on_disk
        most = max(left - self._outbox.held_on_disk, min(left, usual))
        self._differences.limit_disk(most if usual else 0)
        sure = max(left - max(usual, differences), 0)
        taken = self._memory.on_disk + differences
        free = int((1 - SLACK) * self._shape.disk_bytes) - taken
        if self._memory.is_starved:  # Something else has taken room, or heirs' frames hold it.
            self._outbox.leave_the_disk()
        else:
            self._outbox.limit_disk(max(free, sure), sure)
