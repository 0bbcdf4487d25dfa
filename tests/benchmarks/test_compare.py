import json
import math
import subprocess
import sys

import pytest

from benchmarks import classifier
from benchmarks.sides import require_equal
from benchmarks.workload import Workload
from samebits.job import resolve
from tests import jobs, needs

FOLDER = jobs.ROOT / "benchmarks"
CONFIGS = sorted([*FOLDER.glob("*.toml"), *FOLDER.glob("shapes/*.toml")])


@pytest.mark.parametrize("path", CONFIGS, ids=lambda path: path.stem)
def test_both_sides_build_the_same_model(path):
    torch = needs.module("torch")
    from benchmarks.peer import models

    workload = Workload.read(path, ["model.positions=256"] * (path.stem == "gpt2"))
    graph = resolve(**classifier.arguments(workload))[0].graph
    with torch.device("meta"):
        peer = models.build(workload.shape, workload.seq, fused=True)
    ours = sum(info.rows * math.prod(info.shape[1:]) for info in graph.parameters)
    assert ours == sum(weight.numel() for weight in peer.parameters())
    assert workload.flops_per_token * workload.seq == pytest.approx(graph.flops, rel=0.04)


def test_one_differing_digest_ends_a_benchmark():
    require_equal([["a", "b", "c"], ["a", "b"]], "two runs")
    with pytest.raises(SystemExit, match="Step 2"):
        require_equal([["a", "b", "c"], ["a", "b"], ["a", "x"]], "three runs")


@pytest.mark.slow
def test_the_command_runs_both_sides(tmp_path):
    needs.module("torch")
    smaller = [f"--set={k}={v}" for k, v in jobs.SMALLER.items() if not k.startswith("schedule")]
    command = [sys.executable, "-m", "benchmarks.compare", FOLDER / "small.toml", *smaller]
    command += ["--cores=2", "--precision=fp32", "--runs=1", "--peer=compile=none"]
    command += ["--set=optimizer.lr=0.03", "--set=train.batch=64"]
    subprocess.run([*command, "--json", tmp_path / "out"], cwd=jobs.ROOT, check=True)
    result = json.loads((tmp_path / "out").read_text())
    (ours,), (peer,) = result["ours"], result["peer"]
    assert result["checked"] == "the reference"
    assert len(ours["seconds"]) == len(peer["seconds"]) == 9
    for side in (ours, peer):
        assert side["losses"][0] == pytest.approx(math.log(4096), rel=0.02)
        assert side["losses"][-1] < side["losses"][0] - 0.5
