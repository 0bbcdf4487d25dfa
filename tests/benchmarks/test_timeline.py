"""The report of where a fleet's time goes."""

import math
import os
import subprocess
import sys

import pytest

from benchmarks.spot.schedule import Life
from benchmarks.timeline.hosts import Host, read_hosts
from benchmarks.timeline.report import PHASES, Timeline
from tests.jobs import ROOT, SMALLER, TINY

HOOK = """
from benchmarks.timeline.hook import sitecustomize
from samebits.fleet import choice
choice.FEWEST_HOSTS, choice.SLOW_LEAF_FLOPS, choice.FLOPS_A_VALUE = 1, 0, 0
"""


def host(*moments):
    found = Host("machine", Life(0, -math.inf))
    for time, what, step, *leaf in moments:
        facts = dict(zip(("leaf", "seconds"), leaf, strict=False))
        found.add({"event": "Moment", "time": time, "what": what, "step": step} | facts)
    return found


def test_a_hosts_time_is_put_down_to_what_it_waited_for():
    """Step 2 is committed from 0 to 20 s, and the slower host's leaf is its last."""
    quick = host(
        (0, "ready", 2),
        (0, "claimed", 2, 0),
        (4, "computed", 2, 0, 4),
        (6, "ready", 3),
        (6, "claimed", 3, 0),
        (10, "computed", 3, 0, 4),
    )
    slow = host((0, "ready", 2), (0, "claimed", 2, 1), (16, "computed", 2, 1, 16))
    timeline = Timeline([quick, slow], {1: 0, 2: 20})
    ticks = {"passes": 240, "waiting for weights": 20, "waiting for the commit": 140}
    assert timeline.activities([2]) == pytest.approx(ticks, abs=1)
    assert timeline.why_last(2) == "slower than others"


def test_a_fleet_without_the_delay_has_phases_and_a_step_may_be_in_no_file():
    only = host(
        (-9, "ready", 1),
        (2, "ready", 2),
        (2, "claimed", 2, 0),
        (6, "computed", 2, 0, 4),
        (13, "ready", 3),
    )
    timeline = Timeline([only], {1: 0, 2: 10, 3: 20})
    lines = list(timeline.describe([2, 3]))
    assert "| its last leaf is computed | 6.0 | 6.0 | 6.0 |" in lines
    assert "| it has the new weights | 13.0 | 13.0 | 13.0 |" in lines
    assert "in no host's file" in list(timeline.describe([3]))[-1]


@pytest.mark.slow
def test_the_hook_records_every_phase_of_a_real_host(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(HOOK)
    keys = SMALLER | {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
    command = [sys.executable, "-m", "benchmarks.network.target", "join", "--config", TINY]
    command += ["--run", tmp_path / "run", "--ranks=1", "--interface=lo", "--min-hosts=1"]
    command += ["--until=8", *(f"--set={key}={value}" for key, value in keys.items())]
    environment = os.environ | {"PYTHONPATH": f"{tmp_path}:{ROOT}"}
    with (output := tmp_path / "output").open("a") as file:
        subprocess.run(command, cwd=ROOT, env=environment, stdout=file, check=True)
    [found] = read_hosts([output])
    assert {what for _, what in PHASES} <= {what for what, _ in found.moments}
    assert {leaf.step for leaf in found.leaves} == set(range(1, 9))
