from samebits.fleet.host.fetches import REFUND_SECONDS, RELAY_SECONDS, Fetches
from samebits.fleet.messages import Member, Ownership, Roster, Serial
from samebits.fleet.transfers import FetchWeights, Later, Weights
from tests.fleet.host.fakes import FakeLoop, FakeRequests


def test_whole_weights_come_from_other_owners_while_one_is_late_with_an_answer():
    loop, requests = FakeLoop(), FakeRequests()
    fetches = Fetches(loop, "joiner", requests)
    members = tuple(Member(name, "", b"") for name in ("slow", "quick", "joiner", "other joiner"))
    fetches.follow(
        Roster(members, tuple(Ownership(x, Serial()) for x in ("slow", "slow", "quick")))
    )

    def ask(shard, since=None):
        fetches.fetch(FetchWeights(shard, 5, since, b""), 1, lambda *_: None)
        return requests.take()[0]

    first = ask(0)
    loop.run(REFUND_SECONDS)
    assert (first.host, ask(1).host, ask(1, since=4).host) == ("slow", "quick", "slow")
    first.then(Weights(None), b"")
    assert ask(1).host == "slow"


def late_differences(shards):
    """Each of eight hosts owns one shard, and none has answered in time."""
    loop, requests, got = FakeLoop(), FakeRequests(), []
    names = tuple(f"h{number}" for number in range(8))
    fetches = Fetches(loop, "h7", requests)
    members = tuple(Member(name, "", b"") for name in names)
    fetches.follow(Roster(members, tuple(Ownership(x, Serial()) for x in names), names))
    for shard in range(shards):
        fetches.fetch(FetchWeights(shard, 5, 4, b""), 1, lambda found, _: got.append(found))
    first = requests.take()
    loop.run(REFUND_SECONDS)
    return loop, requests, first, got


def test_a_late_difference_is_asked_of_other_hosts_in_turn_and_the_first_answer_counts():
    loop, requests, (first,), got = late_differences(1)
    (refusing,) = requests.take()
    refusing.then(Later(), b"")
    loop.run(RELAY_SECONDS)
    (relay,) = requests.take()
    assert not {refusing.host, relay.host} & {"h0", "h7"} and relay.request == first.request
    relay.then(Weights(4), b"relayed")
    first.then(Weights(4), b"late")
    loop.run(10)
    assert got == [(relay.host, Weights(4), b"relayed")] and not requests.take()


def test_an_owner_is_overdue_until_it_answers():
    loop, requests = FakeLoop(), FakeRequests()
    fetches = Fetches(loop, "a", requests)
    fetches.follow(Roster((Member("b", "", b""),), (Ownership("b", Serial()),)))
    fetches.fetch(FetchWeights(0, 5, 4, b""), 1, lambda *_: None)
    assert fetches.overdue() == ()
    loop.run(REFUND_SECONDS)
    assert fetches.overdue() == ("b",)
    requests.take()[0].then(Weights(4), b"")
    assert fetches.overdue() == ()


def test_a_host_to_which_most_owners_are_late_asks_for_nothing_twice():
    loop, requests, first, got = late_differences(6)
    for sent in requests.take():  # of those that were the first to be late
        sent.then(Later(), b"")
    loop.run(10)
    assert not requests.take()
    for sent in first:
        sent.then(Weights(4), b"")
    loop.run(10)
    assert len(got) == 6 and not requests.take()
