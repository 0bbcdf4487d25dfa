import shutil

import pytest

import samebits
from samebits import Damaged, Refused, Unavailable
from samebits.history import fork as forking
from tests.audit.runs import command, contents
from tests.store.writer import flip


def digests(run):
    return {record.step: record.digest for record in samebits.committed_steps(run)}


@pytest.mark.parametrize(("step", "resumes"), [(12, 12), (10, 8), (8, 8), (3, 0), (0, 0)])
def test_a_rewound_run_trains_the_same_steps_again(run, config, step, resumes):
    before, files = digests(run), contents(run)
    assert samebits.rewind(run, step, "why") == resumes
    assert list(digests(run)) == list(range(1, step + 1))
    samebits.train_reference(config, run, until=12, overrides={"checkpoint.keep": 9})
    assert digests(run) == before and samebits.verify(run).ok
    assert files.items() <= contents(run).items()


@pytest.mark.slow
def test_rewind_refuses_a_step_that_the_run_lacks(run):
    before = contents(run)
    assert command("rewind", run, "--to", 13).returncode == 2
    assert command("rewind", run).returncode == 2
    assert contents(run) == before
    assert "checkpoint of step 4" in command("rewind", run, "--to", 5).stdout


@pytest.mark.slow
def test_a_fork_with_the_same_spec_equals_its_parent_and_needs_it_no_more(run, config, tmp_path):
    before, files = digests(run), contents(run)
    parent, changes = samebits.fork(run, config, tmp_path / "fork", step=4)
    assert (parent.step, parent.head, changes) == (4, samebits.verify(run).head, [])
    shutil.rmtree(run / "sources/children")
    assert contents(run) == files
    shutil.rmtree(run)
    samebits.train(config, tmp_path / "fork", ranks=2, until=12, overrides={"checkpoint.every": 1})
    assert digests(tmp_path / "fork") == {step: before[step] for step in range(5, 13)}
    assert samebits.verify(tmp_path / "fork").checkpoints == (4, 10, 11, 12)
    assert samebits.status(tmp_path / "fork").parent == parent
    with pytest.raises(Refused, match="steps 4 to 12"):
        samebits.rewind(tmp_path / "fork", 3)


@pytest.mark.slow
def test_a_fork_to_s3_with_a_changed_spec(run, config, s3_url):
    change = "--set", "optimizer.lr=0.1"
    done = command("fork", run, config, "--run", s3_url, "--step", 8, *change)
    assert "optimizer.lr: 0.001 against 0.1" in done.stdout
    assert command("train", config, "--run", s3_url, "--until", 12).returncode == 2
    assert command("train", config, "--run", s3_url, "--until", 12, *change).returncode == 0
    found = samebits.diff(run, s3_url)
    assert (found.first[0].step, found.first[0].loss) == (9, found.first[1].loss)
    assert samebits.verify(s3_url, parents=[run]).ok
    assert samebits.replay(s3_url, 7, ranks=2).equal == 8


@pytest.mark.slow
def test_a_fork_undoes_a_rewind(run, config, tmp_path):
    samebits.rewind(run, 1)
    samebits.fork(run, config, tmp_path / "fork", step=12)
    samebits.train_reference(config, tmp_path / "fork", until=13)
    found = samebits.replay(tmp_path / "fork", 9)
    assert found.ok and found.equal == 5


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ("model.ffn=64", r"mlp.gate.weight has shape \(32, 16\), not \(64, 16\)"),
        ("model.layers=2", "has no parameter blocks.1"),
        ("model.tied=true", "new model has no parameter head.weight"),
        ("model.vocab=51", r"embed.weight has shape \(50, 16\), not \(51, 16\)"),
        ("optimizer.kind=sgd", "moments of adamw"),
        ("train.max_tp=2", "grain is 4, not 2"),
        ("train.steps=12", "go on from 13"),
    ],
)
def test_a_spec_that_does_not_fit_is_refused(run, config, tmp_path, change, message):
    with pytest.raises(Refused, match=message):
        samebits.fork(run, config, tmp_path / "fork", overrides=[change])
    assert not (tmp_path / "fork").exists()


def test_a_fork_overwrites_no_run_and_copies_no_damage(run, config, tmp_path):
    with pytest.raises(Refused, match="holds a run already"):
        samebits.fork(run, config, run)
    with pytest.raises(Refused, match="It has steps 4, 8, 12"):
        samebits.fork(run, config, tmp_path / "fork", step=5)
    flip(max(run.glob("checkpoints/*/*.shard")), 99)
    with pytest.raises(Damaged, match="fails its checksum"):
        samebits.fork(run, config, tmp_path / "fork")
    assert not (tmp_path / "fork/log").exists()


def test_a_fork_that_failed_can_be_tried_again(run, config, tmp_path, monkeypatch):
    def fail(*_):
        raise Unavailable("full")

    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(forking.RunLog, "start", fail)
        samebits.fork(run, config, tmp_path / "fork")
    with pytest.raises(Refused, match="part of another fork"):
        samebits.fork(run, config, tmp_path / "fork", overrides=["train.seed=1"])
    samebits.fork(run, config, tmp_path / "fork")
    assert samebits.verify(tmp_path / "fork").checkpoints == (12,)


def test_a_fork_refuses_a_place_where_it_would_delete_another_runs_checkpoints(
    original, run, config
):
    shutil.rmtree(run / "log")
    before = contents(run)
    with pytest.raises(Refused, match="checkpoints but no log"):
        samebits.fork(original, config, run)
    assert contents(run) == before


def test_a_voided_checkpoint_that_the_user_deleted_is_no_damage(run, config, tmp_path):
    samebits.rewind(run, 8)
    shutil.rmtree(run / "checkpoints" / "step-000000012-gen-000001")
    with pytest.raises(Refused, match="no checkpoint of step 12"):
        samebits.fork(run, config, tmp_path / "fork", step=12)
