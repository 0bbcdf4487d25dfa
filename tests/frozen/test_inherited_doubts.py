"""Stored forks keep the doubts and probations that their first entries took from the parent."""

import shutil

import pytest

import samebits
from samebits.store.log.run_log import RunLog
from tests.frozen import undecided
from tests.frozen.inherited_doubts import JOB, STORED
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_holds_every_key

pytestmark = pytest.mark.filterwarnings("ignore:Can't tell whether")


@pytest.mark.parametrize("name", ["doubted", "probation"])
def test_its_first_entry_casts_the_doubt(name):
    assert_holds_every_key(STORED / name)
    log = RunLog.open(STORED / name)
    assert getattr(next(iter(log.history())).entry, name) == ("b",)
    (doubt,) = log.state.rechecks.doubts
    assert (list(doubt.owed), doubt.probation) == (["b"], name == "probation")


def test_the_machine_in_doubt_may_not_train_alone(tmp_path, monkeypatch):
    monkeypatch.setenv("NODE_NAME", "b")
    with pytest.raises(samebits.Diverged, match="b may not train alone"):
        samebits.train_reference(JOB, shutil.copytree(STORED / "doubted", tmp_path / "run"))


@pytest.mark.parametrize(("name", "machine"), [("doubted", "c"), ("probation", "b")])
def test_it_resumes_to_the_same_bits(name, machine, tmp_path, monkeypatch):
    monkeypatch.setenv("NODE_NAME", machine)
    samebits.train_reference(JOB, run := shutil.copytree(STORED / name, tmp_path / "run"))
    wanted = (undecided.STORED / "steps.txt").read_text().splitlines()
    assert steps_of(run).splitlines()[-6:] == wanted[6:]
    if name == "probation":
        assert samebits.verify(run).unproven
        monkeypatch.setenv("NODE_NAME", "c")
        samebits.train_reference(JOB, run)
    assert samebits.verify(run, parents=[STORED / "parent"]).ok
