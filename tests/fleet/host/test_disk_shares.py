from types import SimpleNamespace

from samebits.fleet.host.disk_shares import DIFFERENCES, LOOK_SECONDS, SLACK, DiskShares
from samebits.fleet.messages import Ownership, Roster, Serial
from samebits.fleet.shape import Shape
from samebits.optim.state_shards import shards_of
from samebits.planning.costs import checkpoint_bytes
from tests.fleet.host.fakes import FakeLoop
from tests.fleet.table.simulation import toy_spec

STATE, MINE = checkpoint_bytes(toy_spec()), Ownership("me", Serial())
DISK = DIFFERENCES + 3 * STATE


class User(SimpleNamespace):
    on_disk = held_on_disk = is_starved = 0

    def leave_the_disk(self):
        self.limit = 0

    def limit_disk(self, nbytes, sure=None):
        self.limit, self.sure = nbytes, sure


class Host:
    def __init__(self, owner, is_saving=False, owner_bytes=0):
        self.loop, shape = FakeLoop(), Shape(owner_bytes=owner_bytes, disk_bytes=DISK)
        self.states, self.differences, self.frames = users = User(), User(), User()
        roster = Roster((), (owner,) * len(shards_of(toy_spec())))
        DiskShares(self.loop, toy_spec(), shape, "me", *users).follow(roster, is_saving)


def test_states_take_the_disk_from_frames_first_and_then_from_differences():
    def left(*arguments, **keywords):
        host = Host(*arguments, **keywords)
        host.frames.held_on_disk = host.frames.sure
        host.loop.run(1.5 * LOOK_SECONDS)
        return host.differences.limit, host.frames.sure

    assert left(Ownership("other", Serial())) == (DIFFERENCES, 3 * STATE)
    assert left(MINE, owner_bytes=4 * STATE) == (DIFFERENCES, 3 * STATE)
    differences, frames = left(MINE)
    assert differences == DIFFERENCES and 0 < frames < STATE
    assert left(Ownership("heir", Serial(), donor="me")) == left(MINE)
    differences, frames = left(MINE, is_saving=True)
    assert differences < DIFFERENCES and frames == 0


def test_delivered_frames_have_what_is_free_at_the_moment():
    host = Host(MINE)
    for states, differences in (0, 0), (STATE, 10**9), (2 * STATE, 10**9), (STATE, 0):
        host.states.on_disk, host.differences.on_disk = states, differences
        host.loop.run(1.5 * LOOK_SECONDS)
        assert host.frames.limit == int((1 - SLACK) * DISK) - states - differences
    host.differences.on_disk = DIFFERENCES
    host.loop.run(1.5 * LOOK_SECONDS)
    assert host.frames.limit == host.frames.sure


def test_differences_beyond_their_usual_share_take_it_from_the_frames():
    host = Host(Ownership("other", Serial()))
    assert host.differences.limit == DISK
    for differences in DIFFERENCES + STATE, DISK:
        host.differences.on_disk = differences
        host.loop.run(1.5 * LOOK_SECONDS)
        assert host.frames.limit == host.frames.sure == DISK - differences


def test_frames_leave_the_disk_for_as_long_as_a_state_is_starved():
    host = Host(Ownership("other", Serial()))
    for is_starved, limit in (True, 0), (False, host.frames.limit):
        host.states.is_starved = is_starved
        host.loop.run(1.5 * LOOK_SECONDS)
        assert host.frames.limit == limit
