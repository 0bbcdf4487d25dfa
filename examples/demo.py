"""Train on several processes, stop, resume on another number, and compare with one process."""

import sys
import tempfile
from pathlib import Path

import samebits

CONFIG = Path(__file__).with_name("demo.toml")


def show(step):
    if step.step % 5 == 0:
        print(f"  step {step.step:2}  loss {step.loss:.4f}  digest {step.digest[:16]}")


with tempfile.TemporaryDirectory() as folder:
    split, single = Path(folder, "split"), Path(folder, "single")
    print("4 processes: tensor parallelism over 2, and 2 replicas that shard the optimizer state")
    samebits.train(CONFIG, split, ranks=4, tp=2, until=20, on_step=show)
    print("Resuming on 3 processes, as 3 hosts that talk TCP")
    samebits.train(CONFIG, split, ranks=3, hosts=3, on_step=show)
    print("The reference: one process, from the start")
    samebits.train_reference(CONFIG, single, on_step=show)
    ours, reference = (samebits.committed_steps(run) for run in (split, single))

equal = sum(a.digest == b.digest for a, b in zip(ours, reference, strict=True))
print(f"{equal} of {len(reference)} steps have the same bits in every weight and moment.")
sys.exit(equal != len(reference))
