"""Windows on an imagined link, with a clock of its own."""

import heapq
import random

import pytest

from samebits.transport.window import ACK_BYTES, LEAST_BYTES, Window

PEERS = 15
MB = 1e6


class Wire:
    """One queue that empties at `rate`. Each window always has frames of `size` waiting for it."""

    def __init__(self, rate, round_trip, size, windows=1):
        self.rate, self.round_trip, self.size = rate, round_trip, size
        self.windows = [Window() for _ in range(windows)]
        self.now = self._free_at = 0.0
        self._acks = []
        self._added, self._left = [0] * windows, [0] * windows

    def run(self, seconds):
        """Each window's share of what the link could carry, and the longest queue in bytes."""
        end, before, longest = self.now + seconds, list(self._left), 0
        for index in range(len(self.windows)):
            self._send(index)
        while self.now < end:
            self.now, index, peer = heapq.heappop(self._acks)
            self.windows[index].ack(peer, self.now, self.round_trip)
            self._send(index)
            longest = max(longest, (self._free_at - self.now) * self.rate)
        sent = [(now - then) * self.size for now, then in zip(self._left, before, strict=True)]
        return [each / self.rate / seconds for each in sent], longest

    def _send(self, index):
        window = self.windows[index]
        while self._added[index] < self._left[index] + 1000:
            peer = self._added[index] % PEERS
            window.add(peer, self.size, peer)
            self._added[index] += 1
        for peer, asks in window.release(self.now):
            self._left[index] += 1
            self._free_at = max(self._free_at, self.now) + self.size / self.rate
            if asks:
                heapq.heappush(self._acks, (self._free_at + self.round_trip, index, peer))


@pytest.mark.parametrize("size", [10_000, 160_000, 5_000_000])
@pytest.mark.parametrize(
    ("rate", "round_trip"), [(30 * MB, 0.003), (1250 * MB, 0.001), (125 * MB, 0.08)]
)
def test_it_fills_the_link_and_keeps_its_queue_short(rate, round_trip, size):
    wire = Wire(rate, round_trip, size)
    wire.run(3)
    (share,), longest = wire.run(3)
    assert share > 0.94
    assert longest < LEAST_BYTES + rate * (0.03 + round_trip) + 3 * max(size, ACK_BYTES)


def test_a_large_window_asks_for_few_acks():
    window = Window()
    window.size = 160 * ACK_BYTES
    for _ in range(200):
        window.add(1, ACK_BYTES, None)
    assert [asks for _, asks in window.release(0)] == ([False] * 9 + [True]) * 16


def test_several_frames_leave_at_once_however_large():
    window = Window()
    for number in range(5):
        window.add(1, 100 * LEAST_BYTES, number)
    assert [number for number, _ in window.release(0)] == [0, 1, 2]


def test_it_follows_a_link_that_slows_down_and_recovers():
    wire = Wire(1000 * MB, 0.001, 100_000)
    wire.run(1)
    assert wire.windows[0].size > 10 * MB
    wire.rate = 20 * MB
    wire.run(5)
    assert wire.run(1)[1] < 1.5 * MB
    wire.rate = 1000 * MB
    assert wire.run(1)[0][0] > 0.94


def test_ranks_get_equal_shares_of_a_link_that_one_had_to_itself():
    wire = Wire(500 * MB, 0.001, 160_000, windows=4)
    wire.windows[0].size = 20 * MB
    wire.run(5)
    assert wire.run(1)[0] == pytest.approx([0.25] * 4, rel=0.1)


@pytest.mark.parametrize(("rate", "size"), [(125 * MB, 160_000), (1250 * MB, 2_500_000)])
def test_the_rank_that_starts_behind_the_others_queues_gets_no_more(rate, size):
    wire = Wire(rate, 0.001, size, windows=16)
    wire.run(5)
    assert wire.run(3)[0] == pytest.approx([1 / 16] * 16, rel=0.1)


def test_quick_acks_dont_grow_a_window_that_held_nothing_back():
    window = Window()
    for second in range(100):
        window.add(1, ACK_BYTES, None)
        assert list(window.release(second)) == [(None, True)]
        window.ack(1, second + 0.001, 0.001)
    assert window.size == LEAST_BYTES


@pytest.mark.parametrize("seed", range(20))
def test_every_frame_leaves_in_order_whenever_acks_come(seed):
    rng, window, now = random.Random(seed), Window(), 0.0
    peers = [rng.randrange(PEERS) for _ in range(300)]
    for number, peer in enumerate(peers):
        window.add(peer, int(2 ** rng.uniform(0, 23)) - 1, number)
    left, owed = [], []
    while True:
        for number, asks in window.release(now):
            left.append(number)
            owed += [peers[number]] * asks
        if not owed:
            break
        now += rng.choice([0, 1e-6, 0.01, 60])
        window.ack(owed.pop(rng.randrange(len(owed))), now, 0.001)
    assert left == list(range(300))
    assert not any(map(window.awaits, range(PEERS)))
