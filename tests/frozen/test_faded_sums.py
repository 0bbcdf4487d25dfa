"""Stored increments keep the decisions that move the quanta of faded and cancelled gradients."""

import shutil

import pytest

import samebits
from samebits.store.checkpoints import sums
from samebits.store.log.run_log import RunLog
from tests.frozen.faded_sums import MORE, STORED, job
from tests.frozen.later_runs import steps_of

STEPS = (STORED / "steps.txt").read_text()
LAST = len(STEPS.splitlines()) - MORE


def resumed(tmp_path):
    run, steps = shutil.copytree(STORED / "run", tmp_path / "run"), []
    samebits.train_reference(job(), run, until=LAST + MORE, on_step=steps.append)
    return run, steps[0].step


def test_it_resumes_from_its_last_increment(tmp_path):
    assert RunLog.open(STORED / "run").state.latest.is_increment
    run, first = resumed(tmp_path)
    assert (first, steps_of(run)) == (LAST + 1, STEPS) and samebits.verify(run).ok


def test_it_replays():
    assert samebits.replay(STORED / "run", job=job(), plain=True).equal == LAST


@pytest.mark.parametrize("lost", [{"rounded_away": ()}, {"term_floors": {}}], ids=str)
def test_its_state_depends_on_both_keys(lost, monkeypatch):
    def without(self, *arguments, **options):
        read(self, *arguments, **options)
        self.decisions = [each._replace(**lost) for each in self.decisions]

    samebits.state_dict(STORED / "run", step=LAST)
    read = sums.LoggedSteps.__init__
    monkeypatch.setattr(sums.LoggedSteps, "__init__", without)
    with pytest.raises(samebits.Damaged, match="digest"):
        samebits.state_dict(STORED / "run", step=LAST)
