"""How noted_origins/ was made, once, with log format 5. Don't make it again.

It is a fork's fork, which came to suspect a machine that had trained none of the three runs.
"""

import os
import shutil
from pathlib import Path

import samebits
from samebits.history.interject import interject
from samebits.store import open_store
from samebits.store.log.entries import Retired
from samebits.trust.rechecks import Dispute
from tests.frozen import disputed

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    os.mkdir(place := "/tmp/runs")
    os.chdir(place)
    shutil.copy(disputed.STORED / "job.toml", ".")
    shutil.copytree(disputed.STORED / "run", "parent")
    samebits.fork("parent", "job.toml", "fork")
    samebits.fork("fork", "job.toml", "second")
    redo = Dispute(5, "It differed.", (), doubted=("d",))
    interject(open_store("second"), lambda _: Retired((), disputed=redo))
    shutil.copytree("second", STORED, ignore=shutil.ignore_patterns("cluster"))
    shutil.rmtree(place)
