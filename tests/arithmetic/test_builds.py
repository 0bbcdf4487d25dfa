"""Other builds of the C module: by Clang, with sanitizers, and for Arm under an emulator."""

import ctypes
import fcntl
import os
import platform
import shutil
import subprocess
import sys
from ctypes import c_char, c_float, c_int, c_long, c_void_p
from itertools import product
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits.arithmetic import _native, kernels, oracle, selftest
from samebits.arithmetic.machine import ORACLE
from samebits.arithmetic.precision import Format
from tests import needs
from tests.arithmetic import test_attention_masks as masks
from tests.arithmetic.cases import CASES, NON_FINITE, check_packed_int8, run

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
KERNEL_TESTS = [
    f"arithmetic/test_{name}.py"
    for name in ("kernels", "add_rounded", "non_finite", "refusals", "selftest", "wait")
]
POOL_TESTS = [
    "arithmetic/test_thread_pool.py::test_two_callers_take_turns_while_the_threads_change",
    "system/test_work_board.py::test_each_output_is_computed_once",
]
CODER_TESTS = [
    "zero/test_integer_coding.py",
    *(
        f"test_fuzz.py::test_a_parser_accepts_or_refuses[{target}]"
        for target in ("weights", "packed_gradients", "integer_sums", "spot_check_pieces")
    ),
]
RUN_TESTS = ["zero/test_differences.py", "zero/tree/test_exponents.py"]  # coders, in whole runs too
CROSS = """
[binaries]
c = 'aarch64-linux-gnu-gcc'
ar = 'aarch64-linux-gnu-ar'
[host_machine]
system = 'linux'
cpu_family = 'aarch64'
cpu = 'aarch64'
endian = 'little'
"""


def with_own_share(command, **environment):
    """Runs it in a login session of its own, since Linux shares the cores among those.

    All of pytest's workers are in one, and together get only as much as one host of a test.
    """
    subprocess.run(command, check=True, env=os.environ | environment, start_new_session=True)


def build(folder, target, *options, **environment):
    needs.module("mesonbuild")
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    setup = [sys.executable, "-m", "mesonbuild.mesonmain", "setup", folder, ROOT, *options]
    ninja = ["ninja", "-C", folder, target]
    for command in [ninja] if (folder / "build.ninja").exists() else [setup, ninja]:
        with_own_share(command, **environment, PATH=path)


def run_tests_on(module, folder, files, selection, **environment):
    """Runs these tests on a copy of samebits that has `module` as its native part."""
    package = shutil.copytree(Path(samebits.__file__).parent, folder / "copy" / "samebits")
    copied = shutil.copy(module, package / "arithmetic" / Path(_native.__file__).name)
    script = (
        "import sys, pytest; from samebits.arithmetic import _native\n"
        f"sys.exit(_native.__file__ != {str(copied)!r} or pytest.main(sys.argv[1:]))"
    )
    files = [HERE.parent / file for file in files]
    options = ["-xqs", "-pno:cacheprovider", f"--basetemp={folder / 'tmp'}", "-k", selection]
    command = [sys.executable, "-c", script, *files, *options]
    with_own_share(command, **environment, PYTHONPATH=str(package.parent))


@pytest.mark.slow
@pytest.mark.starts_first
def test_clang_gives_the_same_bits(tmp_path):
    build(tmp_path / "build", "_native.abi3.so", CC=needs.program("clang"))
    module = tmp_path / "build" / "_native.abi3.so"
    run_tests_on(module, tmp_path, KERNEL_TESTS, "not flushes and not random_models")


def sanitized(folder, sanitizers, library, optimization):
    """The module, and the library that Python must preload for it."""
    gcc = needs.program("gcc")
    options = f"-Db_sanitize={sanitizers}", "-Db_lundef=false", f"-Doptimization={optimization}"
    build(folder, "_native.abi3.so", *options, "-Dc_args=-fno-sanitize-recover=all", CC=gcc)
    runtime = subprocess.check_output([gcc, f"-print-file-name={library}"], text=True).strip()
    return folder / "_native.abi3.so", runtime


@pytest.fixture
def with_address_sanitizer(tmp_path_factory):
    """It takes minutes of CPU time, so all workers share one build."""
    folder = tmp_path_factory.getbasetemp()
    folder = folder.parent if "PYTEST_XDIST_WORKER" in os.environ else folder
    with (folder / "sanitized.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return sanitized(folder / "sanitized", "address,undefined", "libasan.so", 0)


@pytest.mark.slow
@pytest.mark.starts_first
@pytest.mark.parametrize(
    "files",
    [KERNEL_TESTS[:1], KERNEL_TESTS[1:] + POOL_TESTS, CODER_TESTS, RUN_TESTS[:1], RUN_TESTS[1:]],
    ids=["kernels", "edge cases and threads", "coders", "sent weights", "sent gradients"],
)
def test_the_sanitizers_find_nothing(tmp_path, files, with_address_sanitizer):
    module, runtime = with_address_sanitizer
    run_tests_on(
        module,
        tmp_path,
        files,
        "not flushes and not large and not random_models and not overflowing",
        LD_PRELOAD=runtime,
        ASAN_OPTIONS="detect_leaks=0:allocator_may_return_null=1:max_allocation_size_mb=2048",
        PYTHONMALLOC="malloc",  # Python's own pools would hide an overrun of a short `bytes`.
    )


@pytest.mark.slow
@pytest.mark.starts_first
def test_the_threads_have_no_data_race(tmp_path):
    module, runtime = sanitized(tmp_path / "build", "thread", "libtsan.so", 0)
    options = {"LD_PRELOAD": runtime, "TSAN_OPTIONS": "halt_on_error=1"}
    run_tests_on(module, tmp_path, POOL_TESTS, "not large", **options)


class Array(ctypes.Structure):
    _fields_ = (("at", c_void_p), ("shape", c_long * 8), ("axes", c_char * 5), ("half", c_int))


class Job(ctypes.Structure):
    _fields_ = (
        *(("arrays", c_int), ("ints", c_int), ("array", c_void_p), ("integer", c_void_p)),
        *(("real", c_float * 9), ("axes", c_long * 52)),
    )


class Bound(ctypes.Structure):
    _fields_ = (("job", Job), ("kernel", c_int))


def run_on(driver, call, arrays):
    """Sends the job that this machine's module has bound, and the memory that it points into."""
    pointer = ctypes.PYFUNCTYPE(c_void_p, ctypes.py_object, c_void_p)
    bound = Bound.from_address(
        pointer(("PyCapsule_GetPointer", ctypes.pythonapi))(call.__self__, 0)
    )
    described = (Array * len(arrays))()
    ctypes.memmove(described, bound.job.array, ctypes.sizeof(described))
    memory, places = bytearray(64), {}
    for x, description in zip(arrays, described, strict=True):
        if x is not None:
            owner = x if x.base is None else x.base
            if id(owner) not in places:
                places[id(owner)] = owner, len(memory)
                memory += ctypes.string_at(owner.ctypes.data, owner.nbytes) + bytes(
                    owner.nbytes % 4
                )
            description.at += places[id(owner)][1] - owner.ctypes.data
    integers = ctypes.string_at(bound.job.integer, 8 * bound.job.ints)
    head = np.int64([bound.kernel, len(memory)])
    driver.stdin.write(b"".join([head, bound.job, described, integers, memory]))
    driver.stdin.flush()
    result = driver.stdout.read(len(memory))
    assert len(result) == len(memory), "the driver ended"
    for owner, at in places.values():
        ctypes.memmove(owner.ctypes.data, result[at : at + owner.nbytes], owner.nbytes)


@pytest.mark.slow
@pytest.mark.starts_first
@pytest.mark.skipif(platform.machine() == "aarch64", reason="the other tests run NEON itself")
@pytest.mark.parametrize("isa", ["neon", "neondot", "neoni8mm"])
def test_neon_gives_the_same_bits(tmp_path, monkeypatch, isa):
    gcc, qemu = needs.program("aarch64-linux-gnu-gcc"), needs.program("qemu-aarch64")
    (tmp_path / "cross").write_text(CROSS)
    build(tmp_path / "build", f"lib{isa}.a", "--cross-file", tmp_path / "cross")
    sources = HERE / "driver.c", tmp_path / "build" / f"lib{isa}.a"
    program = tmp_path / "driver"
    flags = "-static", f"-I{ROOT}/src/native", f"-DLOOPS=loops_{isa}"
    subprocess.run([gcc, *flags, *sources, "-o", program], check=True)
    bind = _native.bind
    with subprocess.Popen([qemu, program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as driver:
        monkeypatch.setattr(
            _native, "bind", lambda *job: lambda: run_on(driver, bind(*job), job[1])
        )
        selftest.check()
        in_int8 = [name for name in CASES if name.startswith("int8")]
        for name in CASES if isa == "neon" else in_int8:  # nothing else differs
            for seed in range(30):
                options = {"special": NON_FINITE} if seed > 20 else {}
                same = run(kernels, name, seed, **options) == run(oracle, name, seed, **options)
                assert same, f"{name} differs with seed {seed}"
        for shape in [(1, 70, 1, 300), (37, 35, 3, 41), (21, 19, 2, 5300)]:
            check_packed_int8(*shape)
        if isa == "neon":
            check_attention_masks()


ARM_SETS = """
#include <stdio.h>
#include "processor.h"
static int any(const Job *job) { return 0; }
#define LOOPS(name) const Loop loops_##name[] = {[0 ... KERNEL_COUNT] = any};
LOOPS(plain) LOOPS(neon) LOOPS(neondot) LOOPS(neoni8mm)
int main(void) {
    find_instruction_sets();
    for (int i = 0; i < usable_count; i++) puts(usable[i].name);
}
"""


@pytest.mark.skipif(platform.machine() == "aarch64", reason="it needs the cross-compiler")
def test_each_arm_processor_is_offered_what_it_has(tmp_path):
    gcc, qemu = needs.program("aarch64-linux-gnu-gcc"), needs.program("qemu-aarch64")
    (tmp_path / "sets.c").write_text(ARM_SETS)
    flags = "-static", f"-I{ROOT}/src/native", "-DHAS_NEONDOT", "-DHAS_NEONI8MM"
    subprocess.run([gcc, *flags, tmp_path / "sets.c", "-o", tmp_path / "sets"], check=True)
    names = ["neoni8mm", "neondot", "neon", "plain"]
    for lacks, cpu in enumerate(["max", "neoverse-n1", "cortex-a72"]):
        offered = subprocess.check_output([qemu, "-cpu", cpu, tmp_path / "sets"], text=True)
        assert offered.split() == names[lacks:]


def check_attention_masks():
    kinds = "documents", "windows", "padding", "anything"
    try:
        for kind, operands, causal in product(kinds, (Format.FP32, Format.BF16), (True, False)):
            rng = np.random.default_rng(0)
            arrays = masks.inputs(rng, 10)
            options = masks.sight(kind, rng) | {"operands": operands, "causal": causal}
            found = masks.both_passes(*arrays, **options)
            kernels.configure(ORACLE)
            assert found.tobytes() == masks.both_passes(*arrays, **options).tobytes(), kind
            kernels.configure()
    finally:
        kernels.configure()
