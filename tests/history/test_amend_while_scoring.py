"""An amendment of a step that the ranks haven't begun should cost no step."""

import threading
import time
from pathlib import Path

import pytest

import samebits
from samebits.store.log.records import entry_name
from tests.processes import wait_for
from tests.training.test_inherited import Line, Rows


class Waiting(Rows):
    """The read of a row that only scoring needs lasts until the run has been amended."""

    def __init__(self, folder):
        self.folder = folder

    def read(self, index):
        has_begun = Path(self.folder, "run", entry_name(1)).exists()  # The start samples rows too.
        if index == 1 and has_begun:
            Path(self.folder, "scoring").touch()
            wait_for(Path(self.folder, "amended").exists, "the amendment")
        return super().read(index)


@pytest.mark.slow
def test_an_amendment_during_a_held_out_pass_loses_no_step(tmp_path):
    run = tmp_path / "run"

    def amend():
        wait_for((tmp_path / "scoring").exists, "the held-out pass")
        samebits.amend(run, ["optimizer.lr=0.01"], step=5)
        time.sleep(2)  # for the leader to see it
        (tmp_path / "amended").touch()

    job = samebits.Job(Line(), Rows(), samebits.Train(6, 4), held_out=Waiting(tmp_path))
    (thread := threading.Thread(target=amend)).start()
    settings = {"eval.every": 4, "checkpoint.seconds": 3600}
    samebits.train(job, run, ranks=1, overrides=settings)
    thread.join()
    assert [period.step for period in samebits.status(run).generations] == [0, 4]
