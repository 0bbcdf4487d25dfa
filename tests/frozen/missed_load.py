"""How missed_load/ was made, once. Don't make it again.

The reference trained to step 3, and a leader's entry for a load that missed its digest follows.
"""

import os
import socket
from pathlib import Path

import samebits
from samebits.cluster.protocol.new_evidence import after_a_load
from samebits.store.log.run_log import RunLog
from samebits.trust.rechecks import MissedLoad
from tests.frozen import wrong_answer

STORED = Path(__file__).with_suffix("")
CONFIG = wrong_answer.STORED / "job.toml"
MISS = MissedLoad((3, 1), False, "It has another digest.", ("b",))

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.environ["NODE_NAME"] = "a"
    samebits.train_reference(CONFIG, STORED, until=3)
    log = RunLog.open(STORED)
    log.append(after_a_load(log.state, MISS, ()))
