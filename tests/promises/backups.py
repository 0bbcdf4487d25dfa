"""A storm in which the run is backed up all the while, and backups and mixed copies are trained.

The run is also amended and rewound, so that a copy's log can lack what its checkpoints have.
"""

import random
import re
import subprocess
import threading
import time
from contextlib import suppress
from itertools import count
from signal import SIGCONT, SIGSTOP

from samebits import SamebitsError
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.promises.bad import environment
from tests.promises.recorder import SAMEBITS
from tests.promises.restores import is_an_outrun_backup
from tests.promises.steering import Steering

GAPS = ["amend", "rewind", "rough", "no log"]


class Backups(Steering):
    rounds = ("restore", "restore", "mix", "mix", "mix", "rough", "rough", "amend_roughly")
    rounds += ("rewind", "outage")

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large)
        self.gaps = self.random.sample(GAPS, len(GAPS))
        self.gaps.insert(seed % 3, "cut_rewind")
        self._backup, self._names = folder / "backup", count()
        self._part = random.Random(seed).uniform
        self._backing_up, self._keeper = threading.Lock(), threading.Thread(target=self._keep)

    def _open(self):
        super()._open()
        self._keeper.start()

    def _audit(self):
        if self._keeper.ident:
            self._keeper.join()
        super()._audit()

    def _keep(self):
        """Every other backup is killed at some moment, which must harm no earlier one."""
        planted = ["env", *environment(self.config, "slow_backups", "tests.promises.conditions")]
        prefix = planted if "slow_backups" in self.conditions else []
        while not self._over.wait(1):
            with self._backing_up:
                began = time.monotonic()
                self.call("backup", "backup", self.url, self._backup, prefix=prefix)
                call = next(e for e in reversed(self.events) if e.get("name") == "backup")
                if call["code"] == 0 or is_an_outrun_backup(call):
                    seconds = (time.monotonic() - began) * self._part(0.5, 1)
                    self.call("backup's status", "status", "--json", self._backup)
                    self.call("backup's verify", "verify", self._backup)
                    self._cut_a_backup_off(seconds)

    def _cut_a_backup_off(self, seconds):
        line = [*SAMEBITS, "backup", self.url, self._backup]
        try:
            subprocess.run(line, capture_output=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            self.note("fault", name="backup killed")

    def _restore(self):
        """Trains a copy of the backup, just as the last `backup`, perhaps a killed one, left it."""
        self._until(
            lambda: any(e.get("name") == "backup's verify" for e in self.events), "a backup"
        )
        copy = self.folder / f"restored-{next(self._names)}"
        with self._backing_up:
            subprocess.run(["cp", "-a", self._backup, copy], check=True)
        self._train_on(copy, "backup")

    def _mix(self):
        """Another tool copies the log, and much later the rest."""
        self.gaps.append(gap := self.gaps.pop(0))
        name, copied = f"mixed-{next(self._names)}", set()
        self._catch_up()
        self._server.copy(name, "log", copied)
        if gap == "amend":
            self._ask_for(self._change())
            self._until(lambda: None not in dict(self._in_force()), "the amendment to begin")
            self._catch_up()
        elif gap != "no log":
            getattr(self, f"_{gap}")()
        self._calm()
        hosts = self.running("host")
        for client in hosts:  # so that the checkpoints are of one moment
            client.send(SIGSTOP)
        for folder in "checkpoints", "specs", "sources", "weights":
            url = self._server.copy(name, folder, copied)
        for client in hosts:
            client.send(SIGCONT)
        if gap == "no log":
            open_store(url).delete("log")
        self._train_on(url, gap, copied)

    def _train_on(self, url, how, copied=()):
        """As the guide says: run `recover` if a start asks for it, or `verify` misses a file."""
        paths = "\n".join(map(str, copied))
        entries = max(map(int, re.findall(r"/log/\d+/(\d+)\.json", paths)), default=-1) + 1
        files = re.findall(r"/checkpoints/(.+)", paths)
        self.note("fault", name="restore", how=how, entries=entries, files=files)
        until = max(self._until(self._status, "a status").step, self._highest()) + 5
        line = ["train", "--run", url, "--ranks=2", "--until", until]
        if how == "no log" or self.call("first start", *line) is None:
            self.call("recover", "recover", url)
            self.call("restored train", *line)
        elif self.call("first verify", "verify", url) is None:
            self.call("recover", "recover", url)
        self.call("restored verify", "verify", url)
        self.call("restored log", "log", "--json", url)
        due = amendments_of(self.url)
        self.note("restored", how=how, until=until, amendments=amendments_of(url), due=due)
        self._until(lambda: self._until(self._status, "a status").step > until, "it to catch up")


def amendments_of(url):
    """The reason of each, and the last step before it."""
    with suppress(SamebitsError):
        return [[each.reason, each.after] for each in RunLog.open(url).state.amendments]
    return []
