"""How restored_run/ was made, once, by the first release with store format 3. Don't make it again.

Its log was restored from an older backup, and went forward to the checkpoint of step 9. So its next
generation skipped a number. Later it revived a retired checkpoint, and pinned a step that was saved
already. It stopped at step 16, and run.txt has the steps of a copy that went on.
"""

import shutil
import socket
import sys
from pathlib import Path

import samebits
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 20, batch = 4, max_tp = 1}
data = {kind = "zipf", seq = 4}
optimizer.kind = "sgd"
checkpoint = {every = 2, keep = 2}
"""


def freeze(scratch):
    socket.gethostname = lambda: "node-a"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    run = scratch / "run"  # The log records this path.

    def train(until):
        samebits.train_reference(config, run, until=until)

    def delete(*steps):
        for step in steps:
            shutil.rmtree(next(run.glob(f"checkpoints/step-{step:09d}-*")))

    train(3)
    shutil.copytree(run / "log", scratch / "log")
    train(9)
    delete(3, 8)
    shutil.rmtree(run / "log")
    shutil.copytree(scratch / "log", run / "log")
    train(11)
    shutil.copytree(run / "checkpoints", scratch / "checkpoints")
    train(13)
    delete(11, 12, 13)
    shutil.copytree(
        *scratch.glob("checkpoints/step-000000010-*"), run / "checkpoints/step-000000010-gen-000003"
    )
    train(17)
    samebits.rewind(run, 16)
    train(16)
    shutil.rmtree(run / "cluster", ignore_errors=True)
    shutil.copytree(run, STORED / "run")
    samebits.train_reference(config, copy := shutil.copytree(run, scratch / "copy"))
    (STORED / "run.txt").write_text(steps_of(copy))


if __name__ == "__main__":
    freeze(Path(sys.argv[1]))
