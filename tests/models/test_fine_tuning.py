"""Fine-tuning published weights through a kill and a resize equals the reference."""

import shutil
import signal
import subprocess
import sys

import pytest

import samebits
from samebits.job import load
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.data.tokenizers import TEXT, byte_level
from tests.models.folders import DISTIL, downloaded, saved
from tests.processes import alive, descendants, wait_for

CONFIG = """
model.pretrained = "%s"
data = { kind = "text", files = "text.txt", seq = 16 }
train = { steps = 100000, batch = 2, precision = "%s" }
optimizer.lr = 1e-4
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "precision"),
    [("qwen2", "bf16"), ("llama3", "fp32"), (DISTIL, "bf16"), (DISTIL, "fp32")],
)
def test_a_kill_and_a_resize_change_no_bit(tmp_path, name, precision):
    if name == DISTIL:
        source = downloaded(name)
    else:
        byte_level(source := saved(tmp_path / "model", name))
    config, run = tmp_path / "config.toml", tmp_path / "run"
    config.write_text(CONFIG % (source, precision))
    (tmp_path / "text.txt").write_text(TEXT[:4000])

    tp = 3 if name == DISTIL else 2
    samebits.train(config, run, ranks=tp, tp=tp, until=1)
    command = [sys.executable, "-m", "samebits", "train", config, "--run", run, "--ranks=1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as trainer:
        wait_for(lambda: RunLog(open_store(run)).state.step > 1, "a second step", 600)
        doomed = descendants(trainer.pid)
        trainer.send_signal(signal.SIGKILL)
    wait_for(lambda: not any(map(alive, doomed)), "the ranks to end")
    state = RunLog(open_store(run)).state
    assert state.latest.step < state.step
    samebits.train(config, run, ranks=2, tp=1, until=state.step + 1)

    reference = Reference(load(config)[0])
    steps = samebits.committed_steps(run)
    assert len(steps) == state.step + 1
    assert [step.digest for step in steps] == [reference.step().digest for _ in steps]
    shutil.rmtree(run)  # gigabytes, which pytest would keep
