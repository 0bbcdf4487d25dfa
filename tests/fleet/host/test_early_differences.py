"""Each prepared difference goes once to each running host, and not once the table names it."""

import pytest
from msgspec.structs import replace

from samebits.fleet.host.early_differences import EarlyDifferences
from samebits.fleet.messages import (
    Commit,
    Hashes,
    Member,
    OpenStep,
    Prepared,
    Roster,
    Serial,
    TryId,
)
from samebits.fleet.transfers import EarlyDifference, FetchWeights, Weights
from samebits.optim.quanta import FIRST_TRY
from tests.fleet.host.fakes import FakeRequests

ROSTER = Roster(
    tuple(Member(name, "", b"") for name in ("me", "other", "new")), (), ("me", "other")
)


def prepared(shard, *weights):
    return Prepared(shard, Serial(), TryId(5, b""), b"", Hashes(b"", weights))


@pytest.mark.parametrize("is_ahead", [False, True])
@pytest.mark.parametrize("delay", [0, 1])
def test_a_difference_is_sent_once_and_only_until_hosts_fetch_it(delay, is_ahead):
    requests, asked = FakeRequests(), []

    def ask_owner(request, reply):
        asked.append(request)
        reply(Weights(request.since), [b"code"])

    early = EarlyDifferences(requests, ask_owner)
    read = b"older" if delay else b"old", b"frozen"
    commit = Commit(4, (), open=(OpenStep(TryId(5, b""), FIRST_TRY, read),))
    facts = [prepared(0, *[b"old"] * delay, b"new"), prepared(1, *[b"frozen"] * (1 + delay))]
    for _ in range(2):
        early.follow(ROSTER, commit, facts)
    sent = requests.take()
    assert asked == [FetchWeights(0, 6 + delay, 5 + delay, b"new")]
    assert [each.host for each in sent] == ["me", "other"]
    assert {each.request for each in sent} == {EarlyDifference(0, b"old", b"new")}
    assert sent[0].payload() == [b"code"]
    if is_ahead:
        early.follow(ROSTER, replace(commit, ahead=commit.open[0]), facts)
    else:
        early.follow(ROSTER, commit, [])
    assert sent[1].payload() is None
