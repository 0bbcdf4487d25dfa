"""A run keeps its rule for a token that both starts and ends a text. If it fails, fix the code."""

import shutil
import tomllib

import numpy as np
import pytest

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.start_tokens import STORED, write_inputs

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("name", ["earlier", "kept"])
def test_it_resumes_with_its_config_and_without(tmp_path, name):
    run, config = shutil.copytree(STORED / name, tmp_path / "run"), write_inputs(tmp_path)
    samebits.train_reference(config, run, until=3)
    samebits.train(None, run, ranks=2, overrides={"data.files": str(tmp_path / "t.npy")})
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()


@pytest.mark.parametrize("name", ["earlier", "kept"])
def test_token_files_are_scored_by_its_rule(tmp_path, name):
    write_inputs(tmp_path)
    file, run = tmp_path / "t.npy", STORED / name
    data = samebits.Tokens(file, seq=7, vocab=8, documents=0)
    read = data.as_the_callers() if name == "earlier" else data
    rows = read.read(np.arange(len(data)))
    wanted = samebits.evaluate(run, rows, ranks=1).loss
    assert [samebits.evaluate(run, each, ranks=1).loss for each in (file, data)] == [wanted] * 2
    for use in (samebits.score, samebits.predict):
        assert np.array_equal(use(run, data, ranks=1), use(run, rows, ranks=1))


def test_a_fork_that_trains_by_the_new_rule_scores_by_it(tmp_path):
    config, parent = write_inputs(tmp_path), shutil.copytree(STORED / "earlier", tmp_path / "run")
    keys = {"data.tokenizer_starts": True}
    samebits.fork(parent, config, tmp_path / "a", overrides=keys, reshuffle=True)
    assert samebits.train_reference(None, tmp_path / "a").step == 4
    for name, token in {"new": 5, "kept": 6}.items():
        np.save(tmp_path / f"{name}.npy", np.tile([0, token, 7, 0], 30))
    new, kept = (
        samebits.Tokens(tmp_path / name, seq=7, vocab=8, documents=0)
        for name in ("new.npy", "kept.npy")
    )
    model = samebits.models.from_table(tomllib.loads(config.read_text())["model"], tmp_path)[0]
    job = samebits.Job(model, new, samebits.Train(4, 4, max_tp=1), held_out=kept)
    samebits.fork(parent, job, fork := tmp_path / "b")
    samebits.train_reference(job, fork)
    wanted = samebits.evaluate(fork, kept.read(np.arange(len(kept))), ranks=1).loss
    assert samebits.committed_steps(fork)[-1].eval_loss == wanted
    old = samebits.Tokens(tmp_path / "t.npy", seq=7, vocab=8, documents=0)
    mixture = samebits.Mixture(old=(old, 1), new=(new, 1))
    job = samebits.Job(model, mixture, samebits.Train(4, 4, max_tp=1), held_out=kept)
    samebits.fork(parent, job, fork := tmp_path / "c")
    samebits.train_reference(job, fork)
    wanted = samebits.evaluate(fork, kept, ranks=1).loss
    assert samebits.committed_steps(fork)[-1].eval_loss == wanted
