import re
import subprocess
import sys

import pytest

from tests.jobs import ROOT, TINY


@pytest.mark.slow
def test_it_prints_each_leaf_and_a_peak():
    command = ["-m", "benchmarks.one_leaf", TINY, "--ranks=2", "--leaves=2"]
    command.append("--set=train.gradients=integer")
    printed = subprocess.check_output([sys.executable, *command], cwd=ROOT, text=True)
    assert re.findall(r"^leaf (\d): .* [1-9]\d* frames", printed, re.MULTILINE) == ["0", "1"]
    assert float(re.search(r"peak: (\S+) GiB", printed)[1]) > 0
