"""Working copies follow the open steps on a simulated link, and never hold a wrong version."""

from collections import Counter
from functools import cache, partial
from types import SimpleNamespace

import numpy as np
import pytest

from samebits.errors import Diverged
from samebits.fleet import weight_coding
from samebits.fleet.compute.memory import Copy
from samebits.fleet.host import fetches
from samebits.fleet.host.fetches import Fetches
from samebits.fleet.host.weights import WorkingCopies
from samebits.fleet.messages import Member, OpenStep, Ownership, Roster, Serial, TryId
from samebits.fleet.transfers import EarlyDifference, FetchWeights, Later, Weights
from samebits.fleet.weight_coding import Rows
from samebits.optim.quanta import FIRST_TRY
from samebits.store.backends.files import as_bytes
from samebits.system.spool import Spool
from tests.fleet.host.fakes import FakeLoop, FakeThreads

SHARDS, ROWS, WIDTH = 20, 4, 64
WHOLE_SECONDS, DIFFERENCE_SECONDS = 0.1, 0.01  # of the link, for a shard
INFO = SimpleNamespace(name="w", trainable=True)


@cache
def reads(shard, step):
    random = np.random.default_rng([shard, step])
    weights = (shard * 1000 + random.integers(0, 5, (ROWS, WIDTH))).astype(np.uint16)
    return Rows(weights, random.random(ROWS, np.float32))


def open_step(step):
    hashes = tuple(reads(shard, step).hash() for shard in range(SHARDS))
    return OpenStep(TryId(step, b""), FIRST_TRY, hashes)


class Scene:
    """A host, and an owner that has what the two open steps read. One answer comes at a time."""

    def __init__(self, copies, room=10**6, committed=0):
        self.loop, self.answers, self.flips, self.rebuilding = FakeLoop(), Counter(), 0, set()
        self._link_free_at = 0.0
        self.memory = [
            Copy(
                {"w": np.zeros((SHARDS * ROWS, WIDTH), np.uint16)},
                {"w": np.zeros(SHARDS * ROWS, np.float32)},
            )
            for _ in range(copies)
        ]
        shards = [
            SimpleNamespace(number=n, info=INFO, rows=slice(n * ROWS, (n + 1) * ROWS))
            for n in range(SHARDS)
        ]
        members = tuple(Member(name, "", b"") for name in ("me", "owner", "other"))
        fetcher = Fetches(self.loop, "me", self)
        fetcher.follow(Roster(members, (Ownership("owner", Serial()),) * SHARDS))
        spool, threads = Spool(room, 0), FakeThreads(self.loop)
        self.copies = WorkingCopies(shards, self.memory, fetcher, spool, threads, lambda: None)
        self.commit(committed)

    def commit(self, step):
        self.committed = step
        self.copies.follow((open_step(step + 1), open_step(step + 2)))

    def compute(self):
        """The next step is decided."""
        self.copies.follow((open_step(self.committed + 2),), open_step(self.committed + 1))

    def ask(self, host, request, then, urgent):
        shard, step, since = request.shard, request.step, request.since
        if step <= self.committed or host in self.rebuilding:
            self.answers["later"] += 1
            return self.loop.later(DIFFERENCE_SECONDS, partial(then, Later(), b""))
        if since is not None and since >= self.committed:
            buffers = weight_coding.difference(reads(shard, since), reads(shard, step))
        else:
            since, buffers = None, weight_coding.whole(reads(shard, step))
        payload = bytearray().join(memoryview(each).cast("B") for each in buffers)
        if self.flips:
            self.flips -= 1
            payload[-9] ^= 1
        self.answers["whole" if since is None else "difference"] += 1
        seconds = WHOLE_SECONDS if since is None else DIFFERENCE_SECONDS
        self._link_free_at = max(self._link_free_at, self.loop.now) + seconds
        answer = partial(then, Weights(since), payload)
        return self.loop.later(self._link_free_at - self.loop.now, answer)

    def send_early(self, shard, step, flips=0):
        old, new = reads(shard, step - 1), reads(shard, step)
        payload = bytearray().join(map(as_bytes, weight_coding.difference(old, new)))
        payload[-9] ^= flips
        self.copies.keep(EarlyDifference(shard, old.hash(), new.hash()), payload, "owner", bool)

    def read(self, step):
        """Begins to read that step's copy, which must take no time on the link."""
        self.copies.aim_at(step)
        self.loop.run()
        copy = self.copies.begin_reading(step)
        assert self.has(copy, step)
        return copy

    def has(self, copy, step):
        weights, quanta = (each["w"] for each in self.memory[copy])
        expected = zip(*(reads(shard, step) for shard in range(SHARDS)), strict=True)
        return all(map(np.array_equal, (weights, quanta), map(np.concatenate, expected)))


@pytest.fixture(autouse=True)
def small_window(monkeypatch):
    monkeypatch.setattr(fetches, "WINDOW_BYTES", 2 * reads(0, 0).weights.nbytes)


@pytest.mark.parametrize("copies", [1, 2])
def test_differences_are_fetched_while_a_leaf_runs_and_serve_either_step(copies):
    scene = Scene(copies)
    scene.loop.run(10)
    for step in range(1, 6):
        copy = scene.read(step + 1)
        scene.commit(step)
        scene.loop.run(1)
        assert scene.copies.ready() == (step + 1, step + 2) and scene.has(copy, step + 1)
        scene.copies.end_reading(copy)
        for each in step + 2, step + 1:
            scene.copies.end_reading(scene.read(each))
    assert scene.answers == {"whole": SHARDS, "difference": 6 * SHARDS}


def test_early_differences_wait_for_their_commit_and_then_need_no_fetch():
    scene = Scene(2)
    scene.loop.run(10)
    scene.answers.clear()
    for shard in range(SHARDS):
        scene.send_early(shard, 3)
    scene.loop.run(10)
    assert scene.has(1, 1) and scene.has(0, 2)
    scene.commit(1)
    scene.read(3)
    assert not scene.answers


def test_a_copy_takes_early_differences_as_they_come_once_no_pass_reads_it():
    scene = Scene(2, room=0)
    scene.loop.run(10)
    scene.answers.clear()
    scene.compute()
    for shard in range(SHARDS):
        scene.send_early(shard, 3)
    scene.loop.run()
    assert scene.has(1, 3) and scene.has(0, 2) and scene.copies.ready() == (2,)
    scene.commit(1)
    assert scene.copies.begin_reading(3) == 1 and not scene.answers


def test_early_differences_wait_for_a_beaten_leaf():
    scene = Scene(2)
    scene.loop.run(10)
    copy = scene.read(1)
    scene.compute()
    for shard in range(SHARDS):
        scene.send_early(shard, 3)
    scene.loop.run(10)
    assert scene.has(copy, 1)
    scene.copies.end_reading(copy)
    scene.loop.run()
    assert scene.has(copy, 3)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_copy_goes_back_to_a_computed_step_that_has_lost_leaves(copies):
    scene = Scene(copies)
    scene.loop.run(10)
    scene.compute()
    for shard in range(SHARDS // 2):
        scene.send_early(shard, 3)
    scene.loop.run(10)
    scene.answers.clear()
    scene.commit(0)
    scene.loop.run(10)
    scene.read(1)
    assert scene.answers == Counter(difference=(copies - 1) * SHARDS // 2)


def test_without_the_delay_the_only_copy_takes_early_differences_and_can_undo_them():
    scene = Scene(1)
    scene.copies.follow((open_step(1),))
    scene.loop.run(10)
    scene.answers.clear()
    scene.copies.follow((), open_step(1))
    for shard in range(SHARDS):
        scene.send_early(shard, 2)
    scene.loop.run(10)
    assert scene.has(0, 2)
    scene.copies.follow((open_step(1),))
    scene.read(1)
    assert not scene.answers


def test_a_copy_with_a_lost_owners_wrong_weights_gets_those_of_its_heir():
    scene = Scene(2)
    scene.loop.run(10)
    scene.compute()
    old, wrong = reads(4, 2), reads(4, 77)
    payload = bytearray().join(map(as_bytes, weight_coding.difference(old, wrong)))
    scene.copies.keep(EarlyDifference(4, old.hash(), wrong.hash()), payload, "owner", bool)
    scene.loop.run()
    scene.commit(1)
    scene.loop.run(10)
    scene.read(3)


def test_an_early_difference_that_is_lost_late_flipped_or_never_committed_does_no_harm():
    scene = Scene(2)
    scene.loop.run(10)
    scene.answers.clear()
    scene.send_early(1, 3, flips=1)
    scene.send_early(2, 9)
    scene.loop.run()
    scene.commit(1)
    scene.send_early(3, 3)
    scene.loop.run(10)
    scene.send_early(4, 3)
    scene.read(3)
    assert scene.answers["whole"] == 1


def test_one_copy_does_not_move_under_a_leaf():
    scene = Scene(1)
    scene.loop.run(10)
    copy = scene.read(1)
    scene.copies.aim_at(2)
    scene.loop.run(10)
    assert scene.copies.begin_reading(2) is None and scene.has(copy, 1)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_joiner_catches_up_though_steps_are_shorter_than_a_whole_fetch(copies):
    scene = Scene(copies, committed=10)
    for step in range(11, 19):
        scene.loop.run(SHARDS * WHOLE_SECONDS / 4)
        ready = scene.copies.ready()
        scene.commit(step)
    assert ready == (18, 19) and scene.answers["whole"] == SHARDS
    assert scene.answers["later"] == 0


def test_with_no_room_for_differences_a_host_works_on_the_older_step():
    scene = Scene(1, room=0)
    for step in range(1, 4):
        scene.loop.run(10)
        assert scene.copies.ready() == (step,)
        scene.copies.end_reading(scene.read(step))
        scene.commit(step)
    assert scene.answers["whole"] == SHARDS and scene.answers["difference"] < 8 * SHARDS


def test_any_host_gives_the_weights_of_an_owner_that_is_rebuilding():
    scene = Scene(2)
    scene.rebuilding.add("owner")
    scene.loop.run(10)
    assert scene.copies.ready() == (1, 2)


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("since", [None, 1])
def test_a_host_gives_what_it_has_in_an_owners_place(copies, since):
    scene, answers = Scene(copies), []
    scene.loop.run(10)
    step = 2 if since else 1
    request = FetchWeights(3, step, since, reads(3, step).hash())
    assert scene.copies.serve(request, lambda *answer: answers.append(answer))
    assert not scene.copies.serve(FetchWeights(3, 3, 2, reads(3, 3).hash()), print)
    scene.loop.run()
    ((answer, (payload,)),), rows = answers, Rows(*map(np.copy, reads(3, 1)))
    (weight_coding.apply if since else weight_coding.read_whole)(rows, payload)
    assert answer == Weights(since) and rows.hash() == request.hash


def test_a_host_copies_only_so_much_for_others_until_its_links_have_sent_it(monkeypatch):
    scene, answers = Scene(1), []
    scene.loop.run(10)
    monkeypatch.setattr("samebits.fleet.host.weights.SERVED_BYTES", 2 * reads(3, 1).weights.nbytes)

    def asks():
        request = FetchWeights(3, 1, None, reads(3, 1).hash())
        return scene.copies.serve(request, lambda *answer: answers.append(answer))

    assert [asks(), asks(), asks()] == [True, True, False]
    scene.loop.run()
    assert len(answers) == 2 and not asks()
    answers.clear()
    assert asks()


@pytest.mark.parametrize("copies", [1, 2])
def test_a_flipped_difference_is_found_before_a_leaf_reads_it(copies):
    scene = Scene(copies)
    scene.loop.run(10)
    scene.flips = 1
    scene.commit(1)
    scene.loop.run(10)
    scene.copies.aim_at(3)
    scene.loop.run(10)
    scene.read(3)
    assert scene.answers["whole"] == SHARDS + 1


def test_weights_that_are_wrong_again_and_again_are_an_error():
    scene = Scene(2)
    scene.flips = 10**6
    with pytest.raises(Diverged, match="from owner, but 6 times"):
        scene.loop.run(1000)


def test_a_check_finds_a_flip_in_weights_or_quanta():
    for kind in range(2):
        scene = Scene(1)
        scene.loop.run(10)
        copy = scene.read(1)
        scene.memory[copy][kind]["w"].view(np.uint8).reshape(-1)[-1] ^= 1
        scene.copies.check(copy, pytest.fail)
        with pytest.raises(Diverged, match="copy of w changed in memory"):
            scene.loop.run()
