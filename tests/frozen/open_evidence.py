"""How open_evidence/ was made, once, by release 0.5.0. Don't make it again.

Every step in its runs is right, and each has evidence that the release had not settled:

- disputed: b's wrong redo of a's step 5 has ended the job.
- rewound: that run after a rewind to step 4.
- in_doubt: that run after c agreed with step 5, and then trained up to step 8 beside b.
- open_void: a was barred at step 6, and the user then rewound to step 4 (`open_through`).
- given_up: a failed a self-test after an amendment at step 4, whose checkpoint was damaged while c
  rechecked. So c trained on to step 8 (`given_up`). steps.txt has all 12 steps of that recipe.

The entries that only hosts write are written here.
"""

import os
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

import samebits
from samebits.api import reference_generation
from samebits.cluster.protocol import messages, self_tests, wrong_hosts
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Suspect
from tests.frozen import undecided
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")


def train(run, machine, until=None):
    os.environ["NODE_NAME"] = machine
    samebits.train_reference("job.toml", run, until=until)


def flip(path):
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.chmod(0o644)
    path.write_bytes(data)


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.chdir(tempfile.mkdtemp())
    shutil.copy(undecided.STORED / "job.toml", ".")
    train("disputed", "a", 4)
    shutil.copytree("disputed", "given_up")
    train("disputed", "a", 6)
    shutil.copytree("disputed", "open_void")

    samebits.rewind("disputed", 5)
    with patch.object(Reference, "_update"), suppress(samebits.Diverged):
        train("disputed", "b")
    samebits.rewind(shutil.copytree("disputed", "rewound"), 4)

    train(shutil.copytree("disputed", "in_doubt"), "c", 5)
    real = reference_generation.with_authors

    def beside_b(entry, state):
        return real(replace(entry, workers=("b", "c")), state)

    with (
        patch.object(reference_generation, "with_authors", beside_b),
        suppress(samebits.Stopped),
    ):
        train("in_doubt", "c", 8)

    log = RunLog.open("open_void")
    finding = messages.Finding(2, 7, (Suspect("a-0", "a", True),), "Host a-0 computes wrongly.")
    log.append(wrong_hosts.void_for_finding(finding, log.state))
    samebits.rewind("open_void", 4)

    samebits.amend("given_up", overrides={"optimizer.lr": 0.02})
    train("given_up", "a", 6)
    train(whole := shutil.copytree("given_up", Path(tempfile.mkdtemp(), "whole")), "a")
    Path("steps.txt").write_text(steps_of(whole))
    log = RunLog.open("given_up")
    log.append(self_tests.entry_for(Suspect("a-0", "a", False), 2, "Wrong bits.", log.state))
    flip(shard := next(Path("given_up").glob("checkpoints/step-000000004-*/*.shard")))
    train("given_up", "c", 8)
    flip(shard)
    for folder in Path().glob("*/cluster"):
        shutil.rmtree(folder)
    shutil.move(Path.cwd(), STORED)
