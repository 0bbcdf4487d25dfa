import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.zero.tree import exponents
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
    return memoryview(b"".join(exponents.Packer().pack([each.copy() for each in arrays])))


@pytest.mark.parametrize("dtype", [np.uint16, np.float32])
def test_any_bits_come_back(dtype):
    random = np.random.default_rng(0)
    packer, unpacker = exponents.Packer(), exponents.Unpacker()
    for sizes in [1], [7, 1, 1000], [256, 255, 257, 129], [200_001], [3]:
        arrays = [np.frombuffer(random.bytes(size * dtype().itemsize), dtype) for size in sizes]
        data = b"".join(packer.pack([each.copy() for each in arrays]))
        out = [np.empty_like(each) for each in arrays]
        unpacker.unpack(memoryview(data), out)
        assert np.concatenate(out).tobytes() == np.concatenate(arrays).tobytes()


def test_normal_values_lose_over_five_bits_each_whatever_their_rows_scales():
    random = np.random.default_rng(0)
    values = random.standard_normal((100, 1024)) * 2.0 ** random.uniform(-30, 0, (100, 1))
    values = values.astype(np.float32).reshape(-1)
    assert len(packed([values])) < 26.7 / 8 * values.size
    assert len(packed([kernels.to_bf16(values)])) < 10.7 / 8 * values.size


@pytest.mark.parametrize(("count", "cut"), [(99, 0), (101, 0), (100, 1), (100, 150)])
def test_bytes_that_do_not_fit_are_refused(count, cut):
    data = packed([np.arange(100, dtype=np.uint16)])
    with pytest.raises(ValueError):
        exponents.Unpacker().unpack(data[: max(0, len(data) - cut)], [np.empty(count, np.uint16)])


def test_damaged_frames_raise_only_value_errors_and_write_nowhere_else():
    random, refused = np.random.default_rng(0), 0
    data = packed([random.integers(0, 1 << 16, size).astype(np.uint16) for size in (300, 40)])
    for _ in range(2000):
        damaged, space = np.array(data), np.zeros(400, np.uint16)
        damaged[random.integers(len(data), size=2)] = random.integers(256, size=2)
        try:
            exponents.Unpacker().unpack(damaged.data, [space[:300], space[330:370]])
        except ValueError:
            refused += 1
        assert not space[300:330].any() and not space[370:].any()
    assert refused


@pytest.mark.parametrize("gradients", ["fp32", "bf16"])
def test_hosts_that_pack_and_hosts_that_do_not_train_equally(gradients):
    job = job_of(*llama(layers=2), gradients=gradients)

    def work(worker):
        send, kinds = worker.mesh.send, set()
        worker.mesh.send = lambda *each, **more: (kinds.add(each[2]), send(*each, **more))[1]
        exponents.LEAST_ELEMENTS = 1 if worker.rank != 2 else 1 << 30
        return take_steps(worker, range(1, 4)), "packed gradients" in kinds

    results, packs = zip(*on_workers(job, layout_of([2, 2]), work), strict=True)
    assert packs == (True, True, False, True)
    assert gather(results) == reference(job, 3)
