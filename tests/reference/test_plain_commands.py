"""`reference --plain` and `replay --plain`, as a user runs them."""

import shutil

import pytest

import samebits
from samebits.runtime.lowering import Lowering
from tests.audit.runs import command, make_run
from tests.frozen.jobs import JOBS
from tests.frozen.test_arithmetic1 import HERE


def digests(run):
    return [record.digest for record in samebits.committed_steps(run)]


@pytest.mark.slow
def test_the_commands_train_resume_and_replay(tmp_path):
    run, plain = make_run(tmp_path), tmp_path / "plain"
    for until in (5, 12):
        done = command(
            "reference", tmp_path / "job.toml", "--run", plain, "--plain", "--until", until
        )
        assert done.returncode == 0, done.stderr
    assert digests(plain) == digests(run)
    done = command("replay", run, "--plain", "--from", 10, "--threads", 2)
    assert "ok: steps 10 to 12 are equal (4 steps recomputed)" in done.stdout
    done = command("replay", run, "--plain", "--ranks", 2)
    assert done.returncode and "leave out --ranks and --tp" in done.stderr


def test_nothing_is_lowered(tmp_path, monkeypatch):
    make_run(tmp_path)
    monkeypatch.setattr(Lowering, "backward_through", lambda *_: pytest.fail("a graph was lowered"))
    samebits.train_reference(tmp_path / "job.toml", tmp_path / "plain", until=2, plain=True)
    assert samebits.replay(tmp_path / "plain", plain=True).equal == 2


def test_a_stored_run_of_many_ranks_replays_from_a_checkpoint(tmp_path):
    run = shutil.copytree(HERE / "run1", tmp_path / "run")
    replayed = samebits.replay(run, 149, data=JOBS["llama-bf16"]().data, plain=True)
    assert replayed.ok and 2 <= replayed.equal < 150
