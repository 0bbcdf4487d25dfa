import os
import socket

from samebits.system.inherited import Inherited
from samebits.system.processes import fork, spawn


def test_it_works_on_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    child = spawn("test", lambda sock: sock.sendall(b"!"))
    with child.sock:
        assert child.sock.recv(1) == b"!"
    child.end()


def test_connections_may_be_closed_just_before_a_fork():
    """The collector can do that, and the child's pipe then takes some of their numbers."""
    sockets = [*socket.socketpair(), *socket.socketpair()]
    inherited = Inherited()
    for each in sockets:
        each.close()
    child = fork("test", lambda sock: sock.sendall(b"!"), inherited)
    with child.sock:
        assert child.sock.recv(1) == b"!"
    child.end()


def test_a_fork_holds_no_connection_open():
    ours, theirs = socket.socketpair()
    child = fork("test", lambda sock: (sock.sendall(b"!"), sock.recv(1)))
    with child.sock, theirs:
        child.sock.recv(1)
        ours.close()
        assert theirs.recv(1, socket.MSG_DONTWAIT) == b""
    child.end()
