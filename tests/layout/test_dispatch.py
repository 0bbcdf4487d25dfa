"""Every leaf is given exactly once, whoever asks when."""

import heapq

import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.layout.dispatch import Dispatcher

SECONDS = st.one_of(st.just(0.0), st.floats(1e-6, 1e4))


@given(st.data(), st.integers(1, 6), st.lists(st.integers(1, 9), min_size=1, max_size=5))
@pytest.mark.parametrize("delay", [0, 1])
def test_every_leaf_is_given_once_whatever_the_order_and_the_times(delay, data, replicas, batches):
    first = data.draw(st.sampled_from([1, 5000]))  # as after a resume
    leaves = dict(enumerate(batches, first))
    dispatcher, at, now = Dispatcher(replicas), [first] * replicas, 0.0
    given_out = {step: [] for step in leaves}
    while may_ask := [x for x, step in enumerate(at) if step in leaves and step <= min(at) + delay]:
        replica = data.draw(st.sampled_from(may_ask))
        step, now = at[replica], now + data.draw(SECONDS)
        times = data.draw(SECONDS), data.draw(SECONDS)
        if (leaf := dispatcher.claim(replica, step, leaves[step], now, *times)) is None:
            at[replica] += 1
        else:
            given_out[step].append(leaf)
    assert given_out == {step: list(range(count)) for step, count in leaves.items()}
    assert not dispatcher._given


def simulate(paces, leaves, steps):
    """Each step's leaves by replica, and its seconds. A replica asks as its backward pass begins.

    `paces` gives each replica's seconds for a leaf, by step.
    """
    dispatcher, began, found = Dispatcher(len(paces(1))), 0.0, []
    news = [0.0] * len(paces(1))
    for step in range(1, steps + 1):
        pace, end = paces(step), began
        taken, asking = [0] * len(pace), [(began, x, 0.0) for x in range(len(pace))]
        while asking:
            now, replica, busy = heapq.heappop(asking)
            leaf = dispatcher.claim(replica, step, leaves, now, busy, news[replica])
            news[replica], end = 0.0, max(end, now + busy)
            if leaf is not None:
                taken[replica] += 1
                news[replica] = pace[replica]
                forward = pace[replica] / 3
                heapq.heappush(asking, (now + busy + forward, replica, pace[replica] - forward))
        found.append((taken, end - began))
        began = end
    return found


@pytest.mark.parametrize("leaves", [8, 15, 16, 17])
def test_equal_replicas_take_equal_parts(leaves):
    for taken, _ in simulate(lambda _: [1.0] * 8, leaves, 4):
        assert sum(taken) == leaves and max(taken) - min(taken) <= 1


def test_a_slow_replica_takes_no_leaf_that_the_step_would_wait_for():
    taken, seconds = simulate(lambda _: [1.0] * 9 + [2.0] * 3, 30, 3)[-1]
    assert taken == [3] * 9 + [1] * 3 and seconds == pytest.approx(3)
    assert simulate(lambda _: [5.0, 1.0, 1.0], 6, 3)[-1] == ([0, 3, 3], pytest.approx(3))


def test_a_replica_that_sat_out_is_tried_again_and_then_gets_its_part():
    found = simulate(lambda step: [5.0 if step < 3 else 1.0, 1.0, 1.0], 6, 60)
    assert found[2][0] == [0, 3, 3] and found[-1][0] == [2, 2, 2]
