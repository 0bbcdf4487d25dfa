"""Rounds that each aim at one thing which a spot fleet meets. They are played only when named."""

import re
import shutil
import subprocess
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import samebits
from tests.cluster.real import agent_of
from tests.promises.bad import environment, illness
from tests.promises.recorder import SAMEBITS
from tests.promises.storm import MACHINES, Storm

# The first holds no rank, and the second leaves little beside its ranks.
SMALL_MEMORIES = (32 << 20, 400 << 20)


class Fleet(Storm):
    def _dismiss(self, clients):
        for client in clients:
            self._signal(client, SIGTERM, "launcher", [client.pid])
        self._ended(clients)

    def _progress_without(self, client):
        pids = set(client.processes())
        self._progress(lambda hosts: pids.isdisjoint(agent_of(host.name) for host in hosts))

    def _straggle(self):
        """With long steps, one host is slow until it is left out. Then any host is lost.

        The others must train on, and the calm that wants it back begins when its term has ended.
        """
        mark, (client, _) = len(self.events), self._victim("")
        self.note("fault", name="slow")
        (file := self.folder / "slow").write_text(str(client.pid))

        def terms():
            text = "\n".join(event.get("text", "") for event in self.events[mark:])
            return re.findall(r"slowed the job down, so .+? left out for ([\d.]+) s", text)

        term, *_ = self._until(terms, "the slow host to be left out")
        longest = max(record.seconds for record in samebits.committed_steps(self.url))
        assert float(term) <= max(4 * self.timeout, 20 * longest + 1), "its first term is too long"
        self._later(float(term), lambda: None)
        self._idle(self.random.uniform(0, 3))
        self._ended([self._strike(SIGKILL, "")])
        self._progress_without(client)
        file.unlink()

    def _silence_the_leader(self):
        """The leader stays silent until the others have saved new steps. Then it comes back."""
        ways = ["agent paused", "host paused", *["cut off", "switched off"] * bool(self.network)]
        for way in self.random.sample(ways, len(ways)):
            self._calm(least=MACHINES)
            self._idle(self.random.uniform(0, 2))
            part = "sb-agent" if way == "agent paused" else ""
            client, pids = self._victim(part, leader=True)
            self.note("fault", name="silent leader", how=way)
            if way != "cut off":
                self._signal(client, SIGSTOP, part, pids)
            if way in ("cut off", "switched off"):
                machine = self._machines[client]
                for other in set(range(self.machines)) - {machine}:
                    self.network.cut(machine, other)
                    self.network.cut(other, machine)
            self._progress_without(client)
            self.note("leader replaced")
            if self.network:
                self.network.heal()
            client.send(SIGCONT)

    def _squeeze(self):
        """Hosts with little memory join, and stay while the leader and then all others are lost."""
        for memory in SMALL_MEMORIES:
            (file := self.folder / f"memory-{memory}").write_text(str(memory))
            planted = environment(file, "little_memory", "tests.promises.conditions")
            mark = len(self.events)
            client = self._host("small", program=["env", *planted, *SAMEBITS])
            self.note("fault", name="little memory", part="host", client=client.number)
            self._wait_for_line("waits, since|Generation", mark, client)
            self._calm()
        self._ended([self._strike(SIGKILL, "", leader=True)])
        self._calm()
        self._kill_everything()
        self._idle(self.timeout)
        self._calm()
        self._dismiss(self.running("small"))

    def _wait_for_line(self, pattern, mark, client):
        what = f"client {client.number} to say {pattern!r}"
        self._until(lambda: self._said(pattern, mark, client.number), what)

    def _regroup(self):
        """Equal hosts, two in each zone, start together in two stages."""
        self._dismiss(self.running("host"))
        for _ in range(MACHINES):
            self._host(settings={"layout.stages": 2}, ranks=1, tp=1, min_hosts=MACHINES)
        self._calm(least=MACHINES)
        self.note("regrouped", generation=self._status().generations[-1].generation)
        self._dismiss(self.running("host"))

    def _restore_in_place(self):
        """A backup replaces a directory under its hosts, and again once they have ended.

        They have trained with another rate since the backup. One sleeps through the restore, and
        wakes when the run has used the same numbers of generations and steps for other bits.
        """
        since, backup = self.now(), self.folder / f"backup-{len(self.events)}"

        def is_backed_up():
            return self.call("backup", "backup", self.url, backup)

        def restore():
            """It leaves `cluster/`, so that the old hosts and the new have one secret."""
            (aside := Path(f"{self.url}-{len(self.events)}")).mkdir()
            shutil.copytree(backup, f"{aside}.new")
            for path in set(Path(self.url).iterdir()) - {Path(self.url, "cluster")}:
                path.rename(aside / path.name)
            subprocess.run(["cp", "-alfT", f"{aside}.new", self.url], check=True)
            self.note("fault", name="restore in place")

        self._until(is_backed_up, "a whole backup")
        self.call("amend", "amend", self.url, "--set=optimizer.lr=0.02", "--reason=given up")
        for _ in range(3):
            self._progress(lambda hosts: True)
        given_up = self._status()
        sleeper, *others = self.random.sample(hosts := self.running("host"), len(hosts))
        self._signal(sleeper, SIGSTOP, "")
        for client in hosts:
            self.note("fault", name="restored over", part="host", client=client.number)
        restore()
        self._ended(others)
        restore()
        self.note("restored in place", since=since, sleeper=sleeper.number)
        self._host(), self._host()
        self._progress_without(sleeper)
        self._until(lambda: self._status().step >= given_up.step - 1, "the run to catch up")
        sleeper.send(SIGCONT)

    def _lose_rows(self):
        """Kills hosts until lost rows have gone forward with Muon's held directions."""
        known = (illness(self.folder / "reached") or "").count("held directions")

        def lose_a_host():
            self._idle(self.random.uniform(0, 3))
            self._ended([self._strike(SIGKILL, "")])
            self._calm()
            return (illness(self.folder / "reached") or "").count("held directions") > known

        self._until(lose_a_host, "held directions to be used")
