"""How disputed/ was made, once. Don't make it again.

Steps 1 to 6 are right, and were rewound to 5. A machine whose updates were wrong then redid step 5,
and ended with code 4. A sound recheck agreed. fork/ was made from the folder of step 4 in between.
"""

import os
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import numpy as np

import samebits
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from tests.frozen import undecided

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.environ["NODE_NAME"] = "a"
    os.chdir(tempfile.mkdtemp())
    shutil.copy(undecided.STORED / "job.toml", ".")
    real = Reference._update

    def update(self, info, decision, gradient):
        real(self, info, decision, gradient * np.float32(1.5))

    for until in 4, 6:
        samebits.train_reference("job.toml", "run", until=until)
    samebits.rewind("run", 5)
    with patch.object(Reference, "_update", update), suppress(samebits.Diverged):
        samebits.train_reference("job.toml", "run")
    samebits.fork(f"run/{RunLog.open('run').state.latest.folder}", "job.toml", "fork")
    samebits.train_reference("job.toml", "run", until=4)
    shutil.move(Path.cwd(), STORED)
