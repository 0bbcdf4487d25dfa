"""A host says each fact until the leader has heard it, and all of them to a new leader."""

from types import SimpleNamespace

import pytest

from samebits.fleet import messages as m
from samebits.fleet.host import reports
from tests.fleet.host.fakes import FakeLoop

ROSTER, COMMIT = m.Roster((), ()), m.Commit(0, ())
WRITTEN = [m.Written(shard, m.Serial(), 1, ()) for shard in range(2)]


@pytest.fixture
def host(monkeypatch):
    host = SimpleNamespace(loop=FakeLoop(), facts=[], sent=[], seen=m.Serial())
    monkeypatch.setattr(reports, "time", SimpleNamespace(monotonic=lambda: host.loop.now))
    state = lambda: m.Report(0, host.seen, tuple(host.facts))  # noqa: E731
    host.reports = reports.Reports(host.loop, state, host.sent.append)
    return host


def hear(host, heard, generation=1):
    host.seen = m.Serial(generation, 1)
    host.reports.follow(m.Table(host.seen, heard, ROSTER, COMMIT))
    host.loop.run(1)
    return host.sent[-1]


def test_facts_are_said_until_they_are_heard(host):
    host.loop.run(5)
    assert host.sent == []
    host.facts.append(WRITTEN[0])
    first = hear(host, 0)
    host.facts.append(WRITTEN[1])
    second = hear(host, first.number)
    assert (first.facts, first.roster) == ((WRITTEN[0],), ROSTER)
    assert (second.facts, second.roster) == ((WRITTEN[1],), None)
    assert hear(host, second.number).facts == ()
    to_a_new_leader = hear(host, 0, generation=2)
    assert (to_a_new_leader.facts, to_a_new_leader.commit) == (tuple(WRITTEN), COMMIT)


def test_a_stream_of_frames_makes_few_reports(host):
    hear(host, 0)
    host.sent.clear()
    for leaf in range(200):
        host.facts[:] = [m.Added(0, m.Serial(), m.TryId(1, b""), bytes([leaf]))]
        host.reports.soon()
        host.loop.run(0.01)
    assert 2 <= len(host.sent) <= 2 / reports.QUIET_SECONDS + 1


def busy_with_thousands_of_shards(host, seconds):
    for _ in range(seconds * 100):
        host.facts.append(m.Written(len(host.facts), m.Serial(), 1, ()))
        host.reports.soon()
        host.loop.run(0.01)


def test_a_late_leader_gets_few_copies_of_a_long_report(host):
    host.facts += [m.Written(shard, m.Serial(), 1, ()) for shard in range(6000)]
    hear(host, 0)
    busy_with_thousands_of_shards(host, 10)
    assert 2 <= len(host.sent) <= 5  # More than one, since the first may have been lost.


@pytest.mark.parametrize("is_new", [False, True])
def test_an_answer_or_a_new_leader_gets_the_news_at_once(host, is_new):
    host.facts += [m.Written(shard, m.Serial(), 1, ()) for shard in range(3000)]
    hear(host, 0)
    busy_with_thousands_of_shards(host, 4)
    last = host.sent[-1]
    answer = hear(host, 0, generation=2) if is_new else hear(host, last.number)
    assert answer.number > last.number and host.facts[-1] in host.sent[last.number].facts
