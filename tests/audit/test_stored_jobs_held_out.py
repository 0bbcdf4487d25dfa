"""A replay scores a stored job's steps on the held-out data that the job was given."""

import numpy as np
import pytest

import samebits
from samebits.errors import Unavailable
from tests.audit.runs import CONFIG, rewrite, with_step

pytestmark = pytest.mark.slow

EVERY = {"eval.every": 2}


@pytest.fixture
def run(tmp_path):
    """It has two steps, and holds out a.npy."""
    for seed, name in enumerate(["tokens", "a", "b"]):
        tokens = np.random.default_rng(seed).integers(0, 50, 900, np.uint16)
        np.save(tmp_path / f"{name}.npy", tokens)
    (tmp_path / "job.toml").write_text(CONFIG)
    train_by_config(tmp_path / "run", 2, "a.npy")
    return tmp_path / "run"


def train_by_config(run, until, held_out):
    keys = EVERY | {"data.held_out": str(run.with_name(held_out))}
    samebits.train_reference(run.with_name("job.toml"), run, until=until, overrides=keys)


def with_other_rows(run):
    rows = samebits.Tokens(run.with_name("b.npy"), seq=8, vocab=50)
    return samebits.stored_job(run, held_out=rows)


def verdict(run, **brought):
    receipt = samebits.replay(run, plain=True, **brought)
    return receipt.result, receipt.not_compared


@pytest.mark.parametrize("name", ["run", "new"])
@pytest.mark.parametrize("train", [samebits.train_reference, samebits.train])
def test_other_held_out_data_is_on_record(run, name, train):
    job, trained = with_other_rows(run), run.with_name(name)
    train(job, trained, until=4, overrides=EVERY, **{"ranks": 1} if train is samebits.train else {})
    assert verdict(trained) == ("equal", ("eval/*",))
    assert verdict(trained, job=job) == ("equal", ())
    rewrite(trained, with_step(4, eval_loss=1.0))
    assert samebits.replay(trained, plain=True, job=job).difference.step == 4


def test_so_are_the_last_files_which_it_takes_by_default(run):
    train_by_config(run, 4, "b.npy")
    samebits.train_reference(samebits.stored_job(run), run, until=6, overrides=EVERY)
    assert verdict(run) == ("equal", ())


def test_the_files_of_an_amendment_to_come_score_no_earlier_step(run):
    samebits.amend(run, {"data.held_out": str(run.with_name("b.npy"))}, step=5)
    samebits.train_reference(with_other_rows(run), run, until=6, overrides=EVERY)
    assert verdict(run) == ("equal", ())
    assert verdict(run, job=with_other_rows(run)) == ("equal", ())


def test_held_out_files_that_are_out_of_reach_are_not_compared(run, monkeypatch):
    def unreachable(*_):
        raise Unavailable("The bucket doesn't answer.")

    monkeypatch.setattr("samebits.audit.measuring.held_out_files", unreachable)
    assert verdict(run) == ("equal", ("eval/*",))


def test_a_run_that_an_earlier_release_began_with_one_is_not_disputed(run, monkeypatch):
    new = run.with_name("new")
    with monkeypatch.context() as patch:
        patch.setattr(samebits, "__version__", "0.7.0.dev0")
        patch.setattr("samebits.api.reference_generation.with_held_out", lambda _, entry, __: entry)
        samebits.train_reference(with_other_rows(run), new, until=2, overrides=EVERY)
    assert verdict(new) == ("equal", ("eval/*",))


def test_one_equal_loss_shows_which_rows_such_a_release_scored(run, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(samebits, "__version__", "0.7.0.dev0")
        train_by_config(old := run.with_name("old"), 4, "a.npy")
    assert verdict(old) == ("equal", ())
    rewrite(old, with_step(4, eval_loss=1.0))
    assert samebits.replay(old, plain=True).difference.step == 4
