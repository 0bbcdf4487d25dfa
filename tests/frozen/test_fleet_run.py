"""A run that took the fleet's step through changes of hosts keeps its meaning."""

import shutil

import pytest

import samebits
from samebits.store.log.entries import Generation, Members
from samebits.store.log.run_log import RunLog
from samebits.trust.authors import authors_of
from tests.frozen.fleet_run import STORED
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_holds_every_key

RUN, STEPS = STORED / "run", (STORED / "steps.txt").read_text()
LAST = len(STEPS.splitlines())


def test_it_opens_whole():
    assert_holds_every_key(RUN)
    assert samebits.verify(RUN).ok and STEPS.startswith(steps_of(RUN))


def test_its_log_has_the_changes_of_one_fleet():
    log = RunLog.open(RUN)
    entries = [record.entry for record in log.history()]
    assert [each.fleet for each in entries if isinstance(each, Generation)] == [1, 1]
    causes = " ".join(each.cause for each in entries if isinstance(each, Members))
    assert all(word in causes for word in ("joined", "failed its self-test", "left"))
    authors = [authors_of(log.state, step) - {"d"} for step in range(1, log.state.step + 1)]
    assert {"a", "b", "c"} in authors and len(authors[-1]) == 1
    assert log.state.rechecks.doubted == {"d"} and log.state.latest.is_increment


def test_it_replays():
    replayed = samebits.replay(RUN, plain=True)
    assert replayed.ok and replayed.equal > 0


def test_the_reference_resumes_it_to_the_same_bits(tmp_path):
    run = shutil.copytree(RUN, tmp_path / "run")
    samebits.train_reference(STORED / "job.toml", run, until=LAST)
    assert steps_of(run) == STEPS and samebits.verify(run).ok


@pytest.mark.slow
def test_ranks_resume_it_to_the_same_bits(tmp_path):
    run = shutil.copytree(RUN, tmp_path / "run")
    samebits.train_reference(STORED / "job.toml", run, until=RunLog.open(run).state.step + 1)
    samebits.train(STORED / "job.toml", run, ranks=2, until=LAST)
    assert steps_of(run) == STEPS
