"""How known_child/ was made, once, with log format 5. Don't make it again.

`child` took the weights of `parent`, which lists it in `children/`. The parent's last sweep spared
a folder that had just been copied over. The receipt's `undecided` step is written here.
"""

import shutil
import socket
import time
from pathlib import Path

import msgspec

import samebits
from samebits.cluster.events import Saved
from tests.frozen import format4

STORED, MADE_IN = Path(__file__).with_suffix(""), Path("/tmp/known-child")
SAVING = {"checkpoint.every": 1, "checkpoint.keep": 2}
SPARED = "checkpoints/step-000000001-gen-000001"


def copy_over(event):
    if event == Saved(2):
        time.sleep(0.1)
        (MADE_IN / "parent" / SPARED / "manifest.json").touch()


def freeze():
    socket.gethostname = lambda: "host"
    job, parent = format4.job("increments"), MADE_IN / "parent"
    samebits.train_reference(job, parent, until=3, overrides=SAVING, on_event=copy_over)
    child = samebits.Job(format4.Llama(format4.TINY), job.data, format4.TRAIN(), weights=parent)
    samebits.train_reference(child, MADE_IN / "child", until=1)
    receipt = samebits.replay(parent, 1, 2, job=job, plain=True)
    receipt = msgspec.structs.replace(receipt, last=3, result="undecided", undecided=(3,))
    shutil.copytree(MADE_IN, STORED, ignore=shutil.ignore_patterns("cluster"))
    (STORED / "parent/cluster").mkdir()
    shutil.copy(parent / "cluster/swept", STORED / "parent/cluster")
    (STORED / "receipt.json").write_bytes(msgspec.json.encode(receipt))
    shutil.rmtree(MADE_IN)


if __name__ == "__main__":
    freeze()
