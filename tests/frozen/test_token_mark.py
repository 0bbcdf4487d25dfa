"""A stored run's mark of its tokenizer keeps its meaning."""

import shutil

import pytest

import samebits
from samebits import Refused
from tests.frozen.token_mark import STORED, config


@pytest.mark.slow
def test_the_run_resumes_and_takes_only_files_with_its_mark(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert samebits.train_reference(config(tmp_path), run).step == 2
    assert samebits.evaluate(run, tmp_path / "a.npy", ranks=1).tokens
    other = (tmp_path / "a.npy").read_bytes().replace(b"tokens bytes", b"tokens other")
    (tmp_path / "b.npy").write_bytes(other)
    with pytest.raises(Refused, match="another tokenizer than the files"):
        samebits.evaluate(run, tmp_path / "b.npy", ranks=1)
