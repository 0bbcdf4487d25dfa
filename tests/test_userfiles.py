import os

import pytest

import samebits
from samebits import Refused


@pytest.mark.parametrize("kind", ["pipe", "link to a pipe", "link to an open file"])
def test_only_a_regular_file_is_ever_replaced(tmp_path, kind):
    text, out = tmp_path / "words.txt", tmp_path / "out.npy"
    text.write_text("some words")
    with (tmp_path / "open").open("wb") as file:
        if kind == "link to an open file":
            out.symlink_to(f"/proc/self/fd/{file.fileno()}")
        else:
            os.mkfifo(out if kind == "pipe" else tmp_path / "pipe")
        if kind == "link to a pipe":
            out.symlink_to("pipe")
        before = out.lstat()
        with pytest.raises(Refused, match="not a regular file"):
            samebits.prepare(text, out, overwrite=True)
    assert os.path.samestat(out.lstat(), before)
