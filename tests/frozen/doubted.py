"""How doubted/ was made, once. Don't make it again.

It goes on from disputed/. The machine b, whose updates were wrong, redid step 5 and ended with
code 4. The machine c then rechecked that step and agreed, which leaves b in doubt.
"""

import os
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import samebits
from samebits.reference.trainer import Reference
from tests.frozen import disputed

STORED = Path(__file__).with_suffix("")

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.chdir(shutil.copytree(disputed.STORED, tempfile.mkdtemp(), dirs_exist_ok=True))
    os.environ["NODE_NAME"] = "b"
    with patch.object(Reference, "_update"), suppress(samebits.Diverged):
        samebits.train_reference("job.toml", "run")
    os.environ["NODE_NAME"] = "c"
    samebits.train_reference("job.toml", "run", until=6)
    shutil.move("run", STORED)
