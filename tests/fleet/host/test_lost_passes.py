"""A pass stops once an heir needs a frame of it that is gone, since all of it is done again."""

from unittest.mock import Mock

from samebits.fleet.messages import Ownership, Serial
from samebits.fleet.transfers import Done, Lacking, Term
from tests.fleet.host.test_passes import OLDER, SHARDS, Scene


def test_a_pass_whose_frame_is_lost_stops_and_frees_its_replica():
    scene = Scene(memory=0)
    scene.abandon = Mock()
    scene.claim((OLDER, 3))
    scene.give([9])
    scene.checks.pop()()
    scene.requests.take()[0].then(Done(), b"")
    scene.passes._outbox.follow((Ownership("heir", Serial(1, 2)),) * SHARDS)
    scene.requests.take()[-1].then(Lacking((Term(3, 0),)), b"")
    for _ in range(2):
        scene.passes.advance()
    scene.abandon.assert_called_once_with(OLDER, only=3)
    scene.end(None)
    assert [leaf.coming for leaf in scene.passes.leaves()] == [False] and scene.passes.room()
    scene.claim((OLDER, 3))
    assert scene.running.leaf == 3
