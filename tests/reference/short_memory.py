"""A machine with just enough memory for the reference, which then has to use its disk."""

from bisect import bisect_left

import pytest

from samebits.errors import NoMemory
from samebits.reference.footprint import footprint_for
from samebits.system import local_disk, machine

needs_a_disk = pytest.mark.skipif(not local_disk.exists(), reason="no local disk")


def shorten_memory(monkeypatch, spec, plain=False):
    def fits(nbytes):
        monkeypatch.setattr(machine, "available_memory", lambda: nbytes)
        try:
            footprint_for(spec, plain)
        except NoMemory:
            return False
        return True

    assert fits(bisect_left(range(1 << 30), True, key=fits))
