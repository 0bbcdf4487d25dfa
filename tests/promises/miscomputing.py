"""A storm in which one machine computes wrongly, while any host may be killed, paused or cut off.

The storm plays the scheduler, which starts hosts again, and the user, who follows the guide.
"""

import json
import math
import os
from itertools import count
from signal import SIGKILL, SIGSTOP, SIGTERM

from tests.cluster.real import agent_of
from tests.promises.bad import environment
from tests.promises.fleet import Fleet
from tests.promises.recorder import SAMEBITS
from tests.promises.storm import MACHINES

HOSTNAME = f"host{MACHINES}"
# A host may be left with no rows. A core whose products are wrong then shows that only in a redo.
PHASES = ["forward redo", "backward redo", "update", "reduction update"]
MOMENTS = ["calm", "erred", "unheard", "shown", "shown", "vanishes", "pair"]


class Miscomputing(Fleet):
    rounds = ("wrong", "wrong", "wrong", "wrong", "rough")
    relapses = 3
    machines, victims = MACHINES + 1, ("host", "bad")

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large)
        # The fewer the checks, the more steps and saves lie between an error and its void.
        self.settings["cluster.spot_checks"] = self.random.choice([0.001, 0.002, 0.004, 0.01])
        self.wrong_moments = self.random.sample(MOMENTS, len(MOMENTS))
        self.wrong_moments.insert(seed % 3, "self-test")
        self._core, self._names = folder / "core", count()
        self._errors = self._core.with_suffix(".errors")
        self._program = ["env", *environment(self._core, "miscompute"), *SAMEBITS]
        if self.takes_fleet_step:  # Its rechecks are in lockstep, and so need the first fault too.
            self._program[1:1] = environment(self._core, "miscompute_in_a_fleet")
        if store == "bucket":
            script = f'hostname {HOSTNAME}; exec "$@"'
            self._program[:0] = ["unshare", "--uts", "sh", "-ec", script, "sh"]

    def _open(self):
        """At TP 4 the bad host could be left idle, and so never err."""
        self._shapes = shapes = {"ranks": [1, 2]} | self._shapes | {"tp": [1, 2]}
        super()._open()
        self._shapes = shapes

    def _delete_voided(self):
        """The job must do that itself."""

    def _bad_host(self):
        """With two ranks it is in a TP group of either size."""
        return self._host("bad", program=self._program, machine=MACHINES, ranks=2)

    def _has_bad_host(self, hosts):
        own = {pid for client in self.running("bad") for pid in client.processes()}
        return any(agent_of(host.name) in own for host in hosts)

    def _void_is_known(self):
        """Any host has said so, or the log does, which is asked only now and then."""
        return self._said("voided", self._mark) or (
            next(self._names) % 200 == 0 and self._keep_up()
        )

    def _first_error(self):
        return min(map(int, self._errors.read_text().split()), default=None)

    def _forget_errors(self):
        self._sound_steps = self._until(self._status, "a status").step
        self._errors.write_text("")

    def _first_wrong_step(self):
        """An error in a redo or a recheck of a sound step leaves that step as it is in the log."""
        steps = map(int, self._errors.read_text().split())
        return min((step for step in steps if step > self._sound_steps), default=math.inf)

    def _wrong(self):
        """From a sound job, through the machine's fault and its repair, to a sound job again."""
        self.wrong_moments.append(moment := self.wrong_moments.pop(0))
        if self.random.random() < 0.4:  # It comes first, and so leads.
            self._dismiss(self.running("host"))
        mark, bad = len(self.events), self._bad_host()
        self._until(lambda: self._said("Generation|Waiting", mark, bad.number), "it to start")
        self._calm()
        if moment == "pair":
            self._dismiss(self.running("host")[1:])
        self._progress(self._has_bad_host)

        self._forget_errors()
        self._mark, phases = len(self.events), self.random.choice(PHASES)
        facts = {"how": moment, "phases": phases, "hostname": HOSTNAME}
        self.note("fault", name="wrong", **facts)
        if moment == "unheard":  # The ranks run ahead, and find what no leader has yet heard of.
            leader = self._strike(SIGSTOP, "sb-agent", self.timeout / 2, leader=True)
        self._fall_ill(phases)
        if moment == "unheard":
            self._idle(self.random.uniform(0, self.timeout / 4))
            self._signal(leader, SIGKILL, "")
        else:
            self._until(self._first_error, "the first error", pause=0.002)
        if moment in ("erred", "shown"):
            self._assail(moment)
        if moment == "vanishes":
            self._idle(self.random.uniform(0, 1))
            self._signal(bad, SIGKILL, "")
            self._ended([bad])
            self._until(lambda: self._keep_up(bad=False), "the others to go on")
            self._look()
        if moment == "self-test":  # It gets worse, and its next ranks say so themselves.
            self._idle(self.random.uniform(0, 1))
            self._fall_ill(f"{phases} self-test")
            self._strike(SIGKILL, "sb-rank")
        if moment == "pair":
            self._see_a_pair_end(may_decide=self.takes_fleet_step and "reduction" in phases)
        self._see_it_barred()
        self._fall_ill(phases)
        for _ in range(self.relapses):  # The user lets it back too soon.
            self._forget_errors()
            self.call("readmit", "readmit", self.url, HOSTNAME)
            self._mark = len(self.events)
            self._until(lambda: self._keep_up() or self._first_error(), "it to err again", 0.05)
            self._assail(self.random.choice(["erred", "shown"]))
            self._see_it_barred()
        self._settle()

    def _see_a_pair_end(self, may_decide):
        """Two machines can't outvote each other. But an owner that adds wrongly bars itself."""

        def is_over():
            if not self.running("host", "bad"):
                return True
            status = may_decide and self._status()
            return status and any(host.confirmed for host in status.spot_checks.suspects)

        self._until(is_over, "two machines to end undecided")
        self._look()

    def _fall_ill(self, phases):
        self._core.with_suffix(".new").write_text(phases)
        os.replace(self._core.with_suffix(".new"), self._core)

    def _see_it_barred(self):
        self._mend()
        self._until(self._keep_up, "the host that computes wrongly to be barred")
        void = self._until(self._status, "a status").spot_checks.faults[-1]
        if void.kept >= self._first_wrong_step():
            self._look()
            self._undo_errors()  # The check says whether the void should have reached so far.

    def _assail(self, moment):
        """Strikes among the wrong steps, or as soon as any host has been told of their void."""
        if moment == "shown":
            self._until(self._void_is_known, "a void", pause=0.002)
        else:
            self._idle(self.random.uniform(0, 1))
        for _ in range(self.random.randint(1, 3)):
            seconds = self.random.uniform(0.2, 1.8) * self.timeout
            kinds, weights = ["kill", "pause", "cut", "all", "stop"], [6, 4, 3, 1, 1]
            match self.random.choices(kinds, weights)[0]:
                case "kill":
                    self._strike(SIGKILL, self.random.choice(self.parts))
                case "pause":
                    self._strike(SIGSTOP, self.random.choice(self.parts), seconds)
                case "cut" if self.network:
                    self._cut(seconds)
                case "all":
                    self._kill_everything()
                case "stop":
                    self._strike(SIGTERM, "launcher")
            self._idle(self.random.expovariate(3.0))

    def _keep_up(self, bad=True):
        """Starts what is missing. Says whether the machine is barred, or else the rest train."""
        if not (status := self._status()):
            return False
        if any(host.confirmed for host in status.spot_checks.suspects):
            return True
        if status.condition == "failed" and "samebits replay" in status.cause:
            if not self._has_ended_in(status.generations[-1].generation):
                return False
            self._undo_errors()
        if bad and not self.running("bad"):
            self._bad_host()
        for _ in range(3 - len(self.running("host"))):
            self._host()
        last = status.current
        sound = all(host.hostname != HOSTNAME for host in last.hosts)
        return not bad and sound and (status.saved or 0) > last.step + last.redone

    def _has_ended_in(self, generation):
        """Waits for the hosts to end. Those that were cut off from it may begin another instead."""

        def went_on():
            return (status := self._status()) and status.generations[-1].generation > generation

        self._until(lambda: not self.running("host", "bad") or went_on(), "the hosts to end")
        return not went_on()

    def _undo_errors(self):
        """A user who has had a replay's verdict rewinds the run."""
        first, status = self._first_wrong_step(), self._until(self._status, "a status")
        self.note("fault", name="rewind", step=(step := min(first - 1, status.step)))
        self.call("rewind", "rewind", self.url, "--to", step)

    def _look(self):
        """What a user asks after a wrong result."""
        out = self.folder / f"look-{next(self._names)}"
        self.call("status page", "status", self.url)
        self.call("bad vouch", "vouch", self.url, "--reason=No earlier release had this run.")
        if self.call("report", "report", self.url, "-o", out.with_suffix(".html")) is not None:
            facts = json.loads(out.with_suffix(".json").read_text())
            self.note("report", head=facts["verification"]["head"], **facts["spot_checks"])
        if self._status().saved:
            self.call("live export", "export", self.url, out.with_suffix(".export"))
            if self.call("live fork", "fork", self.url, self.config, "--run", out):
                self.call("fork's log", "log", "--entries", out)

    def _settle(self):
        self._look()
        self._calm()
        for client in self.running("bad"):
            self._signal(client, SIGKILL, "")
            self._ended([client])
        mark, bad = len(self.events), self._bad_host()
        self._until(lambda: self._said("takes no part", mark, bad.number), "it to stay out")
        self._core.unlink()
        self.note("repaired")
        self.call("readmit", "readmit", self.url, HOSTNAME)
        self._progress(self._has_bad_host)
        self._dismiss([bad, *self.running("host")[3:]])
