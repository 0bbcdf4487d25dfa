import pytest

from samebits.arithmetic import kernels


@pytest.fixture(autouse=True)
def default_machine():
    yield
    kernels.configure()
