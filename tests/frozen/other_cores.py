"""How other_cores/ was made, once. Don't make it again.

Machine b left after step 4, when step 2 was cleared, and came back on other cores after step 6. The
run stopped at step 9, with step 8 cleared. steps.txt has all 12 steps. The hosts' entries are
written here, not by a job.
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
GENERATIONS = ("ab", "0", (), 4, 2), ("a", "0", (), 6, 5), ("ab", "1", ("b",), 9, 8)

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
    for names, of_b, thinned, last, cleared in GENERATIONS:
        hosts = tuple(Host(f"{name}-0", 1, hostname=name) for name in names)
        number, cores = log.state.generation + 1, {"a": ("0",), "b": (of_b,)}
        log.append(Generation(number, "a-0", hosts, log.state.latest, thinned=thinned, cores=cores))
        log.append(Steps(number, tuple(steps[1:last]), Passed(10, cleared)))
    log.append(Ended(number, "stopped"))
