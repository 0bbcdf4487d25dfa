"""When a host asks for a leaf, and when that leaf's frames and result may count."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from samebits.errors import Unavailable
from samebits.fleet.compute.orders import NO_LEAF
from samebits.fleet.host import passes
from samebits.fleet.host.outbox import Outbox
from samebits.fleet.host.passes import LEAD_SECONDS, Passes
from samebits.fleet.messages import Claim, Commit, LeafResult, OpenStep, Ownership, Serial, TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim.quanta import FIRST_TRY
from samebits.system.spool import Spool
from tests.fleet.host.fakes import FakeLoop, FakeRequests, FakeThreads

SHARDS, WATCHDOG = 10, 100.0
RESULT = LeafResult(1.0, 1, {}, (), 1.0)
OLDER, LATER, SECOND_TRY = TryId(1, b"a"), TryId(2, b"a"), TryId(1, b"b")
AHEAD, OTHER_BITS = TryId(3, b"a"), TryId(3, b"b")


class Scene:
    """It stands for one replica, and for working copies whose `checks` end when a test says."""

    def __init__(self, memory=1000):
        self.loop, self.requests, self.running, self.checks = FakeLoop(), FakeRequests(), None, []
        self.abandon = self.hold = self.aim_at = self.end_reading = Mock()
        self.outbox = outbox = Outbox(
            self.loop, self.requests, memory, Spool(0, 0), FakeThreads(self.loop), Mock()
        )
        outbox.follow((Ownership("a", Serial(1, 1)),) * SHARDS)
        infos = enumerate(SimpleNamespace(name=f"w{number // 2}") for number in range(SHARDS))
        shards = [SimpleNamespace(number=at, info=info, size=1, uses=(0,)) for at, info in infos]
        self.read, self.hashed, self.spot_checks = set(), [], Mock()
        self.passes = Passes(
            shards, self, self, outbox, self.spot_checks, WATCHDOG, Mock(), lambda: self.loop.now
        )

    def free(self):
        return int(not self.running)

    def run(self, id, attempt, leaf, copy, on_frame, on_result, *more):
        self.running = SimpleNamespace(id=id, leaf=leaf, on_frame=on_frame, on_result=on_result)
        self.running.order = leaf, *more[-2:]
        return lambda: self.read

    def ready(self):
        return 1, 2, 3

    def begin_reading(self, step):
        return 0

    def check(self, copy, then, only):
        self.hashed.append(only)
        self.checks.append(then)

    def claim(self, *claims, steps=(OLDER, LATER), is_computed=False, ahead=None):
        opened = tuple(OpenStep(id, FIRST_TRY, ()) for id in steps)
        ahead = ahead and OpenStep(ahead, FIRST_TRY, ())
        commit = Commit(0, (), open=opened, is_computed=is_computed or bool(ahead), ahead=ahead)
        self.passes.follow(commit, [Claim(Serial(), *each) for each in claims])

    def give(self, shards):
        for shard in shards:
            terms = (Term(self.running.leaf, 0),)
            self.running.on_frame(Frame(self.running.id, shard, terms, 0, (), b""), b"code")

    def end(self, result=RESULT):
        running, self.running = self.running, None
        running.on_result(result)

    def sent(self):
        return [sent.request.frame.shard for sent in self.requests.take()]


@pytest.fixture(autouse=True)
def few_checks(monkeypatch):
    monkeypatch.setattr(passes, "CHECKED_AFTER", 0.4)


@pytest.mark.parametrize("order", [1, -1])
def test_nothing_of_a_leaf_counts_until_its_weights_are_hashed_again(order):
    scene = Scene()
    scene.claim((LATER, 0))
    scene.give(range(SHARDS))
    scene.end()
    assert scene.sent() == [] and scene.passes.leaves()[0].result is None
    first, last = scene.checks[::order]
    first()
    assert scene.sent() == [] and scene.passes.leaves()[0].result is None
    last()
    assert scene.sent() == list(range(SHARDS)) and scene.passes.leaves()[0].result == RESULT


def test_a_check_releases_only_the_frames_that_were_made_before_it_began():
    scene = Scene()
    scene.claim((OLDER, 0))
    scene.give(range(7))
    scene.checks.pop()()
    assert scene.sent() == list(range(5))


def test_a_small_outbox_is_emptied_by_checks_of_only_what_was_read_meanwhile():
    scene = Scene(memory=4)
    scene.claim((LATER, 0))
    scene.give([9, 8, 7])
    scene.read = {"w2"}
    scene.checks.pop()()
    assert scene.sent() == [9]
    scene.checks.pop()()
    assert scene.sent() == [8, 7]
    scene.read = {"w0"}
    scene.end()
    assert scene.hashed == [None, {8, 7, 4, 5}, {0, 1}]


def test_a_second_try_drops_all_that_the_first_has_left():
    scene = Scene()
    scene.claim((OLDER, 0), (OLDER, 1))
    scene.give(range(7))
    scene.claim((OLDER, 2), steps=(SECOND_TRY, LATER))
    scene.abandon.assert_any_call(OLDER, only=0)
    scene.checks.pop()()
    scene.end(None)
    assert scene.sent() == [] and scene.passes.leaves() == () and not scene.running


@pytest.mark.parametrize("opened", [AHEAD, OTHER_BITS])
def test_frames_of_the_step_ahead_leave_only_once_that_very_try_is_open(opened):
    scene = Scene()
    scene.claim((AHEAD, 0), ahead=AHEAD)
    scene.give(range(SHARDS))
    scene.checks.pop()()
    scene.end()
    scene.claim(ahead=AHEAD)
    assert scene.sent() == []
    scene.claim(steps=(LATER, opened))
    assert scene.sent() == list(range(5 if opened == AHEAD else 0))
    while scene.checks:
        scene.checks.pop()()
    assert scene.sent() == list(range(5, SHARDS) if opened == AHEAD else ())


def test_a_beaten_leaf_goes_on_until_the_step_ahead_needs_its_copy():
    scene = Scene()
    scene.claim((OLDER, 0), (OLDER, 1), (OLDER, 2))
    scene.end()
    scene.claim(is_computed=True)
    assert [x.leaf for x in scene.passes.leaves()] == [0, 1]
    assert (OLDER,) not in [each.args for each in scene.abandon.call_args_list]
    scene.claim(ahead=AHEAD)
    scene.abandon.assert_any_call(OLDER, only=1)
    assert [x.leaf for x in scene.passes.leaves()] == [0], "an heir may need its frames"


def test_a_step_ahead_that_is_called_off_leaves_the_outbox_to_the_lost_leaves():
    scene = Scene(memory=4)
    scene.claim((AHEAD, 0), ahead=AHEAD)
    scene.give(range(SHARDS))
    assert scene.outbox.is_full
    scene.claim((OLDER, 1))
    scene.end(None)
    assert not scene.outbox.is_full and scene.running.id == OLDER


def test_the_older_steps_leaf_goes_first_and_a_repeated_claim_runs_once():
    scene, order = Scene(), []
    scene.claim((LATER, 0))
    scene.claim((LATER, 1), (OLDER, 5), (LATER, 0))
    while scene.running:
        order.append(scene.running.leaf)
        scene.end()
    assert order == [0, 5, 1]


def test_the_next_leaf_is_asked_for_just_before_one_should_end_but_not_behind_a_late_one():
    scene, rooms = Scene(), []
    scene.claim((OLDER, 0), (OLDER, 1))
    scene.loop.run(10)
    scene.end()
    for seconds in 10 - 1.5 * LEAD_SECONDS, LEAD_SECONDS, 5:
        scene.loop.run(seconds)
        rooms.append(scene.passes.room())
    assert rooms == [0, 1, 0]


def test_a_leaf_that_outlasts_its_step_by_a_watchdog_is_an_error():
    scene = Scene()
    scene.claim((OLDER, 3))
    scene.loop.run(2 * WATCHDOG)
    scene.claim(steps=(LATER,))
    scene.passes.require_progress()
    scene.loop.run(WATCHDOG + 1)
    with pytest.raises(Unavailable, match="leaf 3 of step 1 still hangs"):
        scene.passes.require_progress()


@pytest.mark.parametrize("excuse", ["it gets on", "its host is paused"])
def test_one_with_an_excuse_is_not(excuse):
    def look(seconds, moving=()):
        scene.loop.run(seconds)
        scene.passes.note_moves(moving)
        scene.passes.require_progress()

    scene = Scene()
    scene.claim((OLDER, 3))
    scene.claim(steps=(LATER,))
    if excuse == "it gets on":
        for _ in range(200):
            look(1, {OLDER})
    else:
        look(2 * WATCHDOG)
    with pytest.raises(Unavailable, match="still hangs"):
        for _ in range(101):
            look(1)


def test_a_parcels_leaves_run_in_turn_and_count_together():
    scene, orders = Scene(), []
    scene.claim((OLDER, 4, 3))
    for _ in range(3):
        assert scene.checks == []
        orders.append(scene.running.order)
        scene.end()
    assert orders == [(4, (), False), (5, (4,), False), (6, (4, 5), True)]
    assert [(x.leaf, x.result, x.among) for x in scene.passes.leaves()] == [
        (leaf, None, 3) for leaf in (4, 5, 6)
    ]
    scene.checks.pop()()
    assert [x.result for x in scene.passes.leaves()] == [RESULT] * 3 and not scene.running


def test_a_steps_last_short_parcels_dont_draw_all_spot_checks_to_first_leaves(monkeypatch):
    monkeypatch.setattr("random.randrange", lambda count: count // 2)
    scene = Scene()
    scene.claim((OLDER, 0, 4), (OLDER, 4), (LATER, 0))
    while scene.running:
        scene.end()
    gives = [call.args[0] for call in scene.spot_checks.request.call_args_list]
    assert gives == [False, False, True, True, False, True]


def test_the_next_parcel_is_asked_for_only_near_the_last_leafs_end():
    scene, rooms = Scene(), []
    scene.claim((OLDER, 0, 3))
    for _ in range(3):
        scene.loop.run(10)
        rooms.append(scene.passes.room())
        scene.end()
    assert rooms == [0, 0, 1]


def test_a_leaver_sends_what_it_has_added_up_and_gives_the_rest_back():
    scene = Scene()
    scene.claim((OLDER, 0, 5), (LATER, 0, 5))
    scene.end()
    scene.passes.cut_short()
    assert [(x.id, x.leaf) for x in scene.passes.leaves()] == [(OLDER, 0), (OLDER, 1), (LATER, 0)]
    scene.end()
    assert scene.running.order == (NO_LEAF, (0, 1), True)
    scene.passes.cut_short()
    scene.end(None)
    scene.checks.pop()()
    assert [x.result for x in scene.passes.leaves()] == [RESULT, RESULT, None]
    assert scene.running.order == (0, (), True)


def test_a_second_try_ends_a_parcel_and_adds_nothing_to_its_sum():
    scene = Scene()
    scene.claim((OLDER, 0, 4))
    scene.end()
    scene.claim((SECOND_TRY, 2, 2), steps=(SECOND_TRY, LATER))
    scene.end()
    assert (scene.running.id, scene.running.order) == (SECOND_TRY, (2, (), False))
    assert scene.checks == [] and [x.leaf for x in scene.passes.leaves()] == [2, 3]


def test_a_parcel_leaves_out_what_the_host_has_already():
    scene, orders = Scene(), []
    scene.claim((OLDER, 1), (OLDER, 0, 3))
    while scene.running:
        orders.append(scene.running.order)
        scene.end()
    assert orders == [(1, (), True), (0, (), False), (2, (0,), True)]


def test_a_leaf_that_is_alone_says_how_far_it_has_got():
    scene, said = Scene(), []
    scene.claim((OLDER, 0), (OLDER, 1, 2))
    for shards in (), range(3), range(3, SHARDS):
        scene.give(shards)
        said.append([each.made for each in scene.passes.leaves()])
    scene.end()
    assert said == [[made, None, None] for made in (0, 0.3, 1)]
    assert scene.passes.leaves()[0].made is None
