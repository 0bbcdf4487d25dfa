"""Which folders count as a local disk."""

import os
import subprocess
import sys
from pathlib import Path

from samebits.store.checkpoints.local_copies import HeldFiles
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


KILLED = """
import os
from samebits.system import local_disk
local_disk._kind = lambda file: "ext4"
with local_disk.temporary_folder() as folder:
    print(folder, end="", flush=True)
    os.kill(os.getpid(), 9)
"""


def test_a_folder_that_a_kill_left_goes_with_the_next_and_no_other_does(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(local_disk, "folder", lambda: str(tmp_path))
    (users := tmp_path / "samebits-run").mkdir()
    killed = subprocess.run([sys.executable, "-c", KILLED], capture_output=True, check=False)
    left = Path(killed.stdout.decode())
    assert tmp_path in left.parents and left.is_dir()
    with local_disk.temporary_folder() as in_use, local_disk.temporary_folder():
        assert Path(in_use).is_dir() and not left.exists()
    assert list(tmp_path.iterdir()) == [users]
