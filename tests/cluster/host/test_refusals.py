"""Which refused connections make a host advise the user to check the network."""

import socket
from contextlib import closing
from unittest.mock import Mock

import pytest

from samebits.cluster.host import control_channel
from samebits.cluster.protocol import messages as m
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair


@pytest.mark.parametrize(("body", "warnings"), [(m.Hello(), 1), (m.Probe(), 0)])
def test_only_a_host_that_should_be_there_is_warned_of(monkeypatch, body, warnings):
    gone, warned = [], []
    monkeypatch.setattr(control_channel, "time", Mock(monotonic=lambda: 60.0 * tries))
    with closing(Loop()) as loop, listen(Address(LOOPBACK, 0)) as own, socket.socket() as deaf:
        deaf.bind((LOOPBACK, 0))
        channel = control_channel.ControlChannel(
            loop,
            own,
            b"secret",
            KeyPair(bytes(range(32))),
            Mock(),
            60.0,
            gone.append,
            warned.append,
        )
        for tries in 1, 2:
            channel.send(str(address_of(deaf)), m.Envelope("ada", "", "bob", body))
            loop.run(lambda tries=tries: len(gone) == tries)
    assert len(warned) == warnings
