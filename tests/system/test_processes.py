import os

from samebits.system.inherited import Inherited
from samebits.system.processes import fork, spawn


def test_it_works_on_a_python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    child = spawn("test", lambda sock: sock.sendall(b"!"))
    with child.sock:
        assert child.sock.recv(1) == b"!"
    child.end()


def test_files_may_be_closed_just_before_a_fork():
    """The collector can do that, and the child's pipe then takes some of their numbers."""

    class Collected(Inherited):
        def offsets(self):
            found = super().offsets()
            for number in numbers:
                os.close(number)
            return found

    numbers = [os.open(__file__, os.O_RDONLY) for _ in range(4)]
    child = fork("test", lambda sock: sock.sendall(b"!"), Collected())
    with child.sock:
        assert child.sock.recv(1) == b"!"
    child.end()
