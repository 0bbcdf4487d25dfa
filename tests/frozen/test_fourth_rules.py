"""A run under tokenizer rules 4 keeps its tokens. If it fails, fix the code."""

import shutil

import samebits
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.frozen.fourth_rules import SAVED, STORED, write_inputs
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_opens_whole


def test_it_opens_whole_replays_and_resumes(tmp_path):
    needs.module("tokenizers")
    write_inputs(home := shutil.copytree(STORED, tmp_path / "home"))
    assert_opens_whole(run := home / "run")
    assert RunLog.open(run).sources().data["tokenizer_rules"] == 4
    moved = {"data.files": str(home / "long.txt"), "data.tokenizer": str(home / "tokenizer")}
    replayed = samebits.replay(run, plain=True, overrides=moved)
    assert (replayed.ok, replayed.equal) == (True, SAVED)
    samebits.train_reference(home / "job.toml", run)
    assert steps_of(run) == (STORED / "run.txt").read_text()
