"""Hosts on this machine, started from the command line and followed through the run log."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from samebits import job as jobs
from samebits.arithmetic import kernels
from samebits.reference.trainer import Reference
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.run_log import RunLog

EXAMPLES = Path(__file__).parents[1] / "examples"
PATIENCE = 300.0
ENDINGS = (0, 75, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT)


class Commit(NamedTuple):
    """A step in the log, and when it was seen there. It is `new` unless it was redone."""

    time: float
    generation: int
    record: StepRecord
    new: bool


class Oracle:
    """The reference's digests, computed as far as they are asked for."""

    def __init__(self, config: Path, overrides: Sequence[str], threads: int = 1) -> None:
        kernels.configure(threads=threads)
        self.config, self.overrides = config, overrides
        self.digests: list[str] = []
        self._reference = Reference(jobs.load(config, overrides)[0])

    def advance(self) -> None:
        self.digests.append(self._reference.step().digest)

    def check(self, records: Sequence[StepRecord]) -> None:
        for record in records:
            while len(self.digests) < record.step:
                self.advance()
            if record.digest != self.digests[record.step - 1]:
                raise SystemExit(f"Step {record.step} differs from the reference.")


class Fleet(ExitStack):
    """One run of the oracle's job, in a temporary directory unless it is given a store."""

    def __init__(self, oracle: Oracle, settings: Sequence[str] = (), url: str | None = None):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="samebits-")))
        self.url = url or str(self.folder / "run")
        self.log = RunLog(open_store(self.url))
        self.launchers: list[subprocess.Popen[bytes]] = []
        self.commits: list[Commit] = []
        self.generations: list[Generation] = []
        self.step = 0
        self._oracle = oracle
        self._groups: set[int] = set()
        self._outputs: dict[int, Path] = {}
        self._sets = [f"--set={setting}" for setting in [*oracle.overrides, *settings]]
        self.callback(self._kill_all)
        before = signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated."))
        self.callback(signal.signal, signal.SIGTERM, before)

    def train(self, hosts: int, ranks: int, *options: str) -> None:
        self._start("train", f"--hosts={hosts}", f"--ranks={ranks}", *options)

    def join(self, ranks: int, *options: str) -> None:
        self._start("join", f"--ranks={ranks}", "--address=127.0.0.1", *options)

    def refresh(self) -> None:
        """Read the log, and fail if a host ended for a reason other than a signal."""
        for entry in self.log.refresh():
            if isinstance(entry, Generation):
                self.generations.append(entry)
            for record in entry.records if isinstance(entry, Steps) else ():
                new, self.step = record.step > self.step, max(self.step, record.step)
                self.commits.append(Commit(time.monotonic(), entry.generation, record, new))
        for launcher in [one for one in self.launchers if one.poll() is not None]:
            self.launchers.remove(launcher)
            output = self._outputs.pop(launcher.pid)
            if launcher.returncode not in ENDINGS:
                text = output.read_text()[-3000:]
                raise SystemExit(f"A host ended with code {launcher.returncode}:\n{text}")
            output.unlink()

    def wait(self, condition: Callable[[], object], what: str, pause: float = 0.01) -> None:
        deadline = time.monotonic() + PATIENCE
        while True:
            self.refresh()
            if condition():
                return
            if time.monotonic() > deadline:
                causes = [generation.cause for generation in self.generations[-3:]]
                raise SystemExit(f"Waited {PATIENCE:g} s for {what}. The last causes: {causes}")
            time.sleep(pause)

    def sleep(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.refresh()
            time.sleep(0.01)

    def recover(self, hosts: int, fault: Callable[[], object]) -> tuple[float, float]:
        """Seconds from `fault` until a new generation of `hosts` commits a step, and a new one."""
        self.refresh()
        began, seen, before = time.monotonic(), len(self.commits), len(self.generations)
        fault()

        def later() -> list[Commit]:
            return [
                commit
                for commit in self.commits[seen:]
                if commit.generation > before
                and len(self.generations[commit.generation - 1].hosts) == hosts
            ]

        self.wait(lambda: any(commit.new for commit in later()), f"new steps on {hosts} hosts")
        return later()[0].time - began, next(c for c in later() if c.new).time - began

    def leader(self) -> int:
        return _agent(self.generations[-1].leader)

    def members(self) -> list[int]:
        """The agents of the current generation that don't lead."""
        agents = (_agent(host.name) for host in self.generations[-1].hosts)
        return [agent for agent in agents if agent != self.leader()]

    def processes(self, name: str = "") -> list[int]:
        """The living processes whose names start with `name`, such as "sb-rank"."""
        found = []
        for pid in filter(self._is_ours, map(int, filter(str.isdigit, os.listdir("/proc")))):
            with suppress(OSError):  # it has ended
                stat = Path(f"/proc/{pid}/stat").read_text()
                if stat.startswith(f"{pid} ({name}") and stat.rpartition(") ")[2][0] != "Z":
                    found.append(pid)
        return found

    def send(self, number: int, *pids: int) -> None:
        """Signal those that are still ours: the id of one that has ended may be reused."""
        for pid in filter(self._is_ours, pids):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def send_to_host(self, number: int, launcher: subprocess.Popen[bytes]) -> None:
        """Signal all of its processes at once, unless it has ended."""
        if launcher.poll() is None:
            with suppress(ProcessLookupError):
                os.killpg(launcher.pid, number)

    def stop(self) -> None:
        for launcher in self.launchers:
            launcher.terminate()
        self.wait(lambda: not self.launchers, "the hosts to stop")
        self.wait(lambda: not self.processes(), "every process to end")

    def check(self) -> str:
        self._oracle.check([commit.record for commit in self.commits])
        redone = len(self.commits) - self.step
        return f"All {self.step:,} steps, and {redone:,} redone ones, equal the reference."

    def words(self, command: str, *options: str) -> list[str]:
        """What follows `samebits` on a host's command line."""
        return [command, str(self._oracle.config), "--run", self.url, *options, *self._sets]

    def follow(self, launcher: subprocess.Popen[bytes], output: Path) -> None:
        """Takes in a host that was started in a process group of its own."""
        self.launchers.append(launcher)
        self._groups.add(launcher.pid)
        self._outputs[launcher.pid] = output

    def _start(self, command: str, *options: str) -> None:
        line = [sys.executable, "-m", "samebits", *self.words(command, *options)]
        with tempfile.NamedTemporaryFile(dir=self.folder, suffix=".txt", delete=False) as output:
            launcher = subprocess.Popen(line, stdout=output, stderr=output, process_group=0)
        self.follow(launcher, Path(output.name))

    def _is_ours(self, pid: int) -> bool:
        try:
            return os.getpgid(pid) in self._groups and os.getsid(pid) == os.getsid(0)
        except ProcessLookupError:
            return False

    def _kill_all(self) -> None:
        for launcher in self.launchers:
            launcher.kill()
            launcher.wait()


def _agent(host: str) -> int:
    """A host's name holds the process id of its agent."""
    return int(host.split("-")[-2])
