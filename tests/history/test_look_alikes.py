"""A large file is known by its content, though a copy may have its size and both of its ends."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data import chunks
from tests.history.test_amend import bits

CONFIG = """
model = {kind = "llama", vocab = 64, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 8, batch = 4}
schedule.kind = "constant"
data = {files = "dirty.npy", seq = 4}
"""
CLEANED = {"data.files": "clean.npy"}


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(chunks, "ALWAYS_READ", 0)
    tokens = np.random.default_rng(0).integers(64, size=300_000, dtype=np.uint8)
    np.save("clean", tokens)
    tokens[70_000:250_000] = 0
    np.save("dirty", tokens)
    Path("job.toml").write_text(CONFIG)


@pytest.mark.parametrize("config", [{}, CLEANED])
def test_a_run_that_is_amended_to_a_cleaned_copy_trains_on_that(config):
    samebits.train_reference("job.toml", "run", until=4)
    samebits.fork("run", "job.toml", "fork", overrides=CLEANED, reshuffle=True)
    samebits.train_reference("job.toml", "fork", overrides=CLEANED)
    samebits.amend("run", CLEANED, reshuffle=True)
    samebits.train_reference("job.toml", "run", overrides=config)
    assert bits("run", 4) == bits("fork")
    assert samebits.replay("run", plain=True).equal == 8


def test_a_new_run_does_not_take_the_hashes_that_a_refused_start_left():
    np.save("test", np.arange(100))
    with pytest.raises(Refused, match="outside the model's vocabulary"):
        samebits.train_reference("job.toml", "run", overrides={"data.held_out": "test.npy"})
    shutil.copy("clean.npy", "dirty.npy")
    samebits.train_reference("job.toml", "run")
    assert samebits.replay("run", plain=True).equal == 8


def test_a_run_resumes_though_its_memo_knows_only_a_look_alike():
    samebits.train_reference("job.toml", "other", until=1, overrides=CLEANED)
    samebits.train_reference("job.toml", "run", until=4)
    shutil.rmtree("run/hashes")
    shutil.copytree("other/hashes", "run/hashes")
    assert samebits.train_reference("job.toml", "run").reason == "finished"


@pytest.mark.parametrize("step", [5, 7])
def test_a_file_is_not_taken_for_the_only_look_alike_that_the_memo_knows(step, monkeypatch):
    samebits.train_reference("job.toml", "parent", until=4)
    samebits.fork("parent", "job.toml", "run")
    for run in "parent", "run":
        samebits.amend(run, CLEANED, step=step, reshuffle=True)
        samebits.train_reference("job.toml", run)
    assert bits("run") == bits("parent", 4)
    monkeypatch.setattr(chunks.CheckedFiles, "_hash_all", None)  # No file is read whole again.
    samebits.rewind("run", 4)
    samebits.train_reference("job.toml", "run")
