"""How noted_voids/ was made, once, by the first release that notes voids. Don't make it again.

Its log lost a void, and repeated it. Then it lost a second one, which only its note shows. It also
has checks that lapsed, and a held-out set that a restart brought. steps.txt has all 12 steps. The
hosts' entries are written here, not by a job.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from samebits.store.log.entries import Generation, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Fault, Passed, Suspect
from tests.frozen.later_runs import steps_of
from tests.frozen.thinned import CONFIG

STORED = Path(__file__).with_suffix("")


def lose_a_void(run, machine, kept):
    log = RunLog.open(run)
    number, last = log.state.generation, log.state.step
    later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > kept)
    hosts = (Suspect(f"{machine}-0", machine, confirmed=True),)
    fault = Fault(number, last, hosts, f"Host {machine}-0 is wrong.", kept, last, later, number)
    log.append(Rewound(kept, fault.text, fault=fault, settles=True))
    max(run.glob("log/*/*.json")).unlink()


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    with tempfile.TemporaryDirectory() as whole:
        samebits.train_reference(config, whole)
        steps = samebits.committed_steps(whole)
        (STORED / "steps.txt").write_text(steps_of(whole))
    samebits.train_reference(config, run := STORED / "run", until=1)
    log = RunLog.open(run)
    log.append(Generation(2, "a-0", (Host("a-0", 1, hostname="a"),), log.state.latest))
    log.append(Steps(2, tuple(steps[1:9]), Passed(10, 6, lapsed=3)))
    lose_a_void(run, "a", 6)
    samebits.train_reference(config, run, until=8, overrides={"held_out.more.kind": "zipf"})
    lose_a_void(run, "b", 7)
    shutil.rmtree(run / "cluster")
