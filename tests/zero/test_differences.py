"""Weights that cross a link as differences: any words come back exactly, in fewer bytes."""

import threading
from functools import partial

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic._native import add_differences, pack_differences
from samebits.errors import Diverged
from samebits.training.host_memory import HostMemory
from samebits.training.spawn import run_ranks
from samebits.training.worker import Worker
from samebits.zero import all_gather
from samebits.zero.differences import Decoder, Encoder
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)


def round_trip(olds, news):
    """Every instruction set must write the same bytes, and read them in place or not."""
    encoded = Encoder().encode(olds, news)
    try:
        for isa in INSTRUCTION_SETS:
            kernels.configure(isa)
            assert Encoder().encode(olds, news) == encoded
            copies, others = [old.copy() for old in olds], [np.zeros_like(old) for old in olds]
            Decoder().apply(memoryview(encoded), others, copies)
            Decoder().apply(memoryview(encoded), copies)
            for found in copies, others:
                assert [each.tobytes() for each in found] == [each.tobytes() for each in news]
    finally:
        kernels.configure()
    return len(encoded)


@pytest.mark.parametrize("reach", [0, 1, 9, 300, 2**15])
def test_arrays_of_any_length_come_back(reach):
    random = np.random.default_rng(reach)
    olds = [random.integers(0, 2**16, n, np.uint16) for n in (1, 2, 63, 64, 65, 127, 70_001)]
    moves = [random.integers(-reach, reach + 1, old.size).astype(np.uint16) for old in olds]
    round_trip(olds, [old + move for old, move in zip(olds, moves, strict=True)])


def test_every_difference_comes_back():
    every = np.arange(2**16, dtype=np.uint16)
    for old in (0, 7, 0x8000, 0xFFFF):
        round_trip([np.full_like(every, old)], [every])


def test_small_moves_take_about_their_entropy():
    random = np.random.default_rng(0)
    old = random.integers(0, 2**16, 1 << 18, np.uint16)
    moves = random.choice([0, 1, -1, 40], old.size, p=[0.5, 0.25, 0.125, 0.125])  # 1.75 bits
    assert 8 * round_trip([old], [old + moves.astype(np.uint16)]) / old.size < 1.9


def test_streams_that_do_not_fit_are_refused():
    words, escapes = np.zeros(10, np.uint16), memoryview(bytearray(64))
    for codes, count in [(bytes(32), 64), (b"\0" + b"\x88" * 31, 1), (b"\x88" * 5, 0)]:
        with pytest.raises(ValueError, match="don't fit"):
            add_differences(words, words, memoryview(codes), escapes[:count], escapes[:count])
    with pytest.raises(ValueError, match="don't fit"):
        pack_differences(words, words, escapes[:32], escapes[:9], escapes[32:41])


@pytest.mark.parametrize("escapes", [0, 63, 64, 65, 127, 255])
def test_whole_groups_that_run_out_of_escapes_are_refused(escapes):
    words, stream = np.zeros(256, np.uint16), memoryview(bytes(escapes))
    with pytest.raises(ValueError, match="don't fit"):
        add_differences(words, words, memoryview(bytes(128)), stream, stream)


def wide_job():
    shape = {"dim": 128, "heads": 4, "kv_heads": 4, "head_dim": 32, "ffn": 512}
    return job_of(*llama(**shape), precision="bf16")


def weight_bytes(job, layout, encode=None):
    """Each message's size in step 3, where the run has the reference's bits."""

    def work(worker):
        send, sizes = worker.mesh.send, {}

        def noting(peer, step, op, buffers, bulk=False, **more):
            if step == 3 and op.startswith("weights"):
                sizes[worker.rank, peer, op] = sum(memoryview(each).nbytes for each in buffers)
            return send(peer, step, op, buffers, bulk, **more)

        worker.mesh.send = noting
        if encode:
            worker._copies.all_gathers[0]._encoder.encode = encode
        return take_steps(worker, range(1, 5)), sizes

    results, sizes = zip(*on_workers(job, layout, work), strict=True)
    assert gather(results) == reference(job, 4)
    return {key: size for each in sizes for key, size in each.items()}


@pytest.mark.slow
@pytest.mark.parametrize(("ranks", "tp"), [([2, 2, 2], 2), ([1, 3], 2), ([1] * 5, 1)])
def test_no_bit_moves_and_differences_are_sent_only_where_they_are_shorter(ranks, tp):
    job, layout = wide_job(), layout_of(ranks, tp)
    whole = weight_bytes(job, layout, lambda olds, _: bytes(sum(old.nbytes for old in olds)))
    longer = weight_bytes(job, layout, lambda olds, _: bytes(sum(old.nbytes + 1 for old in olds)))
    differences = weight_bytes(job, layout)
    assert longer == whole
    assert all(differences[key] <= size for key, size in whole.items())
    assert sum(differences.values()) < 0.4 * sum(whole.values())


def test_a_wrong_difference_fails_the_owners_checksum():
    def wrong(olds, news):
        olds[0].reshape(-1)[0] ^= 1
        return Encoder().encode(olds, news)

    with pytest.raises(Diverged, match="copy of"):
        weight_bytes(wide_job(), layout_of([1, 1]), wrong)


def test_weights_never_pile_up_behind_a_decoder_that_gets_no_core():
    job = wide_job()

    def work(worker):
        worker.weights()  # the initial ones have all come
        all_gather.MOST_UNDECODED_BYTES = 1  # here, since ranks may not be forks of this process
        decoding, stuck = worker._copies.all_gathers[0]._decoding, threading.Event()
        decoding._thread.submit(stuck.wait)
        submit, arrived, queued = decoding._thread.submit, decoding._arrived, []
        decoding._thread.submit = lambda *call: (queued.append(stuck.is_set()), submit(*call))

        def until_the_last(*message):
            arrived(*message)
            if not decoding._arriving:
                stuck.set()

        decoding._arrived = until_the_last
        first = take_steps(worker, [1])[0]
        steps, blocks = take_steps(worker, [2, 3])
        return ([*first, *steps], blocks), queued.count(False)

    results, waited = zip(*on_workers(job, layout_of([1] * 3), work), strict=True)
    assert gather(results) == reference(job, 3)
    assert waited == (1, 1, 1)


def test_weights_travel_whole_where_no_frame_leaves_the_machine():
    job, layout = wide_job(), layout_of([2, 2], 2)

    def work(host, rank, memory, process):
        process.mesh.loopback = True
        worker = Worker(job, layout, memory, process)
        worker._copies.all_gathers[0]._encoder = None  # so that coding anything fails
        worker.state.initialize()
        result = take_steps(worker, [1, 2, 3])
        worker.close()
        return result

    results = run_ranks(layout.ranks, partial(HostMemory, job.spec, layout), work)
    assert gather(results) == reference(job, 3)
