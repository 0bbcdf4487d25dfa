from samebits.fleet.host.fetches import REFUND_SECONDS, Fetches
from samebits.fleet.messages import Member, Ownership, Roster, Serial
from samebits.fleet.transfers import FetchWeights, Weights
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
