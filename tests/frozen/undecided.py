"""How undecided/ was made, once. Don't make it again.

Its job ended with code 4 at step 9, with step 8 cleared, because a redo of step 5 differed.
steps.txt has all 12 steps. The hosts' entries are written here, not by a job.
"""

import socket
import tempfile
from pathlib import Path

import samebits
from samebits.store.log.entries import Ended, Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Passed
from tests.frozen.later_runs import steps_of
from tests.frozen.thinned import CONFIG

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    with tempfile.TemporaryDirectory() as whole:
        samebits.train_reference(config, whole)
        steps = samebits.committed_steps(whole)
        (STORED / "steps.txt").write_text(steps_of(whole))
    samebits.train_reference(config, STORED / "run", until=1)
    log, hosts = RunLog.open(STORED / "run"), (Host("a-0", 1, hostname="a"),)
    log.append(Generation(2, "a-0", hosts, log.state.latest))
    log.append(Steps(2, tuple(steps[1:9]), Passed(10, 8)))
    log.append(Generation(3, "a-0", hosts, log.state.latest))
    log.append(Ended(3, "failed", "Step 5 had two results.", 4, differed=5))
