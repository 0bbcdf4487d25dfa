"""Recorded samples of a text's tokens keep their meaning. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.text_tokens import STORED


@pytest.mark.parametrize("name", ["run", "several"])
def test_a_fork_knows_the_prepared_text(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    keys = {"data.files": str(STORED / "a.npy")}
    with pytest.raises(samebits.Refused, match="trained on the tokens of"):
        samebits.fork(run, STORED / "job.toml", tmp_path / "fork", overrides=keys)
