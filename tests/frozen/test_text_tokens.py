"""Recorded samples of a text's tokens keep their meaning. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.text_tokens import STORED


def test_a_fork_knows_the_prepared_text(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    keys = {"data.files": str(STORED / "a.npy")}
    with pytest.raises(samebits.Refused, match="trained on the tokens of"):
        samebits.fork(run, STORED / "job.toml", tmp_path / "fork", overrides=keys)
