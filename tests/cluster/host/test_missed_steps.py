"""A host that was cut off from a fleet returns to the same generation, with no new `Started`."""

from samebits.cluster.host.launch import News
from samebits.cluster.protocol.messages import Committed, Notice
from samebits.cluster.protocol.plans import Orders
from samebits.results.record import StepRecord


def test_a_caller_is_told_which_steps_its_host_has_missed():
    events = []
    news = News(events.append)
    for step in 1, 2, 2, 6, 4, 7:
        news.add(Committed(0, Orders(step), (StepRecord(step, 1.0, 1.0, 1, 1.0, "0" * 32),)))
    first, second, notice, *rest = events
    assert [record.step for record in (first, second, *rest)] == [1, 2, 6, 7]
    assert isinstance(notice, Notice) and "the steps after 2 and before 6" in notice.text
