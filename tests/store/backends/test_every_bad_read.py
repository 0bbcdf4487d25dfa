"""One bad answer to a read changes nothing, whichever of a command's reads gets it."""

import shutil
import threading
import traceback

import pytest

import samebits
from samebits.store.backends.directory import Directory
from tests.frozen import format4
from tests.store.restores.test_restores import state_of
from tests.store.test_random_operations import a_page, nothing, train

COMMANDS = {
    "recover": samebits.recover,
    "undo": lambda run: samebits.recover(run, 2),
    "verify": lambda run: samebits.verify(run).ok,
    "backup": lambda run: samebits.backup(run, run.with_name("copy")).ok,
    "train": lambda run: train(run, 2),
}


@pytest.mark.slow
@pytest.mark.parametrize("spoil", [a_page, nothing])
@pytest.mark.parametrize("command", COMMANDS)
def test_a_command_ends_as_it_would_have(command, spoil, tmp_path, monkeypatch):
    """Reads are told apart by their callers. Of each kind, the first one is spoiled in turn."""

    def read(directory, name, most):
        data = real(directory, name, most)
        frames = ((x.f_code.co_filename, line) for x, line in traceback.walk_stack(None))
        callers = [x for x in frames if "/samebits/" in x[0] and not x[0].endswith("/files.py")]
        kind = *callers[:3], data is None
        with lock:
            is_bad = kind == bad and kind not in seen
            seen.add(kind)
        return spoil(data) if is_bad else data

    def outcome():
        shutil.rmtree(tmp_path / "trial", ignore_errors=True)
        run = shutil.copytree(rewound, tmp_path / "trial" / "run")
        with monkeypatch.context() as patch:
            patch.setattr(Directory, "read", read)
            result = COMMANDS[command](run)
        state = state_of(run)
        return result, state.step, state.lost, [each.folder for each in state.checkpoints]

    monkeypatch.setattr("os.fsync", lambda _: None)
    samebits.rewind(rewound := shutil.copytree(format4.STORED / "increments", tmp_path / "run"), 1)
    real, lock, bad, seen = Directory.read, threading.Lock(), None, set()
    expected, kinds = outcome(), sorted(seen, key=str)
    assert len(kinds) > 3
    for bad in kinds:
        seen.clear()
        assert outcome() == expected, bad
