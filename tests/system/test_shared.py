import os
import re
import time

import numpy as np
import pytest

from samebits.errors import Refused
from samebits.system import machine, shared
from samebits.training.spawn import run_ranks


@pytest.mark.parametrize("spin", [False, True])
def test_a_barrier_shows_every_write_made_before_it(spin):
    ranks, rounds = 4, 300

    def work(host, rank, memory, process):
        values, barrier = memory
        stale = 0
        for turn in range(1, rounds + 1):
            values[turn % 2, rank] = turn
            barrier.arrive()
            barrier.wait(0, turn, spin)
            stale += int((values[turn % 2] != turn).sum())
        return stale

    def prepare(host):
        return shared.array((2, ranks), np.int64), shared.Barriers([ranks])

    assert run_ranks([ranks], prepare, work) == [0] * ranks


def test_no_wake_up_is_lost():
    def work(host, rank, counters, process):
        for turn in range(1, 5001):
            counters.wait(1 - rank, turn - 1 + rank)
            counters.set(rank, turn)
        return counters.get(rank)

    assert run_ranks([2], lambda host: shared.Counters(2), work) == [5000, 5000]


def test_counters_wait_across_the_wrap():
    def prepare(host):
        counters = shared.Counters(1)
        counters.set(0, 2**32 - 2)
        return counters

    def work(host, rank, counters, process):
        if rank:
            time.sleep(0.1)
            counters.add(0, 5)
        counters.wait(0, 2**32 + 3)
        return counters.get(0)

    assert run_ranks([2], prepare, work) == [3, 3]


def test_a_region_grows_after_the_fork_and_keeps_its_bytes():
    sizes = [0, 100, 5 << 20, 4096]

    def work(host, rank, memory, process):
        region, barrier = memory
        seen = []
        for turn, size in enumerate(sizes):
            array = region.array(size, rank, 2)
            barrier.arrive()
            barrier.wait(0, 2 * turn + 1)
            array[size - 1 - rank :][:1] = turn
            barrier.arrive()
            barrier.wait(0, 2 * turn + 2)
            seen.append((len(array), int(array.sum())))
        return seen

    seen = run_ranks([2], lambda host: (shared.Region(), shared.Barriers([2])), work)
    assert seen == [list(zip(sizes, [0, 2, 6, 8], strict=True))] * 2


def resident(array, field):
    with open("/proc/self/smaps") as maps:
        entry = maps.read().partition(f"\n{array.ctypes.data:x}-")[2]
    return 1024 * int(re.search(rf"\n{field}: +(\d+)", entry)[1])


def test_huge_pages_keep_the_contents_and_stay_inside_the_part():
    page = shared.HUGE_PAGE
    array, control = shared.array(8 * page, np.uint8), shared.array(page, np.uint8)
    control[0] = 1
    try:
        shared._system("madvise", control, shared._COLLAPSE)
    except OSError as error:
        pytest.skip(f"this system gives shared memory no huge page: {error}")
    array[3 * page + 5] = 7
    for index in range(2):
        shared.will_use(array[page + 1 : 6 * page - 1], index, 2)
    assert resident(array, "ShmemPmdMapped")
    assert resident(array, "Rss") <= 3 * page
    assert (array[3 * page + 5], array.sum()) == (7, 7)


@pytest.mark.parametrize("size", [1 << 20, 5 << 20])
def test_shared_memory_has_no_name_to_leak(size):
    array = shared.array(size, np.uint8)
    with open("/proc/self/maps") as maps:
        (line,) = (line for line in maps if line.startswith(f"{array.ctypes.data:x}-"))
    assert line.split()[1] == "rw-s"
    assert line.rstrip().endswith("/dev/zero (deleted)")


def test_too_little_memory_is_refused_with_both_sizes():
    shared.require_memory(1, "A byte")
    with pytest.raises(Refused, match=r"The model needs 1,048,576.0 GiB .* [\d.,]+ GiB free"):
        shared.require_memory(2**50, "The model")
    with pytest.raises(Refused, match="Can't map"):
        shared.array(2**62, np.uint8)


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        (
            "0::/pod/job\n",
            {
                "pod/memory.max": "1000",
                "pod/memory.current": "900",
                "pod/memory.stat": "anon 600\nactive_file 100\ninactive_file 200",
                "pod/job/memory.max": "max",
                "pod/job/memory.current": "900",
                "pod/job/cpu.max": "50000 100000",
                "pod/cpu.max": "max 100000",
            },
        ),
        *(
            (
                "0::/job\n",
                {
                    "job/memory.max": most,
                    "job/memory.high": "1000",
                    "job/memory.current": "600",
                    "job/cpu.max": "50000 100000",
                },
            )
            for most in ("max", "2000")
        ),
        (
            "4:memory:/job\n3:cpu,cpuacct:/job\n",
            {
                "memory/job/memory.limit_in_bytes": "1000",
                "memory/job/memory.usage_in_bytes": "900",
                "memory/job/memory.stat": "total_active_file 100\ntotal_inactive_file 200",
                "cpu,cpuacct/job/cpu.cfs_quota_us": "100000",
                "cpu,cpuacct/job/cpu.cfs_period_us": "100000",
            },
        ),
    ],
)
def test_a_containers_limits_count(tmp_path, monkeypatch, membership, files):
    for name, text in {**files, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(machine, "CGROUPS", tmp_path)
    monkeypatch.setattr(machine, "MEMBERSHIP", tmp_path / "membership")
    assert machine.available_memory() == 400
    assert machine.core_count() == 1


def test_pinned_ranks_share_out_every_cpu():
    def work(host, rank, memory, process):
        return sorted(os.sched_getaffinity(0))

    cpus = sorted(os.sched_getaffinity(0))
    assert run_ranks([1], int, work) == [cpus]
    if len(cpus) > 1:
        first, second = run_ranks([2], int, work)
        assert sorted(first + second) == cpus
    assert run_ranks([2], int, work, threads=len(cpus)) == [cpus, cpus]
