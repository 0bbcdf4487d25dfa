"""Another export to the same folder overtakes this one."""

from pathlib import Path

import pytest

import samebits
from samebits.userfiles import written
from tests.jobs import small_job


def test_none_of_the_others_files_stay_or_else_all_do(tmp_path):
    run, out = tmp_path / "run", tmp_path / "out"
    samebits.train_reference(small_job(), run, until=1)

    def overtake(done, total):
        (out / "tokenizer.model").write_text("another's")

    with pytest.raises(samebits.Refused, match="another command wrote it"):
        samebits.export(run, out, on_progress=overtake)
    (theirs,) = out.iterdir()
    theirs.unlink()
    files = samebits.export(run, out, overwrite=True, on_progress=overtake).files
    assert set(out.iterdir()) == set(files)


def test_a_file_that_the_other_moves_aside_is_not_called_irregular(tmp_path, monkeypatch):
    (path := tmp_path / "out").write_text("old")
    stat = Path.stat

    def then_gone(self, **options):
        found = stat(self, **options)
        if self == path and options.get("follow_symlinks", True):
            path.unlink()
        return found

    with monkeypatch.context() as patch:
        patch.setattr(Path, "stat", then_gone)
        with written(path) as file:
            file.write(b"new")
    assert path.read_text() == "new"
