from types import SimpleNamespace

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.zero import exponents
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)


def packed(arrays):
    return np.frombuffer(b"".join(map(bytes, exponents.pack(arrays))), np.uint8)


@pytest.mark.parametrize("dtype", [np.uint16, np.float32])
@pytest.mark.parametrize("sizes", [[1], [7, 1, 1000], [200_001]])
def test_any_bits_come_back(dtype, sizes):
    random = np.random.default_rng(0)
    arrays = [np.frombuffer(random.bytes(size * dtype().itemsize), dtype) for size in sizes]
    out = np.empty(sum(sizes), dtype)
    exponents.unpack(packed(arrays), out)
    assert out.tobytes() == np.concatenate(arrays).tobytes()


def test_normal_values_lose_five_bits_each():
    values = np.random.default_rng(0).standard_normal(100_000, np.float32) / 1000
    assert len(packed([values])) < 27 / 8 * values.size
    assert len(packed([kernels.to_bf16(values)])) < 11 / 8 * values.size


@pytest.mark.parametrize(("count", "cut"), [(99, 0), (101, 0), (100, 1), (100, 150)])
def test_bytes_that_do_not_fit_are_refused(count, cut):
    data = packed([np.arange(100, dtype=np.uint16)])
    with pytest.raises(ValueError):
        exponents.unpack(data[: max(0, len(data) - cut)], np.empty(count, np.uint16))


@pytest.mark.parametrize(
    ("sent", "seconds", "expected"),
    [((0, 0), 1, True), ((0, 0), 1e-4, False), ((0,), 1, False), ((1, 0), 1, False)],
)
def test_packing_begins_only_when_buckets_wait_long_for_the_link(
    monkeypatch, sent, seconds, expected
):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(exponents, "time", clock)
    backlog = exponents.SendBacklog()
    for done in sent:
        backlog.add(10**6, [SimpleNamespace(done=True), SimpleNamespace(done=done)])
    clock.monotonic = lambda: seconds
    assert backlog.link_is_the_limit() is expected


@pytest.mark.parametrize("gradients", ["fp32", "bf16"])
def test_hosts_that_pack_and_hosts_that_do_not_train_equally(gradients):
    job = job_of(*llama(layers=2), gradients=gradients)

    def work(worker):
        send, kinds = worker.mesh.send, set()
        worker.mesh.send = lambda *each, **more: (kinds.add(each[2]), send(*each, **more))[1]
        worker.mesh.spin, exponents.LEAST_ELEMENTS = True, 1
        worker.compute._reduce_scatter._backlog.link_is_the_limit = lambda: worker.rank != 2
        return take_steps(worker, range(1, 4)), "packed gradients" in kinds

    results, packs = zip(*on_workers(job, layout_of([2, 2]), work), strict=True)
    assert packs == (True, True, False, True)
    assert gather(results) == reference(job, 3)
