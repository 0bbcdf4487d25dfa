import pytest

from samebits.arithmetic import _native, kernels

# The model of AMX stands in for the tile instructions alone, and the kernels need these others.
collect_ignore = [] if "avx512bf16" in _native.instruction_sets() else ["test_amx.py"]


@pytest.fixture(autouse=True)
def default_machine():
    yield
    kernels.configure()
