import pytest
from click.testing import CliRunner

import samebits
from samebits.api import kernels as checking
from samebits.arithmetic import kernels, machine, selftest
from samebits.cli.kernels import command


@pytest.fixture(autouse=True)
def small_products(monkeypatch):
    monkeypatch.setattr(checking, "_ROWS", 32)
    monkeypatch.setattr(checking, "_COLUMNS", 64)
    yield
    kernels.configure()


def test_every_instruction_set_is_checked_and_the_choice_is_kept():
    kernels.configure("plain")
    checks = samebits.check_kernels()
    assert [(each.isa, each.wrong) for each in checks] == [
        (isa, ()) for isa in kernels.instruction_sets()
    ]
    assert all(list(each.gflops) == ["fp32", "bf16", "int8"] for each in checks)
    assert kernels.instruction_set() == "plain"
    assert CliRunner().invoke(command).exit_code == 0


def test_wrong_bits_are_named_and_fail_the_command(monkeypatch):
    bind = kernels.matmul.bind

    def one_leaf_on_plain(out, a, b, leaves=1, *rest, **options):
        skips_the_tree = kernels.instruction_set() == "plain" and a.shape[1] > 1000
        return bind(out, a, b, 1 if skips_the_tree else leaves, *rest, **options)

    monkeypatch.setattr(kernels.matmul, "bind", one_leaf_on_plain)
    monkeypatch.setattr(machine, "dropped", lambda: ["amx"])
    monkeypatch.setitem(selftest.KNOWN, "rows", "")
    result = CliRunner().invoke(command)
    assert isinstance(result.exception, samebits.Diverged)
    *_, plain, dropped, _ = result.output.splitlines()
    assert "WRONG bits in rows, a large product in fp32" in plain
    assert dropped.startswith("amx") and dropped.endswith("WRONG bits in the probe at import")
