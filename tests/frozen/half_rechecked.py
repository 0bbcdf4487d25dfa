"""How half_rechecked/ was made, once. Don't make it again.

It is the run of wrong_answer/, whose recheck was stopped after step 1.
"""

import os
import shutil
import socket
from pathlib import Path

from tests.cluster.test_self_test import stop_in_the_recheck
from tests.frozen import wrong_answer

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.environ["NODE_NAME"] = "b"
    run = shutil.copytree(wrong_answer.STORED / "run", STORED / "run")
    stop_in_the_recheck(wrong_answer.STORED / "job.toml", run)
