"""An audit doesn't pass what it has not compared, and its advice can be followed."""

import time

import numpy as np
import pytest

import samebits
from samebits import Refused, nn
from samebits.audit.activity import condition_of
from samebits.job import resolve
from samebits.store.log.lease import Lease
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command


def seeds_of(run):
    """By the first step of the stretch that each draws."""
    return {samebits.replay(run, 9, sample=1, seed=n, plain=True).steps[0].first: n for n in "abcd"}


def test_a_sample_passes_no_job_that_its_stretches_lack(run, config):
    samebits.amend(run, {"optimizer.lr": 0.5})
    samebits.train_reference(config, run, until=14)
    drawn = {
        samebits.replay(run, 9, sample=1, seed=n, plain=True).steps[0].first: n for n in "abcd"
    }
    assert samebits.replay(run, 9, sample=1, seed=drawn[9], job=config, plain=True).ok
    with pytest.raises(Refused, match="None of these steps had your job"):
        samebits.replay(run, 9, sample=1, seed=drawn[13], job=config, plain=True)


def test_a_sample_takes_the_files_of_all_its_range_but_no_other_dataset(run, config, tmp_path):
    first, second = config.parent / "tokens.npy", tmp_path / "second.npy"
    second.write_bytes(first.read_bytes()[:-2] + b"\1\0")
    samebits.amend(run, {"data.files": str(second)}, reshuffle=True)
    samebits.train_reference(config, run, until=14)
    drawn = {
        samebits.replay(run, 9, sample=1, seed=n, plain=True).steps[0].first: n for n in "abcd"
    }
    options = {"sample": 1, "seed": drawn[13], "plain": True}
    assert samebits.replay(
        run, 9, overrides={"data.files": [str(first), str(second)]}, **options
    ).ok
    with pytest.raises(Refused, match="other steps"):
        samebits.replay(run, 9, data=resolve(config, (), dict)[0].data, **options)


def test_runs_with_no_step_in_common_are_not_equal(run, config, tmp_path):
    samebits.fork(run, config, fork := tmp_path / "fork", step=8)
    done = command("diff", run, fork)
    assert done.returncode == 0 and "same state" in done.stdout
    samebits.rewind(run, 4)
    assert not samebits.diff(run, fork).equal
    done = command("diff", run, fork)
    assert done.returncode == 2 and "no step in common" in done.stderr


def test_log_advises_no_option_that_it_lacks(run, config, tmp_path):
    samebits.fork(run, config, fork := tmp_path / "fork")
    samebits.train_reference(config, fork, until=13)
    moved = run.rename(tmp_path / "moved")
    with pytest.raises(Refused, match=r"samebits log PARENT") as refusal:
        samebits.committed_steps(fork, parents=True)
    assert "--parent" not in str(refusal.value)
    assert len(samebits.committed_steps(moved)) == 12


@pytest.mark.slow
def test_eval_says_how_to_score_a_held_out_file_that_has_moved(config, tmp_path):
    kept = tmp_path / "kept.npy"
    np.save(kept, np.load(config.parent / "tokens.npy")[::-1])
    run = tmp_path / "run"
    samebits.train_reference(config, run, until=4, overrides={"data.held_out": str(kept)})
    loss = samebits.evaluate(run, step=4, ranks=1).loss
    moved = kept.rename(tmp_path / "moved.npy")
    with pytest.raises(Refused, match="samebits eval RUN FILE"):
        samebits.evaluate(run, step=4, ranks=1)
    assert samebits.evaluate(run, moved, step=4, ranks=1).loss == loss


def test_a_replay_says_for_which_steps_the_code_is_not_checked(tmp_path):
    def job(layer, batch):
        class Net(nn.Module):
            def __init__(self):
                self.net = nn.Sequential(nn.Linear(2, 16), layer(), nn.Linear(16, 3))

            def forward(self, batch):
                return nn.cross_entropy(self.net(batch["x"]), batch["y"])

        data = {"x": np.arange(80, dtype="f4").reshape(-1, 2), "y": np.arange(40) % 3}
        return samebits.Job(Net(), data, samebits.Train(steps=2, batch=batch))

    run, fork, new, events = tmp_path / "run", tmp_path / "fork", job(nn.GELU, 8), []
    samebits.train_reference(job(nn.Tanh, 4), run, until=1)
    samebits.fork(run, new, fork)
    samebits.train_reference(new, fork)
    samebits.replay(fork, 1, job=new, plain=True, on_event=events.append)
    assert "operations" in events[0].text and "not checked" in events[0].text


@pytest.mark.parametrize(
    "unused", [{"overrides": {"data.tokenizer": "/nothing"}}, {"parents": ["/nothing"]}]
)
def test_a_replay_refuses_what_its_steps_have_no_use_for(run, unused):
    with pytest.raises(Refused, match="leave out"):
        samebits.replay(run, plain=True, **unused)


def test_a_replay_checks_the_parent_even_if_no_step_is_in_it(run, config, tmp_path):
    samebits.fork(run, config, fork := tmp_path / "fork", overrides={"train.steps": 30})
    samebits.train_reference(None, fork, until=13)
    assert samebits.replay(fork, plain=True, parents=[run]).ok
    for parents in ["/nothing"], [fork], [run, "/nothing"]:
        with pytest.raises(Refused, match="parent"):
            samebits.replay(fork, plain=True, parents=parents)


@pytest.mark.slow
def test_a_reference_is_down_after_a_time_out_only_if_it_was_killed(run, config, monkeypatch):
    def condition(now):
        return condition_of(RunLog.open(run), Lease(0, released=True), now)[0]

    def save_slowly_and_die(*_):
        overdue, deadline = time.time() + 2.1, time.monotonic() + 120
        while condition(overdue) != "training":
            assert time.monotonic() < deadline
            time.sleep(0.05)
        raise SystemExit

    monkeypatch.setattr("samebits.api.reference_generation.write_shards", save_slowly_and_die)
    with pytest.raises(SystemExit):
        samebits.train_reference(config, run, overrides={"cluster.timeout": 2})
    assert condition(time.time() + 2.1) == "down"


def test_a_sample_that_misses_the_parent_does_not_accuse_its_config(run, config, tmp_path):
    change = {"optimizer.lr": 0.5}
    samebits.fork(run, config, fork := tmp_path / "fork", overrides=change)
    samebits.train_reference(config, fork, until=14, overrides=change)
    with pytest.raises(Refused, match="stretches that were drawn"):
        samebits.replay(fork, 9, sample=1, seed=seeds_of(fork)[13], job=config, plain=True)
