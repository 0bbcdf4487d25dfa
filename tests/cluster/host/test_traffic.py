"""A transfer that gets on is a move for the watchdog, and a store's small talk is none."""

import socket
from contextlib import suppress
from types import SimpleNamespace

import pytest

from samebits.cluster.host.activity import FULL_SAVE, TICK, ActivityCounters
from samebits.cluster.host.traffic import FEWEST_BYTES, Traffic, TrafficMeter


@pytest.fixture
def ends():
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = socket.create_connection(server.getsockname())
        with client, server.accept()[0] as served:
            yield client, served


def carry(source, target, size):
    source.sendall(bytes(size))
    target.recv(size, socket.MSG_WAITALL)


def test_a_trickle_counts_once_it_is_longer_than_a_small_reply(ends):
    meter = TrafficMeter()
    meter.look()
    for piece in range(1, 9):
        carry(*ends, FEWEST_BYTES // 4)
        assert meter.look().is_receiving == (piece >= 4)
    assert not meter.look().is_receiving


def test_small_requests_never_add_up_to_a_transfer(ends):
    meter = TrafficMeter()
    for _ in range(100):
        for way in ends, ends[::-1]:
            carry(*way, 1000)
            assert not any(meter.look())


def test_an_uploads_clock_stands_still_while_its_host_sends():
    counters, loop = ActivityCounters(1), SimpleNamespace(later=lambda *_: None)

    def after_ticks(traffic):
        counters._meter = SimpleNamespace(look=lambda: traffic)
        counters.watch_traffic(loop, 1.0)
        *_, last = (counters.sample() for _ in range(10))
        return last.upload_wait, last.moves

    with counters.uploading(FULL_SAVE):
        assert after_ticks(Traffic(True, False)) == (TICK, 1)
        assert after_ticks(Traffic(False, False)) == (11 * TICK, 1)
        assert after_ticks(Traffic(False, True)) == (21 * TICK, 2)


def test_a_link_that_recovers_hides_no_other_that_loses_packets():
    counters, named = ActivityCounters(1), []
    for rank, is_resending in (3, True), (0, True), (3, False), (0, False):
        counters.note_resends(rank, is_resending)
        named.append(counters.sample().resends_to)
    assert named == [3, 0, 0, None]


def test_a_fleets_upload_is_timed_until_it_ends_in_either_way():
    counters = ActivityCounters(1)
    with suppress(OSError), counters.one_upload(is_increment=True):
        assert counters.sample().upload_wait == TICK
        raise OSError
    assert counters.sample().upload_wait == 0
