"""A real host takes no more memory than `plan` says. tests/planning measures the ranks alone."""

import re
import sys
from pathlib import Path

import pytest

import samebits
from samebits.planning.overhead import AGENT_BYTES, INTERPRETER_BYTES
from samebits.store.log.entries import Saved
from tests.cluster.real import Run, agent_of, ranks_of, session

CONFIG = """
model = {kind = "llama", dim = 256, layers = 4, heads = 4, ffn = 768, vocab = 256}
data = {kind = "zipf", seq = 8}
train = {steps = 1000000, batch = 1, gradients = "integer"}
"""


def memory_of(pids):
    """Their private and shared bytes, each page once. No page of a file counts."""
    text = "".join(Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in pids)
    return 1024 * sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", text)))


@pytest.mark.slow
def test_a_leader_that_checks_its_chain_in_a_bucket_stays_within_the_plan(tmp_path, s3_url):
    run, config = Run(tmp_path, s3_url), tmp_path / "job.toml"
    config.write_text(CONFIG)
    line = sys.executable, "-m", "samebits", "train", str(config), "--run", run.url
    launcher = run.adopt([*line, "--ranks=1", "--threads=1"])
    try:
        run.wait(lambda: len(run.entries(Saved)) >= 10, "ten saves")
        family = session(launcher.pid)
        ranks = ranks_of(agent_of(run.state.current.leader))
        total, helpers = memory_of(family), memory_of(set(family) - set(ranks))
    finally:
        launcher.terminate()
        launcher.ends_with(75)
    assert 0 < helpers <= INTERPRETER_BYTES + AGENT_BYTES
    assert helpers < total <= samebits.plan(config, ranks=1, cores=1, memory=8).now.most_memory
