"""An agent hears the greeting of release 0.6.0, whose frames were not encrypted, and no more."""

import io
import os
import socket
import tarfile
import threading
from contextlib import ExitStack, closing
from types import SimpleNamespace

import msgspec

from samebits.cluster.host.control_channel import ControlChannel
from samebits.cluster.host.gate import Gate
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.terms import PROTOCOL, is_older
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from tests import needs

OLD_PROTOCOL = "12-504ecca246ab"


def old_frames():
    with tarfile.open(fileobj=io.BytesIO(needs.commit("29359bbe"))) as archive:
        source = archive.extractfile("src/samebits/transport/frames.py").read()
    exec(source, names := {})
    return SimpleNamespace(**names)


def test_only_an_older_greeting_is_heard_in_the_clear():
    old, heard, pair = old_frames(), [], KeyPair(os.urandom(32))
    hello = m.Hello(m.Terms(OLD_PROTOCOL))
    assert is_older(OLD_PROTOCOL, PROTOCOL)

    def call(sock):
        def greet():
            ours = old.Credentials(old.derive_key(b"secret", "agents"), pair)
            signer = old.Signer((yield from old.greet(ours, 0, 0, sock.sendall)).keys.sending)
            for body in (m.Probe(), m.Hello(m.Terms(PROTOCOL)), hello):
                data = msgspec.msgpack.encode(m.Envelope("old", "127.0.0.1:1", "new", body))
                signer.sign(header := old.unsigned_header(old.Tag(), [memoryview(data)]))
                sock.sendall(bytes(header) + data)

        for (view,) in greet():
            sock.recv_into(view, 0, socket.MSG_WAITALL)

    with ExitStack() as stack:
        loop = stack.enter_context(closing(Loop()))
        listener = stack.enter_context(listen(Address(LOOPBACK, 0)))
        gate = Gate(None, "", 60, None, heard.append)
        gate.trust([pair.public])
        ControlChannel(loop, listener, b"secret", KeyPair(os.urandom(32)), gate, 60, print, print)
        sock = stack.enter_context(socket.create_connection(address_of(listener)))
        threading.Thread(target=call, args=[sock], daemon=True).start()
        loop.throw(TimeoutError(), 60)
        loop.run(lambda: heard)
    assert [envelope.body for envelope in heard] == [hello]
