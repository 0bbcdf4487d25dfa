"""How lost_files/ was made, once, with log format 5. Don't make it again.

It is a fed run that keeps two checkpoints. `recover` gave up the `lost_rows` of step 2, and the
save of step 3 has that of step 2 as its `broken_base`, which only a leader would write.
"""

import shutil
import socket
import tempfile
from functools import partial
from pathlib import Path
from unittest.mock import patch

import samebits
from samebits.store.checkpoints import commit
from tests.frozen import format4
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
SAVING = {"checkpoint.every": 1, "checkpoint.keep": 2, "checkpoint.keep_every": 0}


def train(run, until):
    samebits.train_reference(format4.job("fed"), run, until=until, overrides=SAVING)


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    train(run := Path(tempfile.mkdtemp(), "run"), 2)
    max(run.glob("rows/*/*")).unlink()
    samebits.recover(run)
    with patch.object(
        commit, "commit_protocol", partial(commit.commit_protocol, broken_base=(2, 1))
    ):
        train(run, 3)
    shutil.copytree(run, STORED, ignore=shutil.ignore_patterns("cluster"))
    train(run, 4)
    STORED.with_suffix(".txt").write_text(steps_of(run))
