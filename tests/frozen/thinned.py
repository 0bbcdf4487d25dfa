"""How thinned/ was made, once. Don't make it again.

One of two hosts on machine b left after step 4, when step 2 was cleared. The run stopped at step 8,
with step 7 cleared. steps.txt has all 12 steps. The hosts' entries are written here, not by a job.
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

STORED = Path(__file__).with_suffix("")
CONFIG = """\
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 12, batch = 4, max_tp = 1}
optimizer.kind = "sgd"
data = {kind = "zipf", seq = 4}
"""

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
    for names, thinned, last, cleared in ("abb", (), 4, 2), ("ab", ("b",), 8, 7):
        hosts = tuple(Host(f"{name}-{n}", 1, hostname=name) for n, name in enumerate(names))
        number = log.state.generation + 1
        log.append(Generation(number, "a-0", hosts, log.state.latest, thinned=thinned))
        log.append(Steps(number, tuple(steps[1:last]), Passed(10, cleared)))
    log.append(Ended(number, "stopped"))
