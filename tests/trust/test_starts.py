"""A run's steps include those that it began from, and so its step 0 has some."""

import shutil

import pytest

import samebits
from samebits.store.log.entries import SelfTestFailed
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Suspect
from samebits.trust.self_tests import FailedTest
from tests.models.test_files import SHORT, config
from tests.trust.test_lasting_verdicts import children, is_refused, train, with_weights_of


def fails_a_self_test(run, machine, idle=False):
    log = RunLog.open(run)
    step = 0 if idle else log.state.step
    host = Suspect(f"{machine}-0", machine, False)
    assert log.append(SelfTestFailed(FailedTest(host, log.state.generation, step, "", idle=idle)))


@children
@pytest.mark.parametrize("machine", ["author", "stranger"])
def test_a_joiner_that_fails_its_self_test_answers_for_the_parent(tmp_path, child_of, machine):
    train(tmp_path / "run", "author", 8)
    child = child_of(tmp_path / "run", tmp_path)
    fails_a_self_test(child, machine, idle=True)
    assert is_refused(child) == (machine == "author")


def test_step_0_of_a_child_is_as_unproven_as_its_parent(tmp_path):
    train(parent := tmp_path / "run", "author", 8)
    child = with_weights_of(parent, tmp_path)
    samebits.state_dict(child, 0)
    fails_a_self_test(parent, "author")
    samebits.state_dict(parent, 0)
    with pytest.raises(samebits.Refused, match=r"Step 0 .* is unproven: it goes on from step 8"):
        samebits.state_dict(child, 0)


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:Can't tell whether")
@pytest.mark.parametrize("deletes_the_child", [False, True])
def test_so_is_a_run_that_began_from_that_step(tmp_path, monkeypatch, deletes_the_child):
    path, runs = config(tmp_path), [tmp_path / name for name in ("parent", "child", "third")]
    starts = {}, {"model.weights": "parent"}, {"model.weights": "child", "model.weights_step": 0}
    for run, start in zip(runs, starts, strict=True):
        monkeypatch.setenv("NODE_NAME", run.name)
        samebits.train_reference(path, run, overrides=SHORT | start)
    fails_a_self_test(runs[1], "child")
    assert not is_refused(runs[2])
    if deletes_the_child:
        shutil.rmtree(runs[1])
    fails_a_self_test(runs[0], "parent")
    assert is_refused(runs[2])
