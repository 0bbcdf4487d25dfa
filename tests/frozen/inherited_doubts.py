"""How inherited_doubts/ was made, once, with log format 5. Don't make it again.

Every step is right. In `parent`, the machine b erred in a redo, as in doubted/.

- doubted: a fork from while b was in doubt.
- probation: a fork from after b was readmitted.
"""

import os
import shutil
import socket
import tempfile
from pathlib import Path

from msgspec.structs import replace

import samebits
from samebits.store.log.entries import Start
from samebits.store.log.run_log import RunLog
from tests.frozen import disputed, doubted

STORED = Path(__file__).with_suffix("")
JOB = disputed.STORED / "job.toml"


def with_a_plain_url(log, entry, *rest, append=RunLog.append, **options):
    if isinstance(entry, Start):
        entry = replace(entry, parent=replace(entry.parent, url="/runs/parent"))
    return append(log, entry, *rest, **options)


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    RunLog.append = with_a_plain_url
    os.chdir(tempfile.mkdtemp())
    shutil.copy(JOB, ".")
    shutil.copytree(doubted.STORED, "parent")
    samebits.fork("parent", "job.toml", "doubted")
    samebits.readmit("parent", ["b"])
    samebits.fork("parent", "job.toml", "probation")
    shutil.copytree(".", STORED, ignore=shutil.ignore_patterns("cluster", "job.toml"))
