"""A file is never read by another's header, twice, or as absent because it can't be reached."""

import errno
import os
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused, Tokens
from samebits.data.formats import find_anywhere, found_beside, mask_beside
from samebits.data.new_files import require_sound_files
from samebits.data.text.tokenizer import settings_beside
from samebits.errors import Unavailable
from tests.api.test_buckets_for_paths import TINY


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("use", ["seal", "read"])
def test_weights_that_were_exported_again_are_not_read_by_the_old_header(use):
    Path("tiny.toml").write_text(TINY)
    samebits.export("tiny.toml", "latest", dtype="bfloat16")
    weights = samebits.pretrained("latest")[1]
    samebits.export("tiny.toml", "latest", overwrite=True)
    with pytest.raises(Refused, match="has changed since it was opened"):
        weights.seal() if use == "seal" else weights.read("embed.weight", 0, 1)


def test_tokens_that_were_written_again_are_not_read_by_the_old_header():
    np.save("a.npy", np.arange(99, dtype=np.uint8))
    tokens = Tokens("a.npy", seq=4, vocab=256)
    np.save("a.npy", np.arange(99, dtype=np.uint16))
    with pytest.raises(Refused, match="has changed since it was opened"):
        tokens.seal()


def test_a_linked_folders_files_are_not_read_twice():
    Path("corpus/v2").mkdir(parents=True)
    Path("corpus/latest").symlink_to("v2")
    Path("corpus/v2/a.txt").write_text("Some words of text.")
    with pytest.raises(Refused, match="read twice"):
        samebits.prepare("corpus/**/*.txt", "corpus/v2/a.npy")
    samebits.prepare(["corpus/v2/a.txt"] * 2, "corpus/v2/a.npy")
    with pytest.raises(Refused, match="read twice"):
        require_sound_files([Tokens("corpus/**/*.npy", seq=4, vocab=256)])


@pytest.mark.parametrize(
    ("lost", "look"),
    [
        ("disk2", lambda: find_anywhere("*/a.npy")),
        ("a.mask.npy", lambda: found_beside(Path("disk1/a.npy"), mask_beside)),
        ("tokenizer_config.json", lambda: settings_beside(Path("disk1/tokenizer.json"))),
    ],
)
def test_a_failure_to_look_is_no_absence_with_the_pathlib_of_3_14(monkeypatch, lost, look):
    for folder in map(Path, ["disk1", "disk2"]):
        folder.mkdir()
        (folder / "a.npy").touch()
    stat = os.stat

    def failing(path, **options):
        if lost in str(path):
            raise OSError(errno.ENOTCONN, "Transport endpoint is not connected", path)
        return stat(path, **options)

    monkeypatch.setattr(os, "stat", failing)
    for name, lenient in {"exists": os.path.exists, "is_symlink": os.path.islink}.items():
        monkeypatch.setattr(Path, name, lambda path, lenient=lenient: lenient(path))
    with pytest.raises(Unavailable, match=lost):
        look()
