"""Each prepared difference reaches each running host once, and a late owner's goes down a tree."""

import random
from collections import Counter, defaultdict, deque
from functools import partial

import pytest

from samebits.fleet.host import early_differences
from samebits.fleet.host.early_differences import BRANCHES, TREE_SECONDS, EarlyDifferences
from samebits.fleet.messages import (
    Commit,
    Hashes,
    Member,
    OpenStep,
    Ownership,
    Prepared,
    Roster,
    Serial,
    TryId,
)
from samebits.fleet.transfers import Done, FetchWeights, Weights
from samebits.optim.quanta import FIRST_TRY
from tests.fleet.host.fakes import FakeLoop

ID = TryId(5, b"")


class Host:
    """Its link carries one message at a time, at that `rate`."""

    def __init__(self, fleet, name):
        self.fleet, self.name, self.rate, self.is_lost = fleet, name, 100.0, False
        self.early = EarlyDifferences(fleet.loop, name, self, self._ask_owner)
        self.facts, self.asked, self.sent = [], [], 0
        self._queue, self._is_sending = deque(), False

    def prepare(self, shard, new=b"new"):
        weights = *[b"old"] * self.fleet.delay, new
        self.facts = [each for each in self.facts if each.shard != shard]
        self.facts.append(Prepared(shard, Serial(), ID, b"", Hashes(b"", weights)))
        self.early.follow(self.fleet.roster, self.fleet.commit, self.facts)

    def send(self, host, request, payload, nbytes, then):
        self._queue.append((self.fleet.hosts[host], request, payload, nbytes, then))
        self.fleet.loop.soon(self._send_next)

    def ask(self, host, request, then):
        tell = partial(self.fleet.hosts[host].early.on_has_sent, self.name, request)
        self.fleet.loop.later(self.fleet.latency, tell)

    def _ask_owner(self, request, reply):
        self.asked.append(request)
        reply(Weights(request.since), [bytes(self.fleet.sizes[request.shard])])

    def _send_next(self):
        while self._queue and not self._is_sending:
            to, request, payload, nbytes, then = self._queue.popleft()
            if to.is_lost or not (parts := payload()):
                then(None, b"")
                continue
            self._is_sending, self.sent = True, self.sent + (to is not self)
            seconds = 0 if to is self else nbytes / self.rate
            self.fleet.loop.later(seconds, partial(self._on_sent, to, request, parts, then))

    def _on_sent(self, to, request, parts, then):
        def arrive():
            self.fleet.got[request.shard, request.new][to.name].append(self.fleet.loop.now)
            to.early.on_difference(request, b"".join(parts))
            then(Done(), b"")

        self._is_sending = False
        self.fleet.loop.later(self.fleet.latency, arrive)
        self._send_next()


class Fleet:
    """`owners` has each shard's. One more member is still starting."""

    def __init__(self, owners, delay=1):
        self.loop, self.delay, self.latency = FakeLoop(), delay, 0.0
        names = tuple(dict.fromkeys(owners))
        members = tuple(Member(name, "", b"") for name in (*names, "new"))
        self.roster = Roster(members, tuple(Ownership(x, Serial()) for x in owners), names)
        read = (b"older" if delay else b"old",) * len(owners)
        self.commit = Commit(4, (), open=(OpenStep(ID, FIRST_TRY, read),))
        self.hosts = {name: Host(self, name) for name in names}
        self.sizes, self.got = [1] * len(owners), defaultdict(partial(defaultdict, list))
        for host in self.hosts.values():
            host.early.follow(self.roster, self.commit, [])

    def has_each_once(self, shard):
        return Counter(map(len, self.got[shard, b"new"].values())) == {1: len(self.hosts)}

    def last_arrival(self, shard):
        return max(map(max, self.got[shard, b"new"].values()))


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    monkeypatch.setattr(early_differences, "random", random.Random(0))


def all_but_one_are_done(count=64):
    """The last host's link is ten times slower."""
    fleet = Fleet([f"h{number}" for number in range(count)])
    *others, last = fleet.hosts.values()
    last.rate /= 10
    for shard, host in enumerate(others):
        fleet.loop.later(shard / 10, partial(host.prepare, shard))
    return fleet, last, count - 1


@pytest.mark.parametrize("delay", [0, 1])
def test_only_a_shard_that_has_changed_is_sent_and_only_once(delay):
    fleet = Fleet(["me", "me", "other"], delay)
    me = fleet.hosts["me"]
    me.prepare(0)
    me.prepare(1, new=b"old")
    fleet.loop.run(10)
    assert me.asked == [FetchWeights(0, 6 + delay, 5 + delay, b"new")]
    assert fleet.has_each_once(0) and len(fleet.got) == 1


def test_a_slow_last_owner_sends_few_copies_and_the_quickest_hosts_pass_them_on():
    fleet, last, shard = all_but_one_are_done()
    fleet.loop.run(20)
    before = {name: host.sent for name, host in fleet.hosts.items()}
    last.prepare(shard)
    fleet.loop.run(20)
    assert all(map(fleet.has_each_once, range(shard + 1)))
    assert last.sent - before[last.name] == BRANCHES
    assert fleet.last_arrival(shard) - 20 < 1.25 * BRANCHES / last.rate
    helpers = {int(name[1:]) for name, host in fleet.hosts.items() if host.sent > before[name]}
    assert max(helpers - {shard}) < 32


def test_what_is_still_queued_once_half_are_done_goes_down_a_tree():
    fleet, last, shard = all_but_one_are_done()
    fleet.loop.run(2)
    last.prepare(shard)
    fleet.loop.run(20)
    assert fleet.has_each_once(shard) and BRANCHES < last.sent < 30


def test_a_fetch_waits_for_a_difference_that_is_on_its_way_and_the_next_one_does_not():
    fleet, last, shard = all_but_one_are_done()
    fleet.loop.run(20)
    for host in list(fleet.hosts.values())[:16]:
        host.is_lost = True
    last.prepare(shard)
    request, answers = FetchWeights(shard, 7, 6, b"new"), []
    assert last.early.puts_off("h40", request, lambda answer, _: answers.append(answer))
    assert not last.early.puts_off("new", request, pytest.fail)
    assert not last.early.puts_off("h41", FetchWeights(shard, 7, None, b"new"), pytest.fail)
    fleet.loop.run(BRANCHES / last.rate + TREE_SECONDS + 0.1)
    assert answers == [Done()] and not last.early.puts_off("h40", request, pytest.fail)


def test_a_later_difference_ends_what_is_left_of_an_earlier_one():
    fleet = Fleet(["me", "a", "b"])
    fleet.hosts["me"].prepare(0, new=b"first")
    fleet.hosts["me"].prepare(0)
    fleet.loop.run(10)
    assert list(fleet.got) == [(0, b"new")] and fleet.has_each_once(0)
