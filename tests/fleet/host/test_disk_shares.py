from samebits.fleet.host.disk_shares import DIFFERENCES, DiskShares
from samebits.fleet.messages import Ownership, Roster, Serial
from samebits.fleet.shape import Shape
from samebits.optim.state_shards import shards_of
from samebits.planning.costs import checkpoint_bytes
from tests.fleet.table.simulation import toy_spec


def test_states_take_the_disk_from_frames_first_and_then_from_differences():
    def left(owner, is_saving=False, owner_bytes=0):
        shape = Shape(owner_bytes=owner_bytes, disk_bytes=DIFFERENCES + 3 * state)
        roster = Roster((), (owner,) * len(shards_of(spec)))
        return DiskShares(spec, shape, "me").left(roster, is_saving)

    spec = toy_spec()
    state, mine = checkpoint_bytes(spec), Ownership("me", Serial())
    assert left(Ownership("other", Serial())) == (DIFFERENCES, 3 * state)
    assert left(mine, owner_bytes=4 * state) == (DIFFERENCES, 3 * state)
    differences, frames = left(mine)
    assert differences == DIFFERENCES and 0 < frames < state
    assert left(Ownership("heir", Serial(), donor="me")) == left(mine)
    differences, frames = left(mine, is_saving=True)
    assert differences < DIFFERENCES and frames == 0
