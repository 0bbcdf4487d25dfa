import errno
import os
import threading
import time

import pytest

from samebits.system import local_disk, spool
from samebits.system.spool import Lost, Spool
from tests.processes import wait_for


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
    wait_for(lambda: len(os.listdir("/proc/self/fd")) <= len(before), "its files to be closed")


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


@pytest.mark.parametrize("call", ["pwrite", "preadv"])
def test_a_disk_that_hangs_is_waited_for_once_and_used_again_when_it_is_back(monkeypatch, call):
    def hang(*arguments):
        calls.append(is_back.wait())
        return real(*arguments)

    cache, is_back, calls = Spool(0, 1000), threading.Event(), []
    spooled, real = cache.put(b"frame"), getattr(os, call)
    with monkeypatch.context() as hung:
        hung.setattr(spool, "PATIENCE", 0.0)
        hung.setattr(spool, "SLOW_REST_SECONDS", 0.0)
        hung.setattr(spool, "REST_SECONDS", 0.0)
        hung.setattr(os, call, hang)
        assert call == "preadv" or cache.put(b"frame") is None
        for _ in range(3):
            with pytest.raises(Lost):
                spooled.read()
        assert cache.put(b"frame") is None
        is_back.set()
        wait_for(lambda: calls, "the disk")
    assert wait_for(lambda: cache.put(b"again"), "a write").read() == b"again"
    assert spooled.read() == b"frame" and len(calls) == 1


def test_a_disk_that_crawls_is_given_up_though_no_one_write_is_late(monkeypatch):
    def crawl(*arguments, real=os.pwrite):
        time.sleep(0.02)
        return real(*arguments)

    cache = Spool(0, 1000)
    monkeypatch.setattr(spool, "PATIENCE", 0.1)
    monkeypatch.setattr(spool, "LATENCY", 0.0)
    monkeypatch.setattr(os, "pwrite", crawl)
    assert [cache.put(b"frame") for _ in range(7)][-1] is None


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
def test_a_process_that_can_start_no_thread_closes_a_file_quietly(monkeypatch):
    def refuse(*_):
        raise RuntimeError("can't start new thread")

    spooled = (kept := Spool(0, 80)).put(bytes(10))
    monkeypatch.setattr("_thread.start_new_thread", refuse)
    assert spooled.read() == bytes(10)
    del spooled
    assert kept.on_disk == 0
