import subprocess
import sys

import pytest

from samebits.arithmetic import _native, machine


@pytest.mark.parametrize(
    ("dot", "expected"),
    [
        ((1.0, b"right"), ("avx512bf16", "avx512", "plain")),
        ((3.0, b"right"), ("avx512", "avx512bf16", "plain")),
        ((1.0, b"wrong"), ("avx512", "plain")),
    ],
)
def test_the_bfloat16_instruction_must_be_right_and_faster(dot, expected, monkeypatch):
    assert ranked(monkeypatch, avx512bf16=dot, avx512=(2.0, b"right"), plain=None) == expected


@pytest.mark.parametrize(
    ("tiles", "dot", "expected"),
    [
        ((1.0, b"right"), (2.0, b"right"), ("amx", "avx512bf16", "avx512vnni")),
        ((1.0, b"right"), (4.0, b"right"), ("amx", "avx512vnni", "avx512bf16")),
        ((5.0, b"right"), (4.0, b"right"), ("avx512vnni", "amx", "avx512bf16")),
        ((1.0, b"wrong"), (2.0, b"right"), ("avx512bf16", "avx512vnni")),
        ((1.0, b"right"), (2.0, b"wrong"), ("amx", "avx512vnni")),
    ],
)
def test_amx_is_compared_with_the_best_of_the_others(tiles, dot, expected, monkeypatch):
    assert ranked(monkeypatch, amx=tiles, avx512bf16=dot, avx512vnni=(3.0, b"right")) == expected


def ranked(monkeypatch, **products):
    with monkeypatch.context() as patch:
        patch.setattr(_native, "instruction_sets", lambda: tuple(products))
        patch.setattr(machine, "_product_on", lambda isa, _: products[isa])
        return machine.instruction_sets.__wrapped__()


FORK = """
import os, threading, numpy as np
from samebits.arithmetic import kernels
def check():
    out, x = np.zeros((2, 1 << 20), np.float32)
    kernels.add(out, [x + 1, x + 2])
    assert (out == 3).all()
kernels.configure(threads=3)
check()
if child := os.fork():
    raise SystemExit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
check()
kernels.configure(threads=4)
check()
assert threading.active_count() == 4
"""


def test_a_forked_child_works_alone_and_then_with_its_own_threads():
    subprocess.run([sys.executable, "-c", FORK], check=True, timeout=300)
