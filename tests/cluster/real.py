"""A run on real processes, that a test can watch and disturb."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path

from samebits import job as jobs
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.run_log import RunLog
from tests.processes import (
    alive,
    descendants,
    is_anothers,
    leads_a_session,
    name_of,
    runs_no_more,
    wait_for,
)

CONFIG = Path(__file__).with_name("job.toml")
ROOT = Path(__file__).parents[2]


@cache
def _reference(overrides):
    return Reference(jobs.load(CONFIG, overrides)[0]), []


def reference_digest(step, overrides=()):
    reference, digests = _reference(overrides)
    while len(digests) < step:
        digests.append(reference.step().digest)
    return digests[step - 1]


def kill(*pids, number=signal.SIGKILL):
    """Several hosts are all stopped first, so that none of them acts on another's death."""
    if number == signal.SIGKILL and _are_several_hosts(pids):
        others = [pid for pid in pids if pid != os.getpid()]
        kill(*others, number=signal.SIGSTOP)
        wait_for(lambda: all(map(runs_no_more, others)), "the processes to stop")
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _are_several_hosts(pids):
    launchers = sum(map(leads_a_session, pids))
    agents = sum(name_of(pid).startswith("sb-agent") for pid in pids)
    return launchers > 1 or (launchers == 1 and agents > 1)


def agent_of(host):
    """A host's name holds the process id of its agent."""
    return int(host.split("-")[-2])


def ranks_of(pid):
    return sorted(child for child, name in descendants(pid).items() if name.startswith("sb-rank"))


class Launcher(subprocess.Popen):
    def __init__(self, command, output):
        self._output = output
        with output.open("w") as file:
            super().__init__(
                command, stdout=file, stderr=subprocess.STDOUT, cwd=ROOT, start_new_session=True
            )

    @property
    def output(self):
        return self._output.read_text()

    def ends_with(self, code):
        """Its output, once it has ended with `code` and left no process behind."""
        wait_for(lambda: self.poll() is not None, "the launcher to end")
        assert self.returncode == code, self.output
        wait_for(lambda: not session(self.pid), "its processes to end", 5)
        return self.output


class Run:
    def __init__(self, folder, url=None):
        self.url = url or str(folder / "run")
        self.launchers = []
        self.overrides = ()  # of the spec, as KEY=VALUE
        self._traps = folder / "traps"
        self._traps.mkdir()

    def start(self, command, *arguments, prefix=(), **settings):
        """`settings` are config keys, with `__` for the dot."""
        sets = [f"--set={key.replace('__', '.')}={value}" for key, value in settings.items()]
        sets += [f"--set={each}" for each in self.overrides]
        line = [*prefix, sys.executable, "-m", "tests.cluster.hooked", self._traps, command, CONFIG]
        line += ["--run", self.url, *arguments, *sets]
        return self.adopt([str(word) for word in line])

    def adopt(self, command):
        self.launchers.append(Launcher(command, self._traps / f"output-{len(self.launchers)}"))
        return self.launchers[-1]

    def train(self, hosts, ranks, *arguments, **settings):
        return self.start("train", "--hosts", hosts, "--ranks", ranks, *arguments, **settings)

    def join(self, ranks, *arguments, **settings):
        return self.start("join", "--ranks", ranks, "--address=127.0.0.1", *arguments, **settings)

    def trap(self, place):
        return self._traps / place

    def arm(self, place, action="hold"):
        (self._traps / "next").write_text(action)
        (self._traps / "next").rename(self.trap(place))

    def caught(self, place):
        """The process that has reached an armed place."""
        link = self._traps / f"{place}.pid"
        self.wait(link.is_symlink, f"a process to reach {place}")
        return int(os.readlink(link))

    def release(self, place):
        (self._traps / f"{place}.sprung").unlink()
        (self._traps / f"{place}.pid").unlink()

    @property
    def state(self):
        return RunLog(open_store(self.url)).state

    def entries(self, kind):
        history = RunLog(open_store(self.url)).history()
        return [record.entry for record in history if isinstance(record.entry, kind)]

    @property
    def causes(self):
        return [generation.cause for generation in self.entries(Generation)]

    def wait(self, condition, what):
        def met():
            running = any(launcher.poll() is None for launcher in self.launchers)
            value = condition()
            assert value or running, f"all ended before {what}"
            return value

        return wait_for(met, what)

    def goes_on(self, hosts=None, after=0):
        """The state, once a generation past `after`, on so many hosts, has saved new steps."""
        start = self.state.step

        def state_if_so():
            state = self.state
            ours = state.latest and state.latest.generation == state.generation > after
            fits = ours and hosts in (None, len(state.current.hosts))
            return state if fits and state.latest.step > start else None

        return self.wait(state_if_so, f"new steps on {hosts} hosts")

    def stop(self):
        """End the run well, and check every step that was ever logged, the redone ones too."""
        running = [launcher for launcher in self.launchers if launcher.poll() is None]
        for launcher in running:
            launcher.terminate()
        for launcher in running:
            assert "Traceback" not in launcher.ends_with(75)
        self.check()

    def check(self):
        log = RunLog(open_store(self.url))  # Read once, since the job may be going on.
        logged = [each.entry for each in log.history() if isinstance(each.entry, Steps)]
        records = [record for entry in logged for record in entry.records]
        assert {record.step for record in records} == set(range(1, log.state.step + 1)) != set()
        wrong = [r.step for r in records if r.digest != reference_digest(r.step, self.overrides)]
        assert wrong == []

    def redid_nothing(self):
        steps = [record.step for entry in self.entries(Steps) for record in entry.records]
        return len(steps) == len(set(steps))


def session(leader):
    """The living processes that a launcher started, even if their parents have died."""
    if leader != os.getsid(0) and is_anothers(leader):
        return []  # The launcher has ended, and its id may be that of another test's.
    found = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(ProcessLookupError):
            if os.getsid(pid) == leader and alive(pid):
                found.append(pid)
    return found
