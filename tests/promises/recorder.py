"""Runs commands, and writes down what was done to them and what they said. It judges nothing.

An event is a dict with its `kind` and the time `at`. A line is timed when it is read, which is
after it was shown. A call has the time when it `began` too.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

from tests.cluster.real import ROOT, kill, session
from tests.processes import PATIENCE, descendants, wait_for

SAMEBITS = [sys.executable, "-m", "samebits"]
CLIENT = [sys.executable, "-m", "tests.promises.client"]


class Recorder:
    def __init__(self):
        self.events, self.clients = [], []
        self._began, self._lock = time.monotonic(), threading.Lock()

    def now(self):
        return time.monotonic() - self._began

    def note(self, kind, **facts):
        with self._lock:
            self.events.append({"kind": kind, "at": self.now(), **facts})

    def call(self, name, *arguments, prefix=()):
        """Runs `samebits ARGUMENTS`, and returns its lines if it succeeds."""
        words, began = [str(word) for word in arguments], self.now()
        try:
            done = subprocess.run(
                [*prefix, *SAMEBITS, *words], capture_output=True, text=True, timeout=5 * PATIENCE
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(words, None, "", "it hung")
        lines = [sys.intern(line) for line in done.stdout.splitlines()]  # calls mostly repeat
        facts = {"words": words, "code": done.returncode, "lines": lines, "error": done.stderr}
        self.note("call", name=name, began=began, **facts)
        return lines if done.returncode == 0 else None

    def start(self, role, command, **facts):
        client = Client(self, len(self.clients), role, [str(word) for word in command], facts)
        self.clients.append(client)
        return client

    def running(self, *roles):
        return [c for c in self.clients if c.role in roles and not c.ended.is_set()]

    def close(self):
        for client in self.clients:
            client.send(signal.SIGKILL)
        for client in self.clients:
            client.ended.wait()


class Client:
    def __init__(self, recorder, number, role, command, facts):
        self.number, self.role, self.ended = number, role, threading.Event()
        self._recorder, self._lock = recorder, threading.Lock()
        recorder.note("start", client=number, role=role, command=command, **facts)
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            cwd=ROOT,
            start_new_session=True,
        )
        self.pid = self._process.pid
        threading.Thread(target=self._watch, daemon=True).start()

    def processes(self):
        return {self.pid: "launcher"} | descendants(self.pid)

    def send(self, number, pids=None):
        """Signals some or all of its processes. An id is never used once it could be another's."""
        with self._lock:
            if self._process.returncode is None:
                own = session(self.pid)
                kill(*(pid for pid in own if pids is None or pid in pids), number=number)

    def throttle(self, pids, seconds, running):
        """Lets those processes run for that fraction of each tenth of a second."""
        for _ in range(int(seconds * 10)):
            self.send(signal.SIGSTOP, pids)
            time.sleep(0.1 * (1 - running))
            self.send(signal.SIGCONT, pids)
            time.sleep(0.1 * running)

    def _read(self):
        with self._process.stdout as lines:
            for line in lines:
                self._recorder.note("line", client=self.number, text=line.rstrip("\n"))

    def _watch(self):
        reader = threading.Thread(target=self._read, daemon=True)
        reader.start()
        os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)
        with suppress(AssertionError):
            wait_for(lambda: not session(self.pid), seconds=5)
        left = session(self.pid)
        self.send(signal.SIGKILL)
        reader.join()
        with self._lock:
            code = self._process.wait()
        self._recorder.note("exit", client=self.number, code=code, left=left)
        self.ended.set()
