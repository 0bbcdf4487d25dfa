"""The commands that measure a job on real hosts."""

import json
import math
import subprocess
import sys

import msgspec
import pytest
from click.testing import CliRunner

from benchmarks.network import shares
from samebits.layout.layout import Layout, StageLayout
from samebits.results.record import StepRecord
from samebits.store.log.entries import Generation, Members, Steps
from samebits.store.log.parts import Host
from tests.jobs import ROOT, SMALLER, TINY


@pytest.mark.slow
def test_a_host_is_timed_alone_and_in_a_job_and_the_outputs_give_a_share(tmp_path):
    spec = ["--config", TINY, "--ranks=2", "--set=train.gradients=integer"]
    spec += [f"--set={key}={value}" for key, value in SMALLER.items()]
    run, output = tmp_path / "run", tmp_path / "output"
    join = ["join", *spec, "--run", run, "--interface=lo", "--min-hosts=1", "--until=3"]
    with output.open("w") as file:
        for line in ["solo", *spec, "--seconds=0"], join, ["log", run]:
            command = [sys.executable, "-m", "benchmarks.network.target", *line]
            subprocess.run(command, cwd=ROOT, stdout=file, check=True)
    result = CliRunner().invoke(shares.main, [str(output)], catch_exceptions=False)
    assert "step 3: " in result.output and "a share of" in result.output
    assert [len(steps) for steps in shares.Measurements([output]).steps.values()] == [3]


def two_stages(tmp_path, redone_digest):
    """Hosts that take 2 and 4 s a row compute 6 rows in 10 s, and then one redoes step 3."""
    stages = StageLayout(0, (0,)), StageLayout(5, (1,))
    layout = msgspec.to_builtins(Layout((1, 1), 1, (1, 1), 1, stages=stages))
    hosts = Host("a-b-1-ff", 1), Host("c-2-ff", 1)

    def steps(generation, step, seconds, digest="same"):
        record = StepRecord(step, 1.0, 1.0, 6, seconds, digest, compute=(4, 8), rows=(6, 6))
        return Steps(generation, (record,))

    entries = {0: Generation(1, "", hosts, None, layout), 30: steps(1, 1, 30)}
    entries |= {39: steps(1, 2, 9), 50: steps(1, 3, 11), 55: Generation(2, "", hosts, None, layout)}
    entries |= {70: steps(2, 3, 12, redone_digest), 81: steps(2, 4, 11)}
    lines = [
        {"event": "Entry", "time": time, "entry": msgspec.to_builtins(entry)}
        for time, entry in entries.items()
    ]
    lines += [{"event": "Solo", "host": x, "row_seconds": s} for x, s in (("a-b", 2), ("c", 4))]
    (path := tmp_path / "output").write_text("\n".join(map(json.dumps, lines)))
    return CliRunner().invoke(shares.main, [str(path)])


@pytest.mark.parametrize("text", ["a share of 80.0%", "cost 21.0 s", "equal digests: [3]"])
def test_the_share_counts_a_row_once_and_a_fault_costs_its_redone_steps(tmp_path, text):
    assert text in two_stages(tmp_path, "same").output


def test_a_fleet_whose_hosts_change_in_one_generation_has_a_delivered_share(tmp_path):
    """A host that takes 1 s a row is joined by one that takes 2, and steps of 6 rows go on."""
    layout, hosts = msgspec.to_builtins(Layout((1,), 1, (1,), 1)), (Host("a-1-ff", 1, "a:1"),)
    entries = {0: Generation(1, "", hosts, None, layout, fleet=1)}
    records = [StepRecord(n, 1.0, 1.0, 6, 10, "", rows=(6,)) for n in range(1, 7)]
    entries |= {10 * record.step: Steps(1, (record,)) for record in records}
    entries[41] = Members(1, "b joined", (*hosts, Host("b-1-ff", 1, "b:1")), ())
    lines = [
        {"event": "Entry", "time": time, "entry": msgspec.to_builtins(entry)}
        for time, entry in sorted(entries.items())
    ]
    for host, seconds, comes in ("a", 1, -math.inf), ("b", 2, 40):
        lines.append({"event": "Solo", "host": host, "row_seconds": seconds})
        lines.append({"event": "Life", "host": host, "life": {"core": 0, "comes": comes}})
    lines.append({"event": "Batch", "rows": 6})
    (path := tmp_path / "output").write_text("\n".join(map(json.dumps, lines)))
    output = CliRunner().invoke(shares.main, [str(path)], catch_exceptions=False).output
    assert "2 hosts from 41.0 s in: b joined" in output and "a share of" not in output
    assert "Delivered 40.0%" in output and "Calm: 60.0%" in output
    assert "6.7 s for a join of 1" in output


def test_a_redone_step_with_other_bits_fails(tmp_path):
    result = two_stages(tmp_path, "other")
    assert result.exit_code == 1 and "Steps [3] have different digests" in result.output
