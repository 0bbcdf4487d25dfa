"""Which folders count as a local disk."""

import os

from samebits.store.held import HeldFiles
from samebits.system import local_disk


def test_the_file_has_no_name_and_lies_in_tmpdir(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    folder = os.open(tmp_path, os.O_RDONLY)
    monkeypatch.setattr(local_disk, "LOCAL_KINDS", {local_disk._kind(folder)} - {""})
    os.close(folder)
    held = HeldFiles()
    assert held.on_disk
    assert os.readlink(f"/proc/self/fd/{held.fd}").startswith(f"{tmp_path}/")
    assert not os.listdir(tmp_path)


def test_any_other_kind_of_folder_leaves_copies_in_memory(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    assert not HeldFiles().on_disk
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(local_disk, "LOCAL_KINDS", {"another"})
    assert not HeldFiles().on_disk
