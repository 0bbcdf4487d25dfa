"""How other_line/ was made, once, by the first release that notes voids. Don't make it again.

It was rewound from step 8 to 5, and a newcomer's steps after 4 were voided. Then its log of step 8
was restored.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from tests.frozen import noted_voids

STORED = Path(__file__).with_suffix("")
CONFIG = noted_voids.STORED / "job.toml"

if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    samebits.train_reference(CONFIG, STORED, until=8)
    with tempfile.TemporaryDirectory() as backup:
        shutil.copytree(STORED / "log", f"{backup}/log")
        samebits.rewind(STORED, 5)
        samebits.train_reference(CONFIG, STORED, until=6)
        noted_voids.lose_a_void(STORED, "a", 4)
        shutil.rmtree(STORED / "log")
        shutil.copytree(f"{backup}/log", STORED / "log")
    shutil.rmtree(STORED / "cluster")
