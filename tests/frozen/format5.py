"""How format5/ was made, once, with log format 5. Don't make it again.

Every step in its runs is right. NAME.txt has the steps of each run once it has finished.

- rewound: a user went back from step 6 to 4, and step 5 was then not finite (`earlier`, a mark).
- taken_back: `recover --step` has undone that rewind (`records`, an intent that `took_effect`).
- amended: retention was amended at once, and a live generation's amendment was withdrawn.
- disputed: b's redo of step 5 differed, and c's has agreed, among five machines (`provisional`).
- readmitted: a was in a dispute, was readmitted, and has `repeated` its steps, on `probation`.
- swept: the spot checks of a and b differed after steps were `cleared`. Sweeps then passed on b.
- fork: a failed a self-test, and c has `replayed` its steps in the parent.

The entries that only hosts write are written here.
"""

import os
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import samebits
from samebits.cluster.protocol import new_evidence, rulings, self_tests
from samebits.cluster.protocol.juries import Jury, Turns
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Generation, Retired
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import with_authors
from samebits.trust.faults import Suspect
from samebits.trust.rechecks import Agreement, Dispute
from tests.frozen import undecided
from tests.frozen.later_runs import steps_of
from tests.frozen.open_evidence import train
from tests.trust.test_voids import go_on, void

STORED = Path(__file__).with_suffix("")
RUNS = "rewound", "taken_back", "amended", "disputed", "readmitted", "swept", "fork"


def begin(run, machine):
    log = RunLog.open(run)
    state = log.state
    entry = Generation(
        state.generation + 1,
        "host",
        (),
        state.latest,
        retention=state.retention,
        workers=(machine,),
    )
    log.append(with_authors(entry, state))
    return log


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    os.chdir(tempfile.mkdtemp())
    shutil.copy(undecided.STORED / "job.toml", ".")
    train("parent", "a", 4)
    for name in "rewound", "amended":
        shutil.copytree("parent", name)
    train("rewound", "a", 6)
    shutil.copytree("rewound", "disputed")

    samebits.rewind("rewound", 4)
    samebits.recover(shutil.copytree("rewound", "taken_back"), 6)
    log = RunLog.open("rewound")
    log.append(new_evidence.not_finite_try(log.state, 5, "Not finite.", ["a"]))
    samebits.amend("rewound", {"optimizer.lr": 0.02})

    samebits.amend("amended", {"checkpoint.keep": 5})
    train("amended", "a", 6)
    samebits.amend("amended", {"optimizer.lr": 0.02})
    begin("amended", "a")
    samebits.amend("amended", withdraw=True, step=7)

    samebits.rewind("disputed", 5)
    with patch.object(Reference, "_update"), suppress(samebits.Diverged):
        train("disputed", "b")
    samebits.rewind(shutil.copytree("disputed", "readmitted"), 4)
    log, redo = begin("disputed", "c"), Dispute(5, "", (("host", "c"),))
    agreed = Agreement(5, 5, 5, compared=5)
    log.append(rulings.judge(log.state, agreed, redo, Jury("abcde"), Turns()).entry)

    samebits.readmit("readmitted", ["a"])
    train("readmitted", "a", 6)

    train("swept", "a", 1)
    go_on(log := RunLog.open("swept"), "ab", samebits.committed_steps("taken_back")[1:], cleared=4)
    void(log, 6, "a", "b")
    log.append(Retired((), swept=("b",)))

    samebits.fork("parent", "job.toml", "fork")
    train("fork", "c", 5)
    log = RunLog.open("fork")
    log.append(self_tests.entry_for(Suspect("a-0", "a", False), 1, "Wrong bits.", log.state))
    train("fork", "c", 6)

    for name in RUNS:
        train(whole := shutil.copytree(name, Path(tempfile.mkdtemp(), "whole")), "d")
        Path(f"{name}.txt").write_text(steps_of(whole))
    for folder in Path().glob("*/cluster"):
        shutil.rmtree(folder)
    shutil.move(Path.cwd(), STORED)
