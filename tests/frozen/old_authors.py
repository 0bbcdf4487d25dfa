"""How old_authors/ was made, once, by release 0.5.0. Don't make it again.

The machines a, b and c trained in turn, and a user then rewound one step. Two limits were lowered,
so that the log's last entries have a and b only in their Bloom filter, as in a long run.
"""

import os
import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from samebits.trust import unproven
from tests.frozen import disputed
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    unproven.MOST_STAYS = 1
    unproven.STEPS_REMEMBERED = 2
    os.chdir(tempfile.mkdtemp())
    shutil.copy(disputed.STORED / "job.toml", ".")
    for machine, until in ("a", 2), ("b", 4), ("c", 8), ("c", 10):
        os.environ["NODE_NAME"] = machine
        samebits.train_reference("job.toml", "run", until=until)
    samebits.rewind("run", 9)
    shutil.move("run", STORED)
    STORED.with_suffix(".txt").write_text(steps_of(STORED))
