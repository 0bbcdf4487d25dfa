"""Attention's results come back from memory or the disk, or are computed again. No bit changes."""

import errno
import os
import threading

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.fleet.compute.attention import AttentionSpool
from samebits.fleet.compute.orders import Unobserved
from samebits.fleet.messages import TryId
from samebits.fleet.shape import Shape
from samebits.optim.quanta import FIRST_TRY
from samebits.system import local_disk, spool
from tests.fleet.compute.lone_host import after, job_of, on_a_host, reference_sums
from tests.training.harness import llama

RESULTS = np.random.default_rng(0).integers(0, 2**16, (8, 5, 100), np.uint16)
ONE = RESULTS[0].nbytes


@pytest.fixture(autouse=True)
def a_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(local_disk, "folder", lambda: str(tmp_path))
    monkeypatch.setattr(spool, "LEFT_FREE", 0)


def settled(attention):
    attention._mover.submit(int).result()


def restored_in_a_leaf(attention, after_each=settled, between=lambda: None):
    for node, result in enumerate(RESULTS):
        attention.keep(node, result, RESULTS[node + 1 :].nbytes)
        after_each(attention)
        assert attention._room() >= 0
    between()
    restored = []
    for node in reversed(range(len(RESULTS))):
        if attention.restore(node, out := np.zeros_like(RESULTS[node])):
            assert np.array_equal(out, RESULTS[node])
            restored.append(node)
        after_each(attention)
        assert attention._room() >= 0
    return sorted(restored)


def test_a_disk_that_keeps_up_brings_every_result_back_and_is_emptied():
    attention = AttentionSpool(2 * ONE, 8 * ONE)
    for _ in range(3):
        assert restored_in_a_leaf(attention) == [*range(8)]


def test_enough_memory_needs_no_disk(monkeypatch):
    monkeypatch.setattr(spool.Spool, "put", None)
    assert restored_in_a_leaf(AttentionSpool(8 * ONE, 8 * ONE)) == [*range(8)]


def full(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@pytest.mark.parametrize(
    "fault",
    [
        (local_disk, "folder", lambda: None),
        (os, "pwrite", full),
        (os, "preadv", full),
        (os, "preadv", lambda *_: ONE),
    ],
    ids=["missing", "full", "unreadable", "reads zeros"],
)
def test_a_bad_disk_costs_only_the_results_that_memory_has_no_room_for(fault, monkeypatch):
    monkeypatch.setattr(*fault)
    assert restored_in_a_leaf(AttentionSpool(3 * ONE, 8 * ONE)) == [5, 6, 7]


def test_no_leaf_waits_for_a_disk_that_hangs(monkeypatch):
    attention, is_over = AttentionSpool(3 * ONE, 8 * ONE), threading.Event()
    monkeypatch.setattr(os, "pwrite", lambda *_: is_over.wait() and full())
    try:
        for _ in range(3):
            assert restored_in_a_leaf(attention, after_each=id) == [0, 1, 2]
    finally:
        is_over.set()


def test_a_result_that_changes_in_memory_is_computed_again():
    attention = AttentionSpool(8 * ONE, 0)

    def flip():
        kept = attention._kept[4]
        kept.data = bytes([kept.data[0] ^ 1]) + kept.data[1:]

    assert restored_in_a_leaf(attention, between=flip) == [0, 1, 2, 3, 5, 6, 7]


class AttentionCalls(Unobserved):
    def __init__(self, rank):
        self._names = []
        kernels.watch(lambda x, call: lambda: (self._names.append(x.name), call()))

    def begin(self, step, request):
        self._names.clear()

    def end(self, is_whole):
        return self._names.count("attention")


@pytest.mark.parametrize("precision", ["fp32", "int8-full"])
@pytest.mark.parametrize(
    ("recompute", "attention_bytes", "calls"), [(1, 0, 12), (1, 1 << 20, 6), (1.5, 1 << 20, 8)]
)
def test_a_leaf_repeats_no_attention_that_was_kept(precision, recompute, attention_bytes, calls):
    job = job_of(*llama(16, layers=6), precision, batch=2)

    def work(host):
        host.load(reference := after(job, 2))
        counts = []
        host.replicas.run(TryId(3, b""), FIRST_TRY, 0, 0, lambda *_: None, id, None, counts.extend)
        host.loop.run(host.replicas.free)
        return counts, host.sums(3), reference_sums(reference)[0]

    shape = Shape(tp=2, recompute=recompute, attention_bytes=attention_bytes)
    counts, found, expected = on_a_host(job, shape, work, observer=AttentionCalls)
    assert (counts, found) == ([calls] * 2, expected)
