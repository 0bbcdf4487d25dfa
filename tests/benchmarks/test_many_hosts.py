import subprocess
import sys

import pytest

from tests.jobs import ROOT


@pytest.mark.slow
def test_a_fleet_is_measured_before_and_after_it_loses_half_of_its_hosts():
    command = ["-m", "benchmarks.many_hosts", "--hosts=4", "--steps=1", "--leaf=0.1"]
    command += ["--set=model.layers=1", "--rows=32"]  # so that parcels have several leaves
    printed = subprocess.check_output([sys.executable, *command], cwd=ROOT, text=True, timeout=300)
    assert "step 3, after the leader and 1 more went" in printed
    assert printed.count("  leader: CPU") == printed.count(" create") == 3
