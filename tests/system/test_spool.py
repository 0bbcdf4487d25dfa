import errno
import os

import pytest

from samebits.system import local_disk, spool
from samebits.system.spool import Lost, Spool


@pytest.fixture(autouse=True)
def any_disk(monkeypatch):
    monkeypatch.setattr(spool, "LEFT_FREE", 0)


def test_memory_fills_first_and_then_the_disk_up_to_its_limit():
    cache, items = Spool(200, 800), [bytes([each]) * 100 for each in range(11)]
    *kept, refused = map(cache.put, items)
    assert refused is None and [bytes(each.read()) for each in kept] == items[:10]
    assert kept[1].read() is items[1]


def test_room_and_files_go_back_with_the_last_reference():
    cache, before = Spool(100, 800), os.listdir("/proc/self/fd")
    for _ in range(3):
        kept = [cache.put(bytes(100)) for _ in range(9)]
        assert all(kept)
        kept.clear()
    assert os.listdir("/proc/self/fd") == before


def test_a_flip_in_memory_is_found():
    spooled = Spool(100, 0).put(data := bytearray(100))
    data[7] ^= 1
    with pytest.raises(Lost):
        spooled.read()


@pytest.mark.parametrize("fault", ["zeros", "error"])
def test_a_disk_that_loses_something_is_used_no_more(monkeypatch, fault):
    def read(*_):
        if fault == "error":
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    cache = Spool(0, 1000)
    spooled = cache.put(b"frame")
    monkeypatch.setattr(os, "preadv", read)
    with pytest.raises(Lost):
        spooled.read()
    assert cache.put(b"frame") is None


def test_a_full_disk_is_tried_again_after_a_rest(monkeypatch):
    def write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    cache = Spool(0, 1000)
    monkeypatch.setattr(spool, "REST_SECONDS", 0.0)
    with monkeypatch.context() as full:
        full.setattr(os, "pwrite", write)
        assert cache.put(b"frame") is None
    assert cache.put(b"frame").read() == b"frame"


def test_without_a_disk_only_memory_is_used(monkeypatch):
    monkeypatch.setattr(local_disk, "folder", lambda: None)
    cache = Spool(5, 1000)
    kept = cache.put(b"frame")
    assert kept and cache.put(b"frame") is None
