import subprocess
import sys

import pytest

import samebits
from tests.inference.runs import config

_UNDER_ANOTHER_ROUNDING_MODE = """
import ctypes, ctypes.util, platform, sys
import samebits
upward = 0x800 if platform.machine() == "x86_64" else 0x400000
assert ctypes.CDLL(ctypes.util.find_library("m")).fesetround(upward) == 0
run = sys.argv[1]
try:
    samebits.{call}
except samebits.Diverged as error:
    print(error)
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "call",
    [
        "evaluate(run, ranks=1)",
        "generate(run, [[1]], max_tokens=1, ranks=1)",
        "predict(run, {'inputs': __import__('numpy').ones((1, 24), int)}, ranks=1)",
    ],
)
def test_inference_refuses_a_process_that_rounds_another_way(tmp_path, call):
    samebits.train_reference(config(tmp_path), tmp_path / "run", until=1)
    script = _UNDER_ANOTHER_ROUNDING_MODE.format(call=call)
    done = subprocess.run([sys.executable, "-c", script, tmp_path / "run"], capture_output=True)
    assert b"changed rounding mode" in done.stdout, done.stderr
