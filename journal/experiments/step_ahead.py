"""Times real hosts of a tiny job whose leaves and commits only sleep. See ../step-ahead.md.

PYTHONPATH=CHECKOUT:CHECKOUT/src python step_ahead.py DELAY
"""

import os
import subprocess
import sys
import tempfile
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that all processes are forks, with the sleeps

import samebits
from samebits.cli import main
from samebits.fleet.compute.stream import Stream
from samebits.fleet.table import leaves
from samebits.store.backends.files import Store
from tests.cluster.real import CONFIG
from tests.fleet import switch
from tests.fleet.real import DELAYED

LEAF_SECONDS, ENTRY_SECONDS, HOSTS, FIRST, LAST = 2.0, 0.5, 4, 5, 15


def begin_leaf(*arguments, real=Stream.begin_leaf):
    time.sleep(LEAF_SECONDS)
    real(*arguments)


def retry(store, kind, name, *more, real=Store.retry):
    time.sleep(ENTRY_SECONDS * (kind == "write" and name.startswith("log/")))
    return real(store, kind, name, *more)


if sys.argv[1] == "join":
    Stream.begin_leaf, Store.retry = begin_leaf, retry
    leaves.WORTH_A_BACKUP = 1e9  # A leaf that sleeps shows no progress, and can't be ended.
    switch.turn_on()
    main(sys.argv[1:])

delay = int(sys.argv[1])
sets = *DELAYED, f"train.delay={delay}", f"train.batch={HOSTS // (1 + delay)}"
with tempfile.TemporaryDirectory() as folder:
    line = [sys.executable, __file__, "join", str(CONFIG), f"--run={folder}/run", "--ranks=1"]
    line += ["--address=127.0.0.1", f"--min-hosts={HOSTS}", f"--until={LAST}"]
    line += [f"--set={each}" for each in sets]
    for host in [subprocess.Popen(line, stdout=subprocess.DEVNULL) for _ in range(HOSTS)]:
        host.wait()
    records = list(samebits.committed_steps(f"{folder}/run"))
seconds = sum(record.seconds for record in records[FIRST:]) / (LAST - FIRST)
print(f"delay {delay}: {seconds:.2f} s a step, digest {records[-1].digest[:8]}")
