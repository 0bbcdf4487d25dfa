"""The simulated store: files in memory behind the real `Store`, with faults for each host."""

import errno
import itertools
from collections import defaultdict

from samebits.store import Store


class Disk:
    """The files that all hosts share. `watcher` hears of each one created or deleted."""

    def __init__(self, watcher):
        self.files = {}
        self.folders = defaultdict(set)
        self.watcher = watcher
        self.calls = 0
        self.writers = itertools.count()


class SimulatedStore(Store):
    """Its log entries depend on no clock and no chance, since checkpoints hold their hashes."""

    def stamp(self):
        return 0.0

    def new_writer(self):
        return f"{next(self.backend.disk.writers):016x}"


class Mount:
    """One host's way to the disk. `faults` counts spells of "down", "full" and so on."""

    remote = False

    def __init__(self, disk, faults, rng):
        self.disk, self.faults, self.rng = disk, faults, rng
        self.store = SimulatedStore("sim://run", patience=0, backend=self)

    def _reach(self):
        self.disk.calls += 1
        if self.faults("down"):
            raise OSError(errno.EIO, "Input/output error")

    def create(self, name, parts, private):
        self._reach()
        if self.faults("denied"):
            raise OSError(errno.EACCES, "Permission denied")
        if self.faults("full") or (self.faults("nearly full") and name.endswith(".shard")):
            raise OSError(errno.ENOSPC, "No space left on device")
        created = name not in self.disk.files
        if created:
            self.disk.files[name] = b"".join(parts)
            folder = name
            while folder:
                folder, _, child = folder.rpartition("/")
                self.disk.folders[folder].add(child)
            self.disk.watcher.on_create(name)
        if self.faults("forgetful") and self.rng.random() < 0.4:
            raise OSError(errno.ETIMEDOUT, "The reply was lost")
        return created

    def replace(self, name, data):
        self._reach()
        if not self.create(name, [data], False):
            self.disk.files[name] = data

    def read(self, name, most):
        self._reach()
        return self.disk.files.get(name)

    def settle(self, name):
        pass

    def read_into(self, name, offset, parts):
        data, start = self.read(name, 0) or b"", offset
        for part in parts:
            piece = data[offset : offset + len(part)]
            part[: len(piece)] = piece
            offset += len(piece)
        return offset - start

    def size(self, name):
        data = self.read(name, 0)
        return None if data is None else len(data)

    def list(self, folder, prefixes):
        self._reach()
        return list(self.disk.folders[folder])

    def details(self, folder):
        found = {name: self.disk.files.get(f"{folder}/{name}") for name in self.list(folder, False)}
        return {name: (len(data), 0.0) for name, data in found.items() if data is not None}

    def delete(self, name):
        self._reach()
        self.disk.watcher.on_delete(name)
        for child in self.disk.folders.pop(name, ()):
            del self.disk.files[f"{name}/{child}"]
        self.disk.files.pop(name, None)
        folder, _, child = name.rpartition("/")
        self.disk.folders[folder].discard(child)
