"""The keys that format 3 gave amendments keep their meaning. If this fails, fix the code."""

import shutil

import pytest

import samebits
from samebits.store.log.held_out import held_out_in
from samebits.store.log.run_log import RunLog
from tests.frozen.amended_runs import INPUTS
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_holds_every_key
from tests.frozen.withdrawn import HELD_OUT, STORED


def test_it_opens_whole():
    assert_holds_every_key(STORED)
    found = samebits.verify(STORED)
    assert not (found.problems or found.unproven) and "no run in" in found.unknown  # Its parent.
    assert STORED.with_suffix(".txt").read_text().startswith(steps_of(STORED))
    log = RunLog.open(STORED)
    assert [each.after for each in log.state.amendments] == [2, 4, 4, 7]
    assert held_out_in(log.store, log.state.current).own


@pytest.mark.slow
def test_it_resumes_and_replays(tmp_path):
    run = shutil.copytree(STORED, tmp_path / "run")
    samebits.train(INPUTS / "mixture.toml", run, ranks=2, threads=1, overrides=HELD_OUT)
    assert steps_of(run) == STORED.with_suffix(".txt").read_text()
    assert samebits.replay(run, job=INPUTS / "mixture.toml", ranks=1).equal == 10
