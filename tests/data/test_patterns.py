"""A pattern gives every file that it matches, or says what it can't reach."""

import errno
import glob
import os

import numpy as np
import pytest

import samebits
from samebits.cli import main
from samebits.data.formats import find
from samebits.errors import Refused, Unavailable
from samebits.system.processes import portable


@pytest.fixture
def corpus(tmp_path):
    for name in ("a/1.npy", "a/.2.npy", "a-b/10.npy", "a/b/c/2.npy", ".h/3.npy", "4.npy", "5.txt"):
        (path := tmp_path / "c[1]" / name).parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    (tmp_path / "c[1]/link").symlink_to("a/b")
    return tmp_path / "c[1]"


@pytest.mark.parametrize(
    "pattern", ["*", "**", "**/*.npy", "**/**/2.npy", "*/.*", "./a*/1*", "a/../[45].???", ".*/*"]
)
def test_it_gives_globs_files_in_globs_order(corpus, pattern):
    names = sorted(set(glob.glob(pattern, root_dir=corpus, recursive=True)))
    assert find(pattern, corpus) == [corpus / name for name in names if (corpus / name).is_file()]


@pytest.mark.parametrize(
    ("link", "pattern"), [("6.npy", "*.npy"), ("disk", "*/1.npy"), ("a/disk", "**/*.npy")]
)
def test_a_link_that_leads_nowhere_is_refused(corpus, link, pattern):
    (corpus / link).symlink_to("unmounted")
    with pytest.raises(Refused, match=f"{link} is a link that leads nowhere"):
        find(pattern, corpus)
    assert find("*.txt", corpus) == [corpus / "5.txt"]


def stale(path, *arguments, **keys):
    raise OSError(errno.ESTALE, "Stale file handle", str(path))


def test_a_folder_that_cannot_be_listed_is_not_passed_over(corpus, monkeypatch):
    for name in ("listdir", "scandir"):
        real = getattr(os, name)
        monkeypatch.setattr(os, name, lambda p, real=real: (stale if "a-b" in str(p) else real)(p))
    with pytest.raises(Unavailable, match="a-b"):
        find("*/*.npy", corpus)


def test_a_stale_file_is_opened_again(tmp_path):
    class Stale:
        size = stale

    np.save(tmp_path / "t.npy", np.arange(9))
    data = samebits.Tokens(tmp_path / "t.npy", seq=8, vocab=9)
    data.seal()
    data._tokens.files._maps[0] = Stale()
    assert data.read(np.arange(1))["inputs"].tolist() == [list(range(8))]


def test_a_passing_error_of_any_call_gives_75(tmp_path, monkeypatch):
    assert portable(OSError(errno.ESTALE, "Stale file handle", "t.npy")).exit_code == 75
    monkeypatch.setattr("samebits.cli.prepare.prepare", lambda *_, **__: stale("t.npy"))
    with pytest.raises(SystemExit) as ended:
        main(["prepare", "a.txt", "--out", str(tmp_path / "t.npy")])
    assert ended.value.code == 75
