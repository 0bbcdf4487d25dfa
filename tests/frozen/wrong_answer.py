"""How wrong_answer/ was made, once. Don't make it again.

The reference trained to step 3 on machine a, and then failed its self-test there. steps.txt has
all 12 steps.
"""

import os
import socket
import tempfile
from contextlib import suppress
from pathlib import Path

import samebits
from samebits.arithmetic import selftest
from tests.frozen.later_runs import steps_of
from tests.frozen.thinned import CONFIG

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.environ["NODE_NAME"] = "a"
    STORED.mkdir()
    (config := STORED / "job.toml").write_text(CONFIG)
    with tempfile.TemporaryDirectory() as whole:
        samebits.train_reference(config, whole)
        (STORED / "steps.txt").write_text(steps_of(whole))
    samebits.train_reference(config, STORED / "run", until=3)
    selftest.KNOWN["rows"] = ""
    with suppress(selftest.WrongAnswer):
        samebits.train_reference(config, STORED / "run")
