"""Each prepared difference goes once to each running host, and not after its commit."""

from samebits.fleet.host.early_differences import EarlyDifferences
from samebits.fleet.messages import Hashes, Member, Prepared, Roster, Serial, TryId
from samebits.fleet.transfers import EarlyDifference, FetchWeights, Weights
from tests.fleet.host.fakes import FakeRequests

ROSTER = Roster(
    tuple(Member(name, "", b"") for name in ("me", "other", "new")), (), ("me", "other")
)


def prepared(shard, *weights):
    return Prepared(shard, Serial(), TryId(5, b""), b"", Hashes(b"", weights))


def test_a_difference_is_sent_once_and_only_until_its_commit():
    requests, asked = FakeRequests(), []

    def ask_owner(request, reply):
        asked.append(request)
        reply(Weights(request.since), [b"code"])

    early = EarlyDifferences(requests, ask_owner)
    facts = [prepared(0, b"old", b"new"), prepared(1, b"frozen", b"frozen")]
    for _ in range(2):
        early.follow(ROSTER, facts)
    sent = requests.take()
    assert asked == [FetchWeights(0, 7, 6, b"new")]
    assert [each.host for each in sent] == ["me", "other"]
    assert {each.request for each in sent} == {EarlyDifference(0, b"old", b"new")}
    assert sent[0].payload() == [b"code"]
    early.follow(ROSTER, [])
    assert sent[1].payload() is None
