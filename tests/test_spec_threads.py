import subprocess
import sys

import pytest

from tests.jobs import small_job

RACE = """
import sys, threading
from concurrent.futures import ThreadPoolExecutor
from samebits.spec import Spec

raw, start = sys.stdin.buffer.read(), threading.Barrier(8)
sys.setswitchinterval(1e-6)
with ThreadPoolExecutor(8) as pool:
    specs = pool.map(lambda _: (start.wait(), Spec.decode(raw))[1], range(8))
    assert {spec.encode() for spec in specs} == {raw}
"""


@pytest.mark.slow
def test_threads_may_decode_a_type_for_the_first_time_together():
    raw = small_job().spec.encode()
    for _ in range(3):  # Only a process's first decoding can fail.
        subprocess.run([sys.executable, "-c", RACE], input=raw, check=True)
