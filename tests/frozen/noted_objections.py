"""How noted_objections/ was made, once, with log format 5. Don't make it again.

`parent` is the run of disputed/, whose last step was disputed after `fork` was made from it.
Both were in /tmp/runs.
"""

import os
import shutil
from pathlib import Path

import samebits
from samebits.cluster.protocol.rulings import with_parties
from samebits.store.evidence.children import Notes
from samebits.store.log.entries import Retired
from samebits.store.log.run_log import RunLog
from samebits.trust.rechecks import Dispute
from tests.frozen import disputed

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    os.mkdir(place := "/tmp/runs")
    os.chdir(place)
    shutil.copy(disputed.STORED / "job.toml", ".")
    shutil.copytree(disputed.STORED / "run", "parent")
    samebits.fork("parent", "job.toml", "fork")
    log = RunLog.open("parent")
    redo = Dispute(log.state.step, "It differed.", (("host", "d"),))
    log.append(Retired((), disputed=with_parties(redo, log.state)))
    Notes(log.store).update(log.state)
    shutil.copytree(".", STORED, ignore=shutil.ignore_patterns("cluster", "job.toml"))
    shutil.rmtree(place)
