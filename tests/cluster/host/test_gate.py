"""The gate, with links that only record, and a store that answers when the test says so."""

import pytest

from samebits.cluster.host import gate, writers
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import Peer
from samebits.store import open_store
from samebits.transport.frames import BadFrame

HELLO = m.Envelope("them", "there", "me", m.Hello())


class Link:
    idle = True

    def __init__(self, key):
        self.peer_key, self.sent, self.closed = key, [], False

    def send(self, tag, parts):
        self.sent.append(b"".join(parts))

    def close(self):
        self.closed = True


class Host:
    def __init__(self):
        self.asked, self.delivered = [], []
        me = Peer("me", "here", (), key=b"own")
        self.gate = gate.Gate(
            me, "url", 60, lambda *ask: self.asked.append(ask), self.delivered.append
        )

    def answer(self, answers):
        self.asked.pop(0)[1](answers)


def test_a_writer_is_looked_up_once():
    host = Host()
    host.gate.on_envelope(Link(b"a"), HELLO)
    assert not host.delivered
    host.answer({b"a": True})
    host.gate.on_envelope(Link(b"a"), HELLO)
    assert host.delivered == [HELLO, HELLO] and not host.asked


def test_a_store_that_fails_neither_admits_nor_turns_away():
    host, link = Host(), Link(b"a")
    host.gate.on_envelope(link, HELLO)
    host.answer({})
    assert not (host.delivered or link.sent or host.asked)
    host.gate.on_envelope(link, HELLO)
    host.answer({b"a": True})
    assert host.delivered == [HELLO]


def test_a_look_up_that_hangs_holds_up_no_host_of_a_plan():
    host, link = Host(), Link(b"a")
    host.gate.on_envelope(link, HELLO)
    host.gate.trust([b"a"])
    assert host.delivered == [HELLO]
    host.answer({b"a": False})
    assert host.delivered == [HELLO] and not link.sent


def test_those_that_call_during_a_look_up_share_the_next():
    host, links = Host(), [Link(key) for key in (b"a", b"b", b"c")]
    for link in links:
        host.gate.on_envelope(link, HELLO)
    host.answer({b"a": False})
    assert sorted(host.asked[0][0]) == [b"b", b"c"]
    host.answer({b"b": True, b"c": False})
    assert [len(link.sent) for link in links] == [1, 0, 1] and host.delivered == [HELLO]


@pytest.mark.parametrize("own_was_there", [(True, True), (False, True), (True, False)])
def test_a_host_whose_key_was_deleted_doesnt_take_its_store_for_a_copy(own_was_there):
    host, refusal = Host(), m.Envelope("them", "there", "me", m.OtherStore("url"))
    host.gate.on_envelope(Link(b"a"), refusal)
    host.answer({b"own": own_was_there[0], b"a": True})
    host.answer({b"own": own_was_there[1]})
    assert host.delivered == [refusal] * all(own_was_there)


def test_strangers_are_bounded_in_number_and_size(monkeypatch):
    monkeypatch.setattr(gate, "MAX_STRANGERS", 2)
    host, links = Host(), [Link(bytes([key])) for key in range(4)]
    host.gate.on_accepted(links[0])
    host.gate.trust([links[0].peer_key])
    for link in links[1:]:
        host.gate.on_accepted(link)
    assert [link.closed for link in links] == [False, True, False, False]
    host.gate.require_room(links[0], gate.MAX_STRANGERS_BYTES + 1)
    with pytest.raises(BadFrame):
        host.gate.require_room(links[2], gate.MAX_STRANGERS_BYTES + 1)


def test_strangers_large_frames_share_a_budget_that_keeps_no_newcomer_out():
    host, most = Host(), gate.MAX_STRANGERS_BYTES
    *links, late, later = (Link(bytes([key])) for key in range(18))
    for link in links:
        host.gate.require_room(link, most)
    with pytest.raises(BadFrame):
        host.gate.require_room(late, most)
    host.gate.require_room(late, gate.SMALL_FRAME)
    host.gate.on_closed(links[0])
    host.gate.require_room(late, most)
    host.gate.trust([links[1].peer_key])
    host.gate.require_room(later, most)


def test_the_store_knows_a_key_until_it_is_withdrawn(tmp_path):
    store = open_store(tmp_path)
    own, other = (writers.enrol(store).public for _ in range(2))
    assert writers.look_up(store, own, [other]) == {own: True, other: True}
    writers.withdraw(store, other)
    assert writers.look_up(store, own, [other]) == {own: True, other: False}
    writers.withdraw(store, own)
    assert [writers.look_up(store, own, []) for _ in range(2)] == [{own: False}, {own: True}]


def test_a_store_that_fails_gives_no_answers(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError("It is down")

    store = open_store(tmp_path, patience=0)
    monkeypatch.setattr(store.backend, "read", fail)
    assert writers.look_up(store, b"own", [b"other"]) == {}
