"""A run keeps its rule for a token that both starts and ends a text. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.start_tokens import STORED, write_inputs


@pytest.mark.parametrize("name", ["earlier", "kept"])
def test_it_resumes_with_its_config_and_without(tmp_path, name):
    run, config = shutil.copytree(STORED / name, tmp_path / "run"), write_inputs(tmp_path)
    samebits.train_reference(config, run, until=3)
    samebits.train(None, run, ranks=2, overrides={"data.files": str(tmp_path / "t.npy")})
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
