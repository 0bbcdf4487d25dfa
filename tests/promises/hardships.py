"""A fleet's storm with two faults at once, and with faults of links, paths, clouds and commands."""

import json
import os
import resource
import socket
import threading
import time
from contextlib import suppress
from itertools import count, permutations
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from samebits.store import open_store
from samebits.store.log.endings import SAVED_TOTALS
from tests.promises import paths
from tests.promises.bad import environment
from tests.promises.outliving import Outliving, workers_of
from tests.promises.recorder import SAMEBITS
from tests.promises.steering import Steering
from tests.promises.storm import MACHINES

AFTER_A_LOSS = ("a rebuild", "a takeover", "a change's entry")
AFTER_A_NOTICE = ("a hand-over", "an inheritance")
IN_A_STEP = ("an increment", "a commit", "an apply")
MANY = 10  # hosts
GOOGLES_NOTICE, GUESTS, STEPS_A_GUEST = 30, 10, 150


class Hardships(Outliving, Steering):
    rounds = ("strike_twice", "strike_twice", "strike_twice", "lose_all_but_one", "lose_packets")
    rounds += ("cut_paths", "announce", "steer_in_a_change", "restore_live", "wake_the_old_leader")
    rounds += (
        "delay_packets",
        "limit_memory",
        "starve_paths",
        "lose_power",
        "notify_the_leader_too",
    )

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large)
        aims = [*AFTER_A_LOSS, *AFTER_A_NOTICE, *IN_A_STEP]
        self._aims, self._names = self.random.sample(aims, len(aims)), count()
        self._path_ways = self.random.sample(paths.CUTS, len(paths.CUTS))
        self._clouds, self._paths, self._reading = {}, [], threading.RLock()

    def _build(self, stack):
        super()._build(stack)
        if not self.network:
            self._paths = [paths.BucketPath(self._server.port, stack) for _ in range(MACHINES)]

    def _prefix(self, machine):
        path = [f"AWS_ENDPOINT_URL={each.endpoint}" for each in self._paths[machine:][:1]]
        return [*super()._prefix(machine), "env", *path]

    def _host(self, role="host", *more, **options):
        """Each has a mock cloud of its own. The same machine is asked for as `Storm` would take."""
        if role != "host":
            return super()._host(role, *more, **options)
        used = [self._machines[client] for client in self.running("host", "twin", "bad")]
        machine = min(range(MACHINES), key=used.count)
        own = self.network.listen(machine) if self.network else _on_loopback()
        cloud, name = paths.Cloud(own, self._stack), self._choice(["aws", "google", "azure"])
        client = super()._host(role, *more, notices=f"{name}={cloud.url}", **options)
        self._clouds[client] = cloud, name
        return client

    def _in_trap(self, moment, cause):
        """Arms a trap and calls `cause`. Returns the trap's file, and the host that is in it."""
        (self._traps / moment).touch()
        cause()
        (file,) = self._until(lambda: [*self._traps.glob(f"{moment}.*")], moment, pause=0.002)
        pid = int(file.suffix[1:])
        return file, next((c for c in self.running("host") if pid in c.processes()), None)

    def _strike_twice(self):
        """A host is held in the midst of a step, or of mending a fault. It or another is struck."""
        self._aims.append(moment := self._aims.pop(0))

        def strike(leader, other, *_):
            struck = [leader if moment == "a takeover" else other] * (moment not in IN_A_STEP)

            def cause():
                for client in struck:
                    if moment in AFTER_A_LOSS:
                        self._kill(client)
                    else:
                        self._signal(client, SIGTERM, "launcher", [client.pid])

            file, held = self._in_trap(moment, cause)
            victim = self._choice([held, held, self._choice(self.running("host"))])
            if victim:
                self.note("sprung", moment=moment)
                self._signal(victim, number := self._choice([SIGKILL, SIGKILL, SIGSTOP]), "")
                if number == SIGSTOP:
                    self._later(1.5 * self.timeout, lambda: victim.send(SIGCONT))
            file.unlink()
            return [*struck, victim]

        self._spare(strike)

    def _strike_between_pieces(self):
        """With `--large broad`, a leaver has handed over only a part of a state."""
        self._aims.insert(0, "a later piece")
        self._strike_twice()
        self._aims.pop()

    def _cut_a_notice_short(self):
        """Two leavers are killed a moment after an heir has their totals, and before its state."""

        def strike(*hosts):
            leavers = self.random.sample(hosts, 2)

            def notify():
                for client in leavers:
                    self._signal(client, SIGTERM, "launcher", [client.pid])

            file, _ = self._in_trap("an inheritance", notify)
            self.note("sprung", moment="an inheritance")
            self._idle(self.random.uniform(0, self.timeout / 2))
            self._kill(*leavers)
            file.unlink()
            return leavers

        self._spare(strike)

    def _join_past_a_sleeper(self):
        """An owner sleeps for less than a time-out, just as two joiners ask it for weights."""

        def strike(*hosts):
            mark, joiners = len(self.events), [self._host(), self._host()]
            self._until(lambda: self._said("joined", mark), "a join", pause=0.01)
            pids = workers_of(sleeper := self._choice(hosts))
            self._signal(sleeper, SIGSTOP, "sb-host", pids)
            self._later(0.6 * self.timeout, lambda: sleeper.send(SIGCONT, pids))
            return [sleeper, *joiners]

        self._spare(strike)

    def _lose_all_but_one(self):
        self._spare(lambda *hosts: self._kill(*self.random.sample(hosts, len(hosts) - 1)))

    def _lose_half_of_many(self):
        """Then the rest lose their leader while they rebuild, and as many hosts join at once."""
        self._calm(least=MANY)
        others = [c for c in self.running("host") if self._leader not in c.processes()]
        file, _ = self._in_trap("a rebuild", lambda: self._kill(*others[: MANY // 2]))
        self._strike(SIGKILL, "", leader=True)
        file.unlink()
        self._calm(least=MANY)
        self._dismiss(self.running("host")[MACHINES:])

    def _notify_the_leader_too(self):
        """With `dear_updates`, one of the heirs is slow too. That must not cost it its place."""

        def strike(leader, other, slow, _):
            (file := self.folder / "slow").write_text(str(slow.pid))
            self._notify(leader, other)
            self._goes_on("notices and a slow heir")
            file.unlink()
            return leader, other

        self._spare(strike)

    def _slow_an_owner(self):
        """With `dear_updates`, its shards move to the others. Meanwhile one of those is lost."""

        def strike(*hosts):
            slow, lost = self.random.sample(hosts, 2)
            self.note("fault", name="slow")
            (file := self.folder / "slow").write_text(str(slow.pid))
            self._goes_on("a slow owner")
            self._kill(lost)
            self._goes_on("a slow owner and a loss")
            file.unlink()
            return [lost]

        self._spare(strike)

    def _spoil_totals(self):
        """With `lean_shapes`, an heir finds saved totals that are damaged, old or another's."""
        store = open_store(self.url)

        def saved():
            names = (f"{SAVED_TOTALS}/{name}" for name in store.list(SAVED_TOTALS))
            return {name: data for name in names if (data := store.read(name))}

        def strike(*hosts):
            old, lost = self._until(saved, "saved totals"), self._choice(hosts)
            self._goes_on("nothing")
            self._signal(lost, SIGSTOP, "")
            for name, data in (new := saved()).items():
                flipped = bytearray(data)
                flipped[self.random.randrange(len(data))] ^= 1 << self.random.randrange(8)
                other = self._choice([*new.values()])
                store.replace(name, self._choice([flipped, data[:-1], old.get(name, b"?"), other]))
            self.note("fault", name="saved totals", files=len(new))
            return self._kill(lost)

        self._spare(strike)

    def _ask(self, name, *more):
        with self._reading:
            return super()._ask(name, *more)

    def _follow(self):
        with self._reading:
            super()._follow()

    def _lose_power(self):
        """All hosts and the store's disk go at once, just after a commit or in the midst of one."""
        if self.store != "ext4":
            return
        with self._reading:  # A disk that is being read can't be unmounted.
            file, _ = self._in_trap(self._choice([*IN_A_STEP, "a save"]), lambda: None)
            self._kill_everything()
            file.unlink()
            self.note("fault", name="power cut")
            self._server.lose_power()
        for trace in Path(self.url).glob("traces/*/rank-*"):  # They aren't synced, by design.
            if not trace.stat().st_size:
                trace.unlink()
        self._ask("verify")

    def _wake_the_old_leader(self):
        """It sleeps between a step's record and its increment, until the others are far ahead."""
        self._calm(least=MACHINES)
        file, leader = self._in_trap("a commit", lambda: None)
        self._signal(leader, SIGSTOP, "")
        file.unlink()
        self._goes_on("a leader asleep in a commit")
        leader.send(SIGCONT)

    def _lose_packets(self):
        """Every link loses some packets, and one host's far more, while any host is lost."""
        if not self.network:
            return
        self._calm(least=MACHINES)
        worst = self.random.randrange(MACHINES)
        self.note("fault", name="lossy links")
        for sender, receiver in permutations(range(MACHINES), 2):
            self.network.lose(sender, receiver, percent=20 if sender == worst else 2)
        self._goes_on("lossy links")
        self._ended([self._strike(SIGKILL, "")])
        self._host()
        self._goes_on("lossy links and a loss")
        self.network.heal()

    def _delay_packets(self):
        """One host is far from the others, while any host is lost and another joins."""
        if not self.network:
            return
        self._calm(least=MACHINES)
        self.note("fault", name="delayed link")
        with paths.delayed(self.network, self.random.randrange(MACHINES), 0.1, self.note):
            self._goes_on("a delayed link")
            self._ended([self._strike(SIGKILL, "")])
            self._host()
            self._goes_on("a delayed link and a loss")

    def _limit_memory(self):
        """One host's processes can't map any more memory, just as it must take others' shards."""

        def strike(*hosts):
            limited, lost = self.random.sample(hosts, 2)
            self.note("fault", name="memory limit", part="host", client=limited.number)
            for pid in workers_of(limited):
                pages = int(Path(f"/proc/{pid}/statm").read_text().split()[0])
                resource.prlimit(pid, resource.RLIMIT_AS, [pages * resource.getpagesize()] * 2)
            self._kill(lost)
            self._goes_on("a limit on memory")
            return limited, lost

        self._spare(strike)

    def _starve_paths(self):
        self._cut_paths("trickle")

    def _cut_paths(self, how=None):
        """One host's path to the bucket fails. The others must save new steps before it mends."""
        if self.network:
            return
        self._path_ways.append(self._path_ways.pop(0))
        how = how or self._path_ways[-1]
        for is_leader in False, True:

            def strike(leader, other, *rest, is_leader=is_leader):
                machine = self._machines[leader if is_leader else other]
                cut = [c for c in (leader, other, *rest) if self._machines[c] == machine]
                for client in cut:
                    self.note("fault", name="path", part="host", how=how, client=client.number)
                self._paths[machine].how = how
                self._goes_on(f"{'the leader' if is_leader else 'a host'}'s path: {how}")
                self._paths[machine].how = None
                return cut

            self._spare(strike)

    def _announce(self):
        """A cloud announces the end of one to three hosts, and switches them off on time."""

        def strike(*hosts):
            doomed, ends = self.random.sample(hosts, self.random.randint(1, 3)), {}
            for client in doomed:
                cloud, name = self._clouds[client]
                seconds = GOOGLES_NOTICE if name == "google" else self._choice([2, 10, 25])
                self.note("fault", name="notice", part="host", how=name, client=client.number)
                cloud.ends_at, ends[client] = time.time() + seconds, self.now() + seconds
            for client in sorted(doomed, key=ends.get):
                if not client.ended.wait(max(ends[client] - self.now(), 0)):
                    self._kill(client)
            return doomed

        self._spare(strike)

    def _steer_in_a_change(self):
        """An amendment or a rewind lands while a host is held in a rebuild or a takeover."""
        self._calm(least=MACHINES)
        self._catch_up()
        moment = self._choice(["a rebuild", "a takeover"])
        file, _ = self._in_trap(moment, lambda: self._strike(SIGKILL, "", leader=True))
        (timer := threading.Timer(self.timeout / 2, file.unlink)).start()
        self.note("sprung", moment=moment)
        if self.random.random() < 0.5:
            self._ask_for(self._change())
        else:
            self._rewind()
        timer.join()
        self._calm()
        self._ask_for_the_config()

    def _ask_for_the_config(self):
        """While a host is lost. It must have every change that has begun."""
        begun = [keys for after, keys in self._in_force() if after is not None]
        self._strike(SIGKILL, "")
        if lines := self.call("config", "config", self.url, "--json"):
            self.note("config", shown=json.loads(lines[0]), due=[{}, *begun][-1])

    def _restore_live(self):
        """`restore` under a training fleet, while a host is lost and another sleeps through it.

        The first try is killed next to its first entry.
        """
        backup = self.folder / f"backup-{next(self._names)}"
        self._calm(least=MACHINES)
        self._until(lambda: self.call("backup", "backup", self.url, backup), "a whole backup")
        step = json.loads(self.call("backup's status", "status", "--json", backup)[0])["saved"]
        self._progress(lambda hosts: True)
        self._strike(SIGSTOP, "", 2 * self.timeout)
        timer = threading.Timer(self.random.uniform(0, 3), self._strike, [SIGKILL, ""])
        timer.start()
        self.note("fault", name="rewind", step=step, how="restore")
        (file := self.folder / "cut").write_text(self._choice(["before", "after"]))
        dying = ["env", *environment(file, "die_at_the_entry")]
        self.call("cut rewind", "restore", backup, self.url, prefix=dying)
        self.call("restore", "restore", backup, self.url)
        timer.join()

    def _run_on(self):
        """No fault but a change of one host now and then. Notes what the others' processes hold."""
        self._calm()
        stayers = self.running("host")
        for number in range(GUESTS):  # One machine that kept dying would be put in quarantine.
            guest = self._host(program=["env", f"NODE_NAME=guest{number}", *SAMEBITS])
            due = self._status().step + STEPS_A_GUEST
            self._calm()
            for step in range(due - STEPS_A_GUEST, due + 1, 10):
                self._until(lambda step=step: self._status().step >= step, "steps", pause=3)
            self._choice([self._kill, self._notify])(guest)
            self._calm()
            held = [each for client in stayers for each in holdings(client)]
            self.note("holdings", step=self._status().step, processes=held)


def holdings(client):
    for pid, name in client.processes().items():
        with suppress(OSError, KeyError):
            lines = Path(f"/proc/{pid}/status").read_text().splitlines()
            status = dict(line.split(":", 1) for line in lines)
            facts = {"kB": int(status["RssAnon"].split()[0]), "threads": int(status["Threads"])}
            yield {"pid": pid, "name": name, "files": len(os.listdir(f"/proc/{pid}/fd"))} | facts


def _on_loopback():
    return socket.create_server(("127.0.0.1", 0))
