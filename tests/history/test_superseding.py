"""Which state a fork takes, and what becomes of a parent that it supersedes."""

import pytest

import samebits
from samebits.errors import Refused, Unavailable
from samebits.history import fork as forking
from samebits.store.log.run_log import RunLog
from tests.audit.runs import make_run


@pytest.fixture
def line(tmp_path):
    return make_run(tmp_path), tmp_path / "job.toml", tmp_path / "fork"


@pytest.mark.parametrize("until", [6, 10])
@pytest.mark.parametrize("amended", [False, True])
def test_a_step_never_selects_a_state_that_the_run_has_abandoned(line, amended, until):
    run, config, fork = line
    digest = samebits.committed_steps(run)[7].digest
    samebits.rewind(run, 4)
    if amended:
        samebits.amend(run, ["train.skip=[5]"])
    samebits.train_reference(config, run, until=until, overrides=["checkpoint.every=100"])
    if amended:
        with pytest.raises(Refused, match="no checkpoint of step 8"):
            samebits.fork(run, config, fork, step=8)
    else:
        samebits.fork(run, config, fork, step=8)
        assert RunLog.open(fork).state.origin.digest == digest


def test_a_supersede_that_was_cut_off_can_be_run_again(line, monkeypatch):
    run, config, _ = line

    def outage(*_):
        raise Unavailable("The store is down.")

    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(forking, "interject", outage)
        samebits.fork(*line, supersede=True, overrides=["train.seed=1"])
    for other in ({"overrides": ["train.seed=2"]}, {"overrides": ["train.seed=1"], "step": 8}):
        with pytest.raises(Refused, match="holds a run already"):
            samebits.fork(*line, supersede=True, **other)
    for _ in range(2):
        parent, changes = samebits.fork(*line, supersede=True, overrides=["train.seed=1"])
        assert (parent.step, changes) == (12, ["train.seed: 0 against 1"])
    assert len(RunLog.open(run).state.amendments) == 1
    assert samebits.train(config, run, ranks=1).step == 12


@pytest.mark.parametrize("train", [samebits.train, samebits.train_reference])
def test_a_superseded_run_with_no_checkpoint_trains_no_step(line, train):
    run, config, _ = line
    samebits.rewind(run, 2)
    samebits.fork(*line, step=8, supersede=True)
    seen = []
    train(config, run, on_step=seen.append)
    assert not seen and samebits.verify(run).ok


def test_a_fork_that_has_been_trained_ends_no_later_steps_unless_its_step_is_named(line):
    run, config, fork = line
    samebits.fork(*line, step=8)
    samebits.train_reference(config, fork, until=9)
    with pytest.raises(Refused, match="--step 8"):
        samebits.fork(*line, supersede=True)
    assert not RunLog.open(run).state.amendments
    for step in 8, None:
        assert samebits.fork(*line, step=step, supersede=True)[0].step == 8
    assert samebits.status(run).steps == 8


@pytest.mark.parametrize("changes", [(), ("train.seed=1",)])
def test_diff_compares_a_superseded_parent_as_it_was(line, changes):
    run, config, fork = line
    samebits.fork(*line, supersede=True, overrides=changes)
    samebits.train_reference(config, fork, until=13, overrides=changes)
    assert samebits.diff(run, fork).spec == (("train.seed: 0 against 1",) if changes else ())


def test_a_host_with_no_config_names_the_fork_that_superseded_its_run(line):
    run, _, fork = line
    samebits.fork(*line, supersede=True)
    events = []
    samebits.train(None, run, ranks=1, on_event=events.append)
    assert str(fork) in " ".join(getattr(each, "text", "") for each in events)
