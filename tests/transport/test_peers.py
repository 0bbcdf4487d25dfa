"""Hosts in one loop, which ask each other for their payloads' reverse."""

import os
import socket
import threading
import weakref
from contextlib import ExitStack, suppress
from functools import partial

import pytest

from samebits.system.limits import raise_file_limit
from samebits.system.loop import Loop
from samebits.transport import chunks, intake, peers
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.chunks import Kind
from samebits.transport.frames import Tag
from samebits.transport.key_pairs import KeyPair
from samebits.transport.peers import Peers

FAILED = "failed"
MIB = 1 << 20
SHORT = 0.4  # a time-out that a test waits for


class Fleet:
    def __init__(self, stack):
        self.loop, self.stack = Loop(), stack
        stack.callback(self.loop.close)
        self.hosts, self.members, self.asked = {}, {}, []
        self.loop.throw(TimeoutError("the test hangs"), 120)

    def add(self, name, timeout=60.0, on_request=None, fleet=1, secret=b"secret"):
        sock = self.stack.enter_context(listen(Address(LOOPBACK, 0)))
        pair = KeyPair(os.urandom(32))
        host = Peers(
            self.loop, sock, name, secret, pair, fleet, timeout, on_request or self.reverse
        )
        self.stack.callback(host.close)
        self.hosts[name] = host
        self.members[name] = address_of(sock), pair.public
        return host

    def introduce(self):
        for host in self.hosts.values():
            host.set_members(self.members)

    def reverse(self, host, header, payload, answer):
        self.asked.append((host, header))
        answer(header[::-1], [bytes(payload)[::-1]])

    def ask(self, asker, host, header=b"", parts=(), urgent=False, rank=0):
        """A list that gets the request's outcomes."""
        outcomes = []
        self.hosts[asker].request(
            host,
            header,
            lambda: parts,
            sum(map(len, parts)),
            lambda header, payload: outcomes.append((header, bytes(payload))),
            lambda: outcomes.append(FAILED),
            urgent,
            rank,
        )
        assert not outcomes
        return outcomes

    def wait(self, *outcomes):
        self.loop.run(lambda: all(outcomes))

    def ticks(self, host, count):
        """Run for so many of the host's ticks, however late they are."""
        for _ in range(count):
            passed = []
            self.loop.later(self.hosts[host]._tick_seconds, lambda passed=passed: passed.append(1))
            self.wait(passed)

    def add_mute(self, name):
        """A member whose kernel accepts connections, as a paused process's does."""
        sock = self.stack.enter_context(listen(Address(LOOPBACK, 0)))
        self.members[name] = address_of(sock), bytes(32)

    def insist(self, asker, host, parts):
        """Asks again after each failure. A list that gets the answer, and one for the failures."""
        answers, failures = [], []

        def ask():
            size = sum(map(len, parts))
            on_answer = lambda _, payload: answers.append(bytes(payload))  # noqa: E731
            self.hosts[asker].request(host, b"", lambda: parts, size, on_answer, failed)

        def failed():
            failures.append(1)
            ask()

        ask()
        return answers, failures


class Relay:
    """Stands before a host. Of each connection it passes `most` bytes to it, and as many back.

    It passes a `packet` at a time. Once its `queue` is full, the sender's window closes.
    """

    def __init__(self, fleet, name):
        self.most = {"to": float("inf"), "back": float("inf")}
        self.packet = self.queue = 1 << 16
        self.passed, self.socks = 0, []
        self._fleet, (self._real, key) = fleet, fleet.members[name]
        self._front = fleet.stack.enter_context(listen(Address(LOOPBACK, 0)))
        self._pumps = []
        fleet.members[name] = address_of(self._front), key
        fleet.loop.watch(self._front, self._accept)
        self._pump()

    def _accept(self, _):
        near, far = self._front.accept()[0], socket.create_connection(self._real)
        self.socks += map(self._fleet.stack.enter_context, (near, far))
        self._pumps += [self._copy(near, far, "to"), self._copy(far, near, "back")]

    def _copy(self, source, target, way):
        count, data = 0, b""
        while True:
            with suppress(OSError):
                if (room := min(self.queue, self.most[way] - count) - len(data)) > 0:
                    data += source.recv(room, socket.MSG_DONTWAIT)
            with suppress(OSError):
                sent = target.send(data[: self.packet], socket.MSG_DONTWAIT)
                data = data[sent:]
                count += sent
                self.passed += sent
            yield

    def _pump(self):
        """In the hosts' own loop, so that it is never later than they are."""
        for each in self._pumps:
            next(each)
        self._fleet.loop.later(0.002, self._pump)


@pytest.fixture
def fleet():
    with ExitStack() as stack:
        yield Fleet(stack)


@pytest.mark.parametrize("host", ["a", "b"])
def test_requests_of_any_size_get_their_answers(fleet, host):
    fleet.add("a")
    fleet.add("b")
    fleet.introduce()
    sizes = [(), (1,), (0, 5, 0), (512 << 10,), (700_001, 3, 2_000_000), (20 << 20,), (9,) * 900]
    sent = [[os.urandom(size) for size in each] for each in sizes]
    asked = [fleet.ask("a", host, b"n%d" % n, parts, n % 3 == 0) for n, parts in enumerate(sent)]
    fleet.wait(*asked)
    assert asked == [[(b"%dn" % n, b"".join(parts)[::-1])] for n, parts in enumerate(sent)]
    assert {asker for asker, _ in fleet.asked} == {"a"}


def test_links_are_made_on_demand_and_again_after_a_failure_that_ends_only_their_requests(fleet):
    held = []
    a, _, _ = fleet.add("a"), fleet.add("b"), fleet.add("idle")
    fleet.add("c", on_request=lambda *request: held.append(request[-1]))
    relay = Relay(fleet, "b")
    relay.most["to"] = 10_000
    fleet.introduce()
    other, cut = fleet.ask("a", "c"), [fleet.ask("a", "b", b"", [bytes(9 * MIB)]) for _ in range(4)]
    fleet.loop.run(lambda: held and relay.passed >= 10_000)
    for sock in relay.socks:
        sock.shutdown(socket.SHUT_RDWR)
    fleet.wait(*cut)
    relay.most["to"] = float("inf")
    again = fleet.ask("a", "b", b"again")
    threading.Thread(target=held[0], args=[b"late", []]).start()
    fleet.wait(other, again)
    assert (cut, other, again) == ([[FAILED]] * 4, [(b"late", b"")], [(b"niaga", b"")])
    assert not fleet.hosts["idle"]._accepted and not a.stalled() and a._in_flight == 0


def test_payloads_are_made_off_the_loop_and_only_as_the_limits_allow(fleet, monkeypatch):
    monkeypatch.setattr(peers, "SILENT_TICKS", 10**6)
    monkeypatch.setattr(peers, "IN_FLIGHT_BYTES", 6 * MIB)
    monkeypatch.setattr(peers, "PEER_BYTES", 4 * MIB)
    a, held, made, done = fleet.add("a"), [], [], []
    for name in "bc":
        fleet.add(name, on_request=lambda *request: held.append(request[-1]))
    fleet.introduce()

    def make():
        assert threading.current_thread() is not threading.main_thread()
        made.append(1)
        return [bytes(MIB)]

    for name in "b" * 10 + "c" * 10:
        a.request(name, b"", make, MIB, lambda *_, name=name: done.append(name), pytest.fail)
    for answered in range(20):
        fleet.loop.run(lambda n=answered: len(done) == n and len(held) == len(made) > n)
        assert len(made) <= answered + 6
        assert all(peer.in_flight <= 4 * MIB for peer in a._peers.values())
        held[answered](b"", [])
    fleet.loop.run(lambda: len(done) == 20)
    assert done[:12].count("c") >= 4  # They take turns.


def test_a_payload_that_cant_be_made_fails_only_its_request(fleet):
    a, failed = fleet.add("a"), []
    fleet.add("b")
    fleet.introduce()
    for host, size in (("a", 0), ("b", 0), ("b", MIB)):
        a.request(host, b"", lambda: None, size, pytest.fail, lambda: failed.append(1))
    sound = fleet.ask("a", "b", b"x")
    fleet.loop.run(lambda: sound and len(failed) == 3)
    assert sound == [(b"x", b"")] and a._in_flight == 0


def test_dead_owners_hold_up_no_frame_for_the_living(fleet):
    """Each of many dead peers could fill the limit by itself. They cost one wait in all."""
    a, made = fleet.add("a"), []
    fleet.add("live")
    dead = [f"dead {number}" for number in range(40)]
    for name in dead:
        fleet.add_mute(name)
    fleet.introduce()
    for name in dead * 2:
        make = lambda: made.append(1) or [b"x"]  # noqa: E731
        a.request(name, b"", make, peers.IN_FLIGHT_BYTES, pytest.fail, list)
    asked = [fleet.ask("a", "live", b"", [bytes(MIB)]) for _ in range(30)]
    fleet.wait(*asked)
    assert [FAILED] not in asked and len(made) <= 2


def test_an_answer_that_is_held_back_is_no_stall_and_holds_up_no_other_request(fleet):
    a, held = fleet.add("a", SHORT), []
    fleet.add("b", SHORT, lambda *request: held.append(request[-1]))
    fleet.introduce()
    first = fleet.ask("a", "b")
    fleet.ticks("a", 2 * a._patience)
    second = fleet.ask("a", "b")
    fleet.loop.run(lambda: len(held) == 2)
    held[1](b"second", [])
    fleet.wait(second)
    assert not a.stalled() and not first and second == [(b"second", b"")]


@pytest.mark.parametrize("way", ["request", "answer"])
def test_urgent_messages_pass_bulk_ones(fleet, way):
    def answer(host, header, payload, send):
        fleet.asked.append(header)
        send(b"", [bytes(int(header))])

    fleet.add("a")
    fleet.add("b", on_request=answer)
    relay = Relay(fleet, "b")
    fleet.introduce()
    size = 100 * MIB
    if way == "request":
        bulk = [fleet.ask("a", "b", b"0", [bytes(size)]) for _ in range(2)]
    else:
        bulk = [fleet.ask("a", "b", b"%d" % size)]
    fleet.loop.run(lambda: relay.passed > MIB)
    urgent = fleet.ask("a", "b", b"1000", [bytes(1000)], urgent=True)
    fleet.wait(urgent)
    assert urgent == [(b"", bytes(1000))] and not any(bulk) and relay.passed < size / 2


@pytest.mark.slow
def test_a_link_that_moves_is_never_stalled_though_one_chunk_takes_many_time_outs(fleet):
    a, b = fleet.add("a", SHORT), fleet.add("b", SHORT)
    relay = Relay(fleet, "b")
    # A slow link closes no window. The kernel would time that, however late this process is.
    relay.packet, relay.queue = 400, MIB
    fleet.introduce()
    payload = os.urandom(200_000)
    asked = fleet.ask("a", "b", b"", [payload])
    fleet.loop.run(lambda: asked or a.stalled() or b.stalled())
    assert asked == [(b"", payload[::-1])]


@pytest.mark.slow
@pytest.mark.parametrize("way", ["to", "back"])
@pytest.mark.parametrize("most", [0, 3000], ids=["wholly", "but for small packets"])
def test_a_link_that_is_cut_one_way_is_stalled_until_it_heals(fleet, way, most):
    a = fleet.add("a", SHORT)
    fleet.add("b", SHORT)
    fleet.add("c", SHORT)
    relay = Relay(fleet, "b")
    relay.most[way] = most
    fleet.introduce()
    answers, failures = fleet.insist("a", "b", [bytes(100_000)])
    other = fleet.ask("a", "c")
    fleet.loop.run(a.stalled)
    fleet.loop.run(lambda: len(failures) > 2 or a.stalled() != ("b",))
    assert a.stalled() == ("b",) and not answers and other == [(b"", b"")]
    relay.most[way] = float("inf")
    fleet.wait(answers)
    assert not a.stalled()


def test_a_stall_ends_without_a_request_once_the_peer_is_heard(fleet):
    a = fleet.add("a", SHORT)
    fleet.add("b", SHORT)
    relay = Relay(fleet, "b")
    relay.most["to"] = 0
    fleet.introduce()
    asked = fleet.ask("a", "b")
    fleet.ticks("a", a._patience - 3)
    assert not a.stalled() and not asked
    fleet.wait(asked)
    assert asked == [FAILED] and a.stalled() == ("b",)
    relay.most["to"] = float("inf")
    fleet.loop.run(lambda: not a.stalled())


def test_a_host_that_refuses_connections_is_stalled_and_dialed_once_a_tick(fleet):
    a = fleet.add("a", SHORT)
    closed = fleet.stack.enter_context(socket.socket())
    closed.bind((LOOPBACK, 0))
    fleet.members["b"] = address_of(closed), bytes(32)
    fleet.introduce()
    _, failures = fleet.insist("a", "b", [])
    fleet.loop.run(a.stalled)
    assert 1 <= len(failures) <= a._patience + 1
    a.set_members({})
    assert not a.stalled()


@pytest.mark.parametrize("other", ["fleet", "secret", "key", "name"])
def test_only_members_of_this_fleet_are_heard(fleet, other):
    options = {"fleet": {"fleet": 2}, "secret": {"secret": b"another"}}.get(other, {})
    fleet.add("a", SHORT, **options)
    b = fleet.add("b", SHORT)
    fleet.introduce()
    if other == "key":
        b.set_members({"a": (fleet.members["a"][0], KeyPair(os.urandom(32)).public)})
    if other == "name":
        b.set_members({"c": fleet.members["a"]})
    asked = fleet.ask("a", "b")
    fleet.wait(asked)
    assert asked == [FAILED] and not fleet.asked


def test_a_joiner_is_heard_once_it_is_known_and_no_longer_once_it_has_gone(fleet):
    a, b = fleet.add("a"), fleet.add("b")
    a.set_members(fleet.members)
    asked, unknown = fleet.ask("a", "b"), fleet.ask("b", "a")
    fleet.wait(unknown)
    assert not asked and unknown == [FAILED]
    fleet.introduce()
    fleet.wait(asked)
    b.set_members({})
    late = fleet.ask("a", "b")
    fleet.wait(late)
    assert (asked, late, len(fleet.asked)) == ([(b"", b"")], [FAILED], 1)


@pytest.mark.parametrize(
    "sent",
    [
        [(Tag(Kind.BULK, 9, chunks.MAX_PAYLOAD_BYTES + 1), 0)],
        [(Tag(Kind.BULK, 9, 0), chunks.MAX_HEADER_BYTES + 1)],
        [(Tag(Kind.BULK, number, 1), 0) for number in (7, 8, 9)],
        [(Tag(Kind.BULK, 9, 1), 0), (Tag(Kind.CHUNK, 9), 2)],
        [(Tag(Kind.CHUNK, 9), 1)],
        [(Tag(Kind.PING), 1)],
        [(Tag(99), 0)],
        [(Tag(Kind.ROOM, 9), 0)],
    ],
    ids=["payload", "header", "3 begun", "long chunk", "stray chunk", "long ping", "kind", "room"],
)
def test_a_size_that_doesnt_fit_ends_the_link(fleet, sent):
    a = fleet.add("a")
    fleet.add("b", on_request=lambda *request: fleet.asked.append(request))
    fleet.introduce()
    asked = fleet.ask("a", "b")
    fleet.wait(fleet.asked)
    for tag, size in sent:
        a._peers["b"].channel.link.send(tag, [memoryview(bytes(size))])
    fleet.wait(asked)
    assert asked == [FAILED] and len(fleet.asked) == 1


@pytest.mark.slow
def test_a_host_asks_255_peers_and_they_ask_it(fleet):
    raise_file_limit()
    others = [f"host {number}" for number in range(255)]
    for name in ("a", *others):
        fleet.add(name)
    fleet.introduce()
    pairs = [pair for name in others for pair in (("a", name), (name, "a"))]
    payload = os.urandom(600_000)
    asked = [fleet.ask(*pair, repr(pair).encode(), [payload]) for pair in pairs]
    fleet.wait(*asked)
    assert asked == [[(repr(pair).encode()[::-1], payload[::-1])] for pair in pairs]


def test_large_requests_wait_for_room_and_others_pass_them(fleet, monkeypatch):
    monkeypatch.setattr(intake, "INTAKE_BYTES", 3 * MIB)
    askers, held = [f"host {number}" for number in range(8)], []
    owner = fleet.add("owner", SHORT, lambda *request: held.append(request[2:]))
    for name in askers:
        fleet.add(name, SHORT)
    fleet.introduce()
    asked = [fleet.ask(name, "owner", b"", [bytes(MIB)]) for name in askers]
    fleet.loop.run(lambda: len(held) == 3)
    fleet.ticks("owner", 2 * owner._patience)
    assert len(held) == 3 and not any(host.stalled() for host in fleet.hosts.values())
    for name in askers:
        fleet.ask(name, "owner", urgent=True)
    fleet.loop.run(lambda: len(held) == 3 + 8)
    held[:] = [each for each in held if each[0]]
    for answered in range(8):
        fleet.loop.run(lambda answered=answered: len(held) > answered)
        assert len(held) <= answered + 3
        held[answered][1](b"", [])
    fleet.wait(*asked)
    assert asked == [[(b"", b"")]] * 8


def test_a_host_starts_its_requests_of_the_lowest_rank_first_whatever_their_peers(fleet):
    for name in "abc":
        fleet.add(name)
    fleet.introduce()
    ranks, started = [9, 5, 3, 4, 1, 2, 1], []

    def make(rank):
        started.append(rank)
        return []

    for name, rank in zip("bbcbbcc", ranks, strict=True):
        payload, size = partial(make, rank), peers.IN_FLIGHT_BYTES
        fleet.hosts["a"].request(name, b"", payload, size, lambda *_: None, pytest.fail, rank=rank)
    fleet.loop.run(lambda: len(fleet.asked) == len(ranks))
    assert started == [9, 1, 1, 2, 3, 4, 5]


def test_unanswered_requests_of_a_higher_rank_hold_up_none_to_the_same_peer(fleet):
    held = []
    fleet.add("a")
    fleet.add("b", on_request=lambda *request: held.append(request[1]))
    fleet.introduce()
    for rank in 5, 5, 1, 1:
        fleet.ask("a", "b", b"%d" % rank, [bytes(peers.PEER_BYTES)], rank=rank)
    fleet.loop.run(lambda: len(held) == 2)
    fleet.ticks("a", 2)
    assert sorted(held) == [b"1", b"5"]


def test_room_goes_to_the_lowest_rank_and_a_request_without_any_holds_up_no_other(
    fleet, monkeypatch
):
    monkeypatch.setattr(intake, "INTAKE_BYTES", MIB)
    held = []
    owner = fleet.add("owner", on_request=lambda *request: held.append(request))
    for name in "ab":
        fleet.add(name)
    fleet.introduce()
    fleet.ask("a", "owner", b"first", [bytes(MIB)], rank=9)
    fleet.wait(held)
    for waiting, (name, rank) in enumerate([("a", 3), ("b", 2), ("a", 1)], 1):
        fleet.ask(name, "owner", b"%d" % rank, [bytes(MIB)], rank=rank)
        fleet.loop.run(lambda waiting=waiting: len(owner._intake._waiting) == waiting)
    fleet.ask("a", "owner", b"small", [bytes(1000)], rank=9)
    fleet.loop.run(lambda: len(held) == 2)
    for answered, count in (0, 3), (2, 4), (3, 5):
        held[answered][-1](b"", [])
        fleet.loop.run(lambda count=count: len(held) == count)
    assert [header for _, header, *_ in held] == [b"first", b"small", b"1", b"2", b"3"]


@pytest.mark.parametrize("fault", ["silent", "gone"])
def test_an_asker_that_stops_in_its_turn_holds_up_no_other(fleet, monkeypatch, fault):
    monkeypatch.setattr(intake, "INTAKE_BYTES", MIB)
    monkeypatch.setattr(peers, "SILENT_TICKS", 4 if fault == "silent" else 10**6)
    for name in "a", "b", "owner":
        fleet.add(name)
    fleet.introduce()
    relay = Relay(fleet, "owner")
    relay.most["to"] = MIB
    fleet.hosts["a"].set_members(fleet.members)
    stuck = fleet.ask("a", "owner", b"", [bytes(2 * MIB)])
    fleet.loop.run(lambda: relay.passed >= MIB)
    other = fleet.ask("b", "owner", b"", [bytes(2 * MIB)])
    if fault == "gone":
        fleet.hosts["owner"].set_members({"b": fleet.members["b"]})
    fleet.wait(other)
    assert other == [(b"", bytes(2 * MIB))] and stuck in ([], [FAILED])


def test_an_idle_link_keeps_no_payload(fleet):
    def on_request(host, header, payload, answer):
        payloads.append(weakref.ref(payload))
        answer(b"", [])

    payloads = []
    fleet.add("a")
    fleet.add("b", on_request=on_request)
    fleet.introduce()
    fleet.wait(fleet.ask("a", "b", parts=[bytes(1000)]))
    assert [each() for each in payloads] == [None]
