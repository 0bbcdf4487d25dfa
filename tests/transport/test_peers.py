"""Hosts in one loop, which ask each other for their payloads' reverse."""

import os
from contextlib import ExitStack

import pytest

from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.peers import Peers

FAILED = "failed"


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

    def ask(self, asker, host, header=b"", parts=(), urgent=False):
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
        )
        assert not outcomes
        return outcomes

    def wait(self, *outcomes):
        self.loop.run(lambda: all(outcomes))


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
