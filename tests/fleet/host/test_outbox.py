"""Frames reach every owner that lacks them, and the disk never makes a pass wait."""

import math
from functools import partial

import pytest

from samebits.fleet import coding
from samebits.fleet.host.outbox import Outbox, Parcel
from samebits.fleet.host.requests import RETRY_SECONDS, retry_seconds
from samebits.fleet.messages import Ownership, Serial, TryId
from samebits.fleet.transfers import (
    Deliver,
    Done,
    Frame,
    GivingUp,
    Lacking,
    Later,
    Offer,
    Part,
    Term,
)
from samebits.system.spool import Spool
from tests.fleet.host.fakes import FakeLoop, FakeRequests, FakeThreads

SIZE = 100


class Scene:
    """Shard 0 is host a's, and shard 1 is b's."""

    def __init__(self, frames_in_memory=100, disk_bytes=0, disk_seconds=0.0):
        self.loop, self.requests = FakeLoop(), FakeRequests()
        disk, spool = FakeThreads(self.loop, disk_seconds), Spool(0, disk_bytes)
        self.spool = spool
        memory = frames_in_memory * SIZE
        self.outbox = Outbox(self.loop, self.requests, memory, spool, disk, lambda: None)
        self.owners = [Ownership("a", Serial(1, 1)), Ownership("b", Serial(1, 2))]
        self.outbox.follow(tuple(self.owners))
        self.warned = []  # the leaves that owners were warned of
        self.requests.ask = partial(self._ask, self.requests.ask)

    def _ask(self, real, host, request, then):
        if isinstance(request, GivingUp):
            self.warned.append((host, request.term.leaf))
        else:
            real(host, request, then)

    def leaf(self, leaf, step=1, shards=(0,), is_checked=True, count=1):
        parcel = Parcel(TryId(step, b""))
        for shard in shards:
            payload = bytearray([leaf]) * SIZE
            parts, checksum = (Part(0, 1, SIZE),), coding.checksum(payload)
            terms = tuple(Term(leaf + at, 0) for at in range(count))
            frame = Frame(parcel.id, shard, terms, 0, parts, checksum)
            self.outbox.add(parcel, frame, payload)
        self.outbox.release(parcel, len(shards) * is_checked)
        self.loop.run()
        return parcel

    def move(self, shard, host, donor=""):
        tenure = Serial(1, max(x.tenure.number for x in self.owners) + 1)
        self.owners[shard] = Ownership(host, tenure, donor)
        self.outbox.follow(tuple(self.owners))

    def answer(self, lacking=None):
        """As owners that lack those leaves, or all. Returns each delivery's host and leaf."""
        delivered = []
        while sent := self.requests.take():
            for host, request, payload, then in sent:
                if isinstance(request, Offer):
                    terms = (x for x in request.terms if lacking is None or x.leaf in lacking)
                    then(Lacking(tuple(terms)), b"")
                elif buffers := payload():
                    assert coding.checksum(*buffers) == request.frame.checksum
                    delivered.append((host, request.frame.terms[0].leaf))
                    then(Done(), b"")
                else:
                    then(None, b"")
            self.loop.run(2 * RETRY_SECONDS)
        return delivered


def test_a_frame_leaves_only_once_it_is_released():
    scene = Scene()
    parcel = scene.leaf(1, shards=(0, 1), is_checked=False)
    assert scene.answer() == []
    scene.outbox.release(parcel, 1)
    assert scene.answer() == [("a", 1)]


def test_an_heir_gets_only_the_frames_that_its_total_lacks():
    scene = Scene()
    for leaf in range(3):
        scene.leaf(leaf, shards=(0, 1))
    assert len(scene.answer()) == 6
    scene.move(0, "c", donor="a")
    assert scene.answer(lacking={2}) == [("c", 2)]


@pytest.mark.parametrize("is_an_heir", [False, True])
def test_a_parcel_that_a_total_has_in_part_is_lost_and_takes_no_room(is_an_heir):
    scene = Scene(frames_in_memory=0)
    parcel = scene.leaf(1, count=3)
    if is_an_heir:
        scene.move(0, "c")
    scene.requests.take()[-1].then(Lacking((Term(1, 0), Term(3, 0))), b"")
    assert parcel.is_lost and not scene.outbox.is_full and scene.answer() == []


def test_a_lost_owners_late_answer_does_not_count_for_its_heir():
    scene = Scene()
    scene.leaf(1)
    (late,) = scene.requests.take()
    scene.move(0, "c")
    late.then(Done(), b"")
    assert scene.answer() == [("c", 1)]


@pytest.mark.parametrize("answer", [Later(), None], ids=["later", "failed"])
def test_a_frame_that_was_not_taken_is_offered_before_it_is_sent_again(answer):
    scene = Scene()
    scene.leaf(1)
    (first,) = scene.requests.take()
    first.then(answer, b"")
    scene.loop.run(RETRY_SECONDS)
    (second,) = scene.requests.take()
    assert (type(first.request), type(second.request)) == (Deliver, Offer)


def test_a_spooled_frame_of_a_first_try_never_reaches_the_second_trys_owner():
    scene = Scene(frames_in_memory=1, disk_bytes=10**6)
    parcels = [scene.leaf(leaf) for leaf in range(3)]
    scene.answer()
    for parcel in parcels:
        scene.outbox.discard(parcel)
    scene.move(0, "c")
    assert scene.requests.take() == [] and not scene.outbox.is_short


def test_a_frame_that_flips_in_memory_is_neither_spooled_nor_sent_again():
    scene = Scene(frames_in_memory=4, disk_bytes=10**6, disk_seconds=1.0)
    parcels = [scene.leaf(leaf) for leaf in range(3)]
    parcels[0].frames[0].payload[5] ^= 1
    for sent in scene.requests.take():
        sent.then(Later(), b"")
    scene.loop.run(5)
    assert sorted(scene.answer()) == [("a", 1), ("a", 2)]
    assert [parcel.is_lost for parcel in parcels] == [True, False, False]


def test_a_dead_owner_holds_up_no_frames_but_its_own():
    scene = Scene()
    for leaf in range(20):
        scene.leaf(leaf, shards=(0, 1))
    assert sum(sent.host == "b" for sent in scene.requests.take()) == 20


def test_the_disk_keeps_what_memory_has_no_room_for():
    scene = Scene(frames_in_memory=4, disk_bytes=10**6)
    for leaf in range(30):
        scene.leaf(leaf)
        assert scene.answer() == [("a", leaf)]
    scene.move(0, "c")
    assert sorted(scene.answer()) == [("c", leaf) for leaf in range(30)]


@pytest.mark.parametrize("disk", [{}, {"disk_bytes": 10**6, "disk_seconds": math.inf}])
def test_with_a_full_or_hung_disk_the_later_steps_frames_make_way_for_a_redo(disk):
    scene = Scene(frames_in_memory=8, **disk)
    later = [scene.leaf(leaf, step=2) for leaf in range(6)]
    scene.answer()
    older = []
    for leaf in range(6, 12):
        older.append(scene.leaf(leaf, step=1))
        assert not scene.outbox.is_full and scene.answer() == [("a", leaf)]
    assert not any(parcel.is_lost for parcel in later)  # Their owner has them.
    scene.move(0, "c")
    assert sorted(scene.answer()) == [("c", leaf) for leaf in range(6, 12)]
    assert all(parcel.is_lost for parcel in later)


def test_frames_that_no_owner_has_are_never_given_up():
    scene = Scene(frames_in_memory=2)
    parcels = [scene.leaf(leaf) for leaf in range(5)]
    assert scene.outbox.is_full
    assert len(scene.answer()) == 5
    assert not scene.outbox.is_full and not any(parcel.is_lost for parcel in parcels)


def test_the_oldest_frames_leave_a_full_disk_long_after_their_owners_were_warned():
    scene = Scene(frames_in_memory=2, disk_bytes=8 * SIZE)
    for leaf in range(20):
        scene.leaf(leaf)
        scene.answer()
        assert scene.warned == [("a", each) for each in range(leaf - 4)]
    scene.move(0, "c")
    assert sorted(scene.answer()) == [("c", leaf) for leaf in range(12, 20)]


def test_frames_that_an_owner_has_make_way_on_the_disk_for_new_shards():
    scene = Scene(frames_in_memory=0, disk_bytes=8 * SIZE)
    waiting = scene.leaf(0, is_checked=False)
    for leaf in range(1, 8):
        scene.leaf(leaf)
    scene.answer()
    scene.outbox.limit_disk(3 * SIZE, sure=0)
    scene.move(0, "c")
    scene.outbox.release(waiting, 1)
    assert sorted(scene.answer()) == [("c", 0), ("c", 6), ("c", 7)]


def test_frames_that_a_silent_heir_has_asked_for_leave_the_disk_to_a_starved_state():
    scene = Scene(frames_in_memory=0, disk_bytes=8 * SIZE)
    parcels = [scene.leaf(leaf) for leaf in range(3)]
    scene.answer()
    scene.move(0, "c")
    (offer,) = scene.requests.take()
    offer.then(Lacking(offer.request.terms), b"")
    waiting = scene.leaf(3, shards=(1,))
    scene.outbox.limit_disk(0, 0)
    assert scene.spool.on_disk == 4 * SIZE
    scene.outbox.leave_the_disk()
    assert scene.spool.on_disk == SIZE
    assert scene.answer() == [("b", 3)]
    assert all(parcel.is_lost for parcel in parcels) and not waiting.is_lost


def test_an_owner_hears_of_each_frame_that_a_hung_disk_costs_and_so_does_its_heir():
    scene = Scene(frames_in_memory=4, disk_bytes=10**6, disk_seconds=math.inf)
    for leaf in range(6):
        scene.leaf(leaf)
        scene.answer()
    scene.move(0, "c", donor="a")
    assert scene.answer(lacking=()) == []
    assert scene.warned == [(host, leaf) for host in "ac" for leaf in range(3)]


def test_frames_that_no_owner_has_take_only_the_room_that_is_sure_to_stay_free():
    scene = Scene(frames_in_memory=0)
    scene.outbox.limit_disk(8 * SIZE, sure=2 * SIZE)
    for leaf, is_full in enumerate([False, False, True]):
        scene.leaf(leaf, is_checked=False)
        assert scene.outbox.is_full == is_full


def test_frames_for_a_silent_owner_take_only_their_sure_room_with_all_their_files():
    """The others go to the disk before their owner has them, and so share those files."""
    scene, sure = Scene(frames_in_memory=0), 20 * SIZE
    scene.outbox.limit_disk(80 * SIZE, sure)
    for leaf in range(8):
        scene.leaf(leaf, shards=(1,))
        scene.requests.take()
        scene.leaf(leaf, shards=(0,) * 9)
        scene.answer()
    scene.outbox.limit_disk(sure, sure)
    assert scene.outbox._spool.on_disk == sure


def test_frames_for_a_silent_owner_share_no_file_with_delivered_ones():
    scene = Scene(frames_in_memory=16)
    scene.outbox.limit_disk(160 * SIZE, sure=40 * SIZE)
    for leaf in range(100):
        scene.leaf(leaf, shards=(int(leaf % 50 < 10),))
        for sent in scene.requests.take():
            if sent.host == "a":
                sent.then(Done(), b"")
        assert not scene.outbox.is_full
    scene.outbox.limit_disk(0, sure=0)
    assert scene.outbox._spool.on_disk < 20 * SIZE


def test_an_heir_that_is_not_ready_is_asked_ever_less_often():
    scene, asked = Scene(), 0
    scene.leaf(1)
    for _ in range(1000):
        for sent in scene.requests.take():
            sent.then(Later(), b"")
            asked += 1
        scene.loop.run(0.01)
    assert 30 < asked < 45 and 256 / retry_seconds(asked, hosts=256) <= 125


def test_a_closed_step_leaves_nothing_behind():
    scene = Scene()
    parcels = [scene.leaf(0, step) for step in (1, 2)]
    scene.answer()
    for parcel in parcels:
        scene.outbox.discard(parcel)
    assert not scene.outbox._in_memory
