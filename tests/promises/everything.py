"""A fleet's storm with all at once: a wrong machine, amendments, bad links and local disks."""

import subprocess
import threading
from signal import SIGKILL

from tests.promises import local_files, paths
from tests.promises.hardships import Hardships
from tests.promises.miscomputing import Miscomputing
from tests.promises.scratch import LocalDisk
from tests.promises.storm import MACHINES
from tests.promises.voids import OWED

LOST_PERCENT, DELAY_SECONDS = 2, 0.04  # throughout a storm with `bad_links`
FLIPS = 0.005  # of one host's packets


class Everything(Hardships, Miscomputing):
    """A bucket's hosts share their links and their disk, so those stay sound."""

    rounds = ("wrong", "wrong", "cut_a_hosts_power", "lose_writes", "strike_twice", "rough")
    rounds += ("snipe_an_evaluation", "steer_in_a_change", "amend_roughly", "lose_packets")
    rounds += ("flip_packets",)
    relapses = 1

    def _build(self, stack):
        super()._build(stack)
        self._disks, self._amending, self._far = [], [], None
        if not self.network:
            return
        insides = map(self.network.inside, range(self.machines))
        self._disks = [LocalDisk(self.folder, each, n) for n, each in enumerate(insides)]
        if "bad_links" in self.conditions:
            self._spoil_links(stack)

    def _spoil_links(self, stack):
        """In a chain of its own, which outlasts the healing of a cut."""
        chain = "nft add chain ip cut lossy '{ type filter hook input priority 0; }'"
        lost = f"iifname eth0 numgen random mod 100 lt {LOST_PERCENT} drop"
        script = f"{chain} && nft add rule ip cut lossy {lost}"
        for machine in range(self.machines):
            subprocess.run([*self.network.inside(machine), "sh", "-c", script], check=True)
        self._far = self.random.randrange(self.machines)
        stack.enter_context(paths.delayed(self.network, self._far, DELAY_SECONDS, self.note))
        self.note("fault", name="bad links", far=self._far)

    def _prefix(self, machine):
        disk = [f"TMPDIR={each.place}" for each in self._disks[machine:][:1]]
        return [*super()._prefix(machine), "env", *disk]

    def _fall_ill(self, phases):
        """The run is amended among the wrong steps, so a void may reach back past that.

        The amendment begins after every step that was shown, or those would rightly change.
        """
        super()._fall_ill(phases)
        self._await_amendments()
        planned = (after or 0 for after, _ in self._in_force())  # A later one would be refused.
        ahead = max([self._highest() + self._choice(range(3, 8)), *planned]) + 1
        thread = threading.Thread(target=self._ask_for, args=(self._change(), "--step", ahead))
        self._amending.append(thread)
        thread.start()

    def _await_amendments(self):
        while self._amending:
            self._amending.pop().join()

    def _settle(self):
        """A probation ends with a recheck in lockstep, which no later round would expect."""
        self._await_amendments()
        super()._settle()
        self._catch_up()
        due = self._highest() + OWED
        while not self._ask("verify") and self._highest() <= due:
            self._calm()
        self._until(lambda: self._ask("verify"), "every step to be proven")

    def _catch_up(self):
        """A void may reach back any number of steps, so each has the time that a wait is given."""
        due = max([self._highest(), *(after or 0 for after, _ in self._in_force())])
        while self._until(self._status, "a status").step <= due:
            self._progress(lambda hosts: True)

    def _flip_packets(self):
        """One host's cable changes bits, while any host is lost and another joins."""
        if not self.network:
            return
        self._calm(least=MACHINES)
        machine = self._choice([each for each in range(MACHINES) if each != self._far])
        self.note("fault", name="flipped packets")
        with paths.delayed(self.network, machine, 0, self.note, FLIPS):
            self._goes_on("flipped packets")
            self._ended([self._strike(SIGKILL, "")])
            self._host()
            self._goes_on("flipped packets and a loss")

    def _cut_a_hosts_power(self):
        """A disk loses all that it hadn't written, and its machine comes back with that disk.

        Its hosts die with it, or else outlive it while another host's loss makes them need it.
        """
        for outlives in self.random.sample([False, True], 2) if self._disks else ():

            def strike(*hosts, outlives=outlives):
                client = self._choice(hosts[:2])
                machine = self._machines[client]
                own = [each for each in hosts if self._machines[each] == machine]
                disk = self._disks[machine]
                self._until(lambda: disk.taken, "a host to use its disk", pause=0.01)
                held = disk.taken
                self.note("fault", name="power cut", how=f"under a spool, {outlives=}")
                disk.fail("failing")
                lost = [self._choice([each for each in hosts if each not in own])] * outlives
                if outlives:
                    self._kill(*lost)
                    self._goes_on("a dead disk and a loss")
                self._kill(*own)
                disk.mount_again()
                self.note("scratch", held=held, files=disk.files, taken=disk.taken)
                return [*own, *lost]

            self._spare(strike)

    def _starve_a_host(self):
        """With `small_disks`, something else fills a disk, and its host has no memory to spare."""

        def strike(*hosts):
            client, lost = self.random.sample(hosts, 2)
            (file := self.folder / "starved").write_text(str(client.pid))
            self.note("fault", name="scratch", how="full, with no memory")
            (disk := self._disks[self._machines[client]]).fail("full")
            self._kill(lost)
            self._goes_on("a starved host and a loss")
            disk.empty()
            file.unlink()
            return client, lost

        if self._disks:
            self._spare(strike)

    def _lose_writes(self):
        """A live host's disk forgets writes, so its files have what earlier steps' files had.

        Then another host is lost, so that what they held is needed.
        """

        def strike(*hosts):
            client, lost = self.random.sample(hosts, 2)
            place = self._disks[self._machines[client]].place
            old = self._until(lambda: local_files.read(client.processes(), place), "a local file")
            self._goes_on("nothing")

            def age():
                return local_files.age(client.processes(), place, old, self.random)

            files = self._until(age, "a local file to damage", pause=0.01)
            self.note("fault", name="local files", how="old", files=files)
            self._signal(lost, SIGKILL, "")
            self._ended([lost])
            self._goes_on("lost writes and a loss")
            return client, lost

        if self._disks:
            self._calm(least=MACHINES)
            self._spare(strike)
