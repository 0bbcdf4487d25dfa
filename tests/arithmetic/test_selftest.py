import subprocess
import sys

import pytest

from samebits.arithmetic import kernels, selftest
from samebits.arithmetic.precision import Format
from samebits.errors import Diverged
from tests import needs
from tests.arithmetic.machine import INSTRUCTION_SETS


@pytest.mark.parametrize("isa", [*INSTRUCTION_SETS, "numpy"])
def test_the_oracle_and_every_instruction_set_give_the_known_answers(isa):
    kernels.configure(isa)
    assert selftest.answers() == selftest.KNOWN


def test_a_product_that_skips_the_tree_is_caught(monkeypatch):
    matmul = kernels.matmul

    def one_chain(out, a, b, leaves=1, addends=(), operands=Format.FP32):
        matmul(out, a, b, 1, addends, operands)

    selftest.check()
    monkeypatch.setattr(kernels, "matmul", one_chain)
    with pytest.raises(Diverged, match="wrong bits in products, int8_products with"):
        selftest.check()


@pytest.mark.slow
def test_a_library_that_flushes_subnormals_is_caught():
    needs.module("torch")
    script = (
        "import torch; from samebits.arithmetic.selftest import check; "
        "check(); print('passed'); torch.set_flush_denormal(True); check()"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert result.stdout == "passed\n"
    assert "Diverged: This process flushes subnormal numbers" in result.stderr
