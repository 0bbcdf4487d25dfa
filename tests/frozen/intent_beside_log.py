"""How intent_beside_log/ was made, once, with log format 5. Don't make it again.

The machine a trained until step 4, and b until step 6. A spot check then named b while the disk of
the checkpoints took no file, so the void's intent is `beside_the_log`. Every step is right.
"""

import errno
import os
import shutil
import socket
import tempfile
from pathlib import Path
from unittest.mock import patch

from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.frozen import undecided
from tests.frozen.open_evidence import train
from tests.store.restores.test_intents import spied
from tests.trust.test_voids import void

STORED = Path(__file__).with_suffix("")
JOB = undecided.STORED / "job.toml"


def with_a_full_disk(method, name, call):
    if method == "create" and name.startswith("checkpoints/"):
        raise OSError(errno.ENOSPC, "No space left on device")
    return call()


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.chdir(tempfile.mkdtemp())
    shutil.copy(JOB, ".")
    train("run", "a", 4)
    train("run", "b", 6)
    with patch("samebits.store.restores.void_notes.mount_at", return_value="/large"):
        void(RunLog(spied(open_store("run"), with_a_full_disk, patience=0)), 6, "b")
    shutil.copytree("run", STORED, ignore=shutil.ignore_patterns("cluster"))
