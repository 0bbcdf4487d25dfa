"""How earlier_marks/ was made, once. Don't make it again.

Machines a and b trained steps 2 to 6, with step 4 cleared, and the reference went on to step 8.
steps.txt has all 12 steps. The hosts' entries are written here, not by a job.
"""

import socket
import tempfile
from pathlib import Path

import samebits
from samebits.store.log.entries import Generation, Steps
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
    log = RunLog.open(STORED / "run")
    hosts = tuple(Host(f"{name}-0", 1, hostname=name) for name in "ab")
    log.append(Generation(2, "a-0", hosts, log.state.latest))
    log.append(Steps(2, tuple(steps[1:6]), Passed(10, 4)))
    samebits.train_reference(config, STORED / "run", until=8)
