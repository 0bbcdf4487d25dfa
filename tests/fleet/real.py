"""A run that takes the fleet's step, on real processes and sockets."""

import json

from samebits.store.log.entries import Generation, Members, Steps
from tests.cluster.real import Run, agent_of, kill, session
from tests.processes import descendants

DELAYED = (
    "train.gradients=integer",
    "train.delay=1",
    "optimizer.kind=muon",
    "train.batch=6",
    "checkpoint.sums=true",
)
UNDELAYED = ("train.delay=0", "optimizer.kind=adamw")  # after those


class FleetRun(Run):
    def __init__(self, folder):
        super().__init__(folder)
        self.overrides = DELAYED

    def adopt(self, command):
        ours = {"tests.cluster.hooked": "tests.fleet.hooked"}
        return super().adopt([ours.get(word, word) for word in command])

    def shape(self, **fields):
        self.trap("shape").write_text(json.dumps(fields))

    def hosts(self, count, *arguments, ranks=1, **settings):
        return [self.join(ranks, *arguments, **settings) for _ in range(count)]

    def train_until(self, step, hosts=2, ranks=1):
        for host in self.hosts(hosts, f"--min-hosts={hosts}", f"--until={step}", ranks=ranks):
            assert "Traceback" not in host.ends_with(0)
        assert self.state.saved == step

    def begin(self, count, ranks=1, **settings):
        """So many hosts, once all have had a part in a step. The leader is the first.

        They begin together. A host that began alone would own all shards for some steps.
        """
        self.trap("begin with").write_text(str(count))
        hosts = self.hosts(count, ranks=ranks, **settings)
        self.works_on(hosts)
        leader = self.state.current.leader
        return sorted(hosts, key=lambda host: self.name_of(host) != leader)

    def name_of(self, host):
        ours = descendants(host.pid)
        names = (each.name for each in self.state.current.hosts if each.address)
        return next((name for name in names if agent_of(name) in ours), None)

    def works_on(self, hosts):
        """Waits until the log names just these hosts, and each computes rows of a further step."""

        def has_just_these():
            current = self.state.current
            named = {each.name for each in current.hosts} if current else set()
            return named == set(map(self.name_of, hosts))

        def each_has_rows():
            rows = [x.rows for x in self.records if x.step > first and len(x.rows) == len(hosts)]
            return rows and all(map(any, zip(*rows, strict=True)))

        self.wait(lambda: self.state.current and has_just_these(), f"{len(hosts)} hosts")
        first = self.state.step
        self.wait(each_has_rows, "rows from every host")

    def takes_steps(self, count=3):
        step = self.state.step + count
        self.wait(lambda: self.state.step >= step, f"step {step}")

    @property
    def records(self):
        return [record for entry in self.entries(Steps) for record in entry.records]

    @property
    def fleets(self):
        """For each generation, the one in which its processes began. It is 0 for lockstep."""
        return [generation.fleet or 0 for generation in self.entries(Generation)]

    @property
    def changes(self):
        return [entry.cause for entry in self.entries(Members)]


def processes_of(*hosts):
    """Their host processes and compute ranks."""
    names = {pid: name for host in hosts for pid, name in descendants(host.pid).items()}
    return {pid: name for pid, name in names.items() if name.startswith(("sb-host", "sb-rank"))}


def process_of(host, name):
    return next(pid for pid, each in processes_of(host).items() if each == name)


def signal_all(number, *hosts):
    kill(*(pid for host in hosts for pid in session(host.pid)), number=number)
