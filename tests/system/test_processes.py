import os

from samebits.system.processes import spawn


def test_it_works_on_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    child = spawn("test", lambda sock: sock.sendall(b"!"))
    with child.sock:
        assert child.sock.recv(1) == b"!"
    child.end()
