import re
import subprocess
import sys

import pytest

from tests.jobs import ROOT

SMALL = ["model.dim=128", "model.ffn=256", "model.layers=2", "model.vocab=16384", "data.seq=64"]


@pytest.mark.slow
def test_a_host_takes_two_steps_and_acquires_shards_between_them():
    command = ["-m", "benchmarks.one_host", "benchmarks/targets/llama-9b.toml", "--ranks=2"]
    command += ["--hosts=4", "--lose=2", "--memory=2", "--no-limit"]
    command += [f"--set={each}" for each in SMALL]
    printed = subprocess.check_output([sys.executable, *command], cwd=ROOT, text=True, timeout=300)
    before, after = re.search(r"owns (\S+) values, and then (\S+)\.", printed).groups()
    assert int(after.replace(",", "")) > int(before.replace(",", ""))
    assert printed.count("its passes took") == 2
    assert re.search(r"^full save .*The peak was", printed, re.MULTILINE | re.DOTALL)
