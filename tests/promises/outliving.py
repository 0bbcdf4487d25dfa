"""Makes any kind of storm take the fleet's step, and adds the rounds that a fleet must outlive."""

import json
from signal import SIGCONT, SIGKILL, SIGSTOP

from tests.promises.bad import environment, illness
from tests.promises.fleet import Fleet
from tests.promises.storm import MACHINES

KEEP_EVERY = 20
CHANGES = ("lose_one", "lose_the_leader", "lose_half", "give_notice", "notify_half", "grow")
CHANGES += ("pause_one", "cut_a_link", "cut_racks", "lose_two_in_turn", "kill_a_process")
UNEQUAL = {"ranks": [1, 2, 2, 3, 4], "threads": [1, 2], "tp": [None]}  # Each picks its own degree.


class Outliving(Fleet):
    """In each round of `CHANGES` it notes which hosts were spared. Their processes must go on."""

    takes_fleet_step = True
    parts = ("sb-host", *Fleet.parts)

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large or "late")
        self.rounds = (*self.rounds, *CHANGES[seed % 2 :: 2])
        self.settings |= {"checkpoint.sums": True, "checkpoint.keep_every": KEEP_EVERY}
        self.events[0]["keep_every"] = KEEP_EVERY
        for name in "trace.first", "trace.last":
            self.settings.pop(name, None)
        wide = {"ranks": [2], "tp": [2]}
        self._own_shapes = self.random.choice([wide, *2 * [{"ranks": [1, 1, 2], "tp": [None, 1]}]])
        self._is_new_run = self.random.random() < 0.7

    def _prefix(self, machine):
        planted = environment(self.config, "fleet_step", "tests.promises.conditions")
        is_released = getattr(self, "release", None)
        return super()._prefix(machine) + ["env", *planted] * (not is_released)

    def _host(self, role="host", *more, **options):
        self._shapes = UNEQUAL if "unequal_hosts" in self.conditions else self._own_shapes
        return super()._host(role, *more, **options)

    def _begin(self):
        """Or else the fleet goes on from a checkpoint of hosts in lockstep."""
        if not self._is_new_run:
            return super()._begin()
        self._host(min_hosts=2), self._host(min_hosts=2)
        self._calm(least=2)
        self._stop_everything()
        return self._calm()

    def _audit(self):
        clients = {client.pid: client.number for client in self.clients}
        for line in sorted(set((illness(self.folder / "opened") or "").splitlines())):
            facts = json.loads(line)
            self.note("opened", client=clients[facts.pop("session")], **facts)
        for line in (illness(self.folder / "disks") or "").splitlines():
            self.note("overfull disk", **json.loads(line))
        super()._audit()

    def _spare(self, strike):
        """`strike` gets four hosts, the leader first, and returns those whose processes may end."""
        self._calm(least=MACHINES)
        self._dismiss(self.running("host")[MACHINES:])
        self._calm(least=MACHINES)
        self._idle(self.random.uniform(0, 2))
        hosts = self.random.sample(self.running("host"), len(self.running("host")))
        hosts.sort(key=lambda client: self._leader not in client.processes())
        before = {client: workers_of(client) for client in hosts}
        began, struck = self.now(), strike(*hosts)
        self._calm()
        for client in hosts:
            facts = {"client": client.number, "began": began, "struck": client in struck}
            self.note("processes", before=before[client], after=workers_of(client), **facts)

    def _kill(self, *clients):
        for client in clients:
            self._signal(client, SIGKILL, "")
        self._ended(clients)
        return clients

    def _notify(self, *clients):
        self._dismiss(clients)
        return clients

    def _lose_one(self):
        self._spare(lambda leader, other, *_: self._kill(other))

    def _lose_the_leader(self):
        self._spare(lambda leader, *_: self._kill(leader))

    def _lose_half(self):
        self._spare(lambda *hosts: self._kill(*self.random.sample(hosts, 2)))

    def _give_notice(self):
        self._spare(lambda *hosts: self._notify(self.random.choice(hosts[:2])))

    def _notify_half(self):
        self._spare(lambda *hosts: self._notify(*self.random.sample(hosts, 2)))

    def _grow(self):
        self._spare(lambda *_: [self._host(), self._host()])

    def _lose_two_in_turn(self):
        """The second goes while shards are being rebuilt."""

        def strike(*hosts):
            first, second = self.random.sample(hosts, 2)
            self._kill(first)
            self._idle(self.random.uniform(0, 1))
            return first, *self._kill(second)

        self._spare(strike)

    def _kill_a_process(self):
        def strike(*hosts):
            client = self.random.choice(hosts[:2])
            part = self.random.choice(["sb-host", "sb-rank", "sb-forks"])
            pids = [pid for pid, name in client.processes().items() if name.startswith(part)]
            self._signal(client, SIGKILL, part, pids[:1])
            return [client]

        self._spare(strike)

    def _pause_one(self):
        """The others must save new steps before it wakes."""

        def strike(*hosts):
            client = self.random.choice(hosts[:2])
            part = self.random.choice(["", "", "sb-host", "sb-forks", "sb-agent"])
            pids = [pid for pid, name in client.processes().items() if name.startswith(part)]
            self._signal(client, SIGSTOP, part, pids)
            self._goes_on(f"paused {part or 'host'}")
            client.send(SIGCONT)
            return [client]

        self._spare(strike)

    def _cut_a_link(self):
        """The others must save new steps before it heals. Either end may be left out."""

        def strike(*hosts):
            ends = self.random.sample(hosts, 2)
            one, other = (self._machines[client] for client in ends)
            self._sever([(one, other), (other, one)][: self.random.randint(1, 2)], "cut link")
            return [client for client in hosts if self._machines[client] in (one, other)]

        if self.network:
            self._spare(strike)

    def _cut_racks(self):
        """One rack must save new steps before they meet again."""

        def strike(*hosts):
            machines = range(MACHINES)
            self._sever([(a, b) for a in machines for b in machines if a // 2 != b // 2], "racks")
            return hosts

        if self.network:
            self._spare(strike)

    def _prune(self):
        """A user deletes the oldest checkpoint and reads the newest, while a host is lost."""

        def strike(*hosts):
            first, *_ = self._until(self._status, "a status").checkpoints
            self.note("fault", name="prune", step=first)
            self.call("prune", "prune", self.url, first)
            self._kill(client := self.random.choice(hosts))
            self.call("live export", "export", self.url, self.folder / f"export-{self.now()}")
            return [client]

        self._until(lambda: self._status().step > 2 * KEEP_EVERY, "a checkpoint to prune")
        self._spare(strike)

    def _sever(self, lost, what):
        self.note("fault", name="cut", lost=lost)
        for pair in lost:
            self.network.cut(*pair)
        self._goes_on(what)
        self.network.heal()

    def _goes_on(self, despite):
        """Two steps were open, and a third may have been on its way to the log."""
        began, due = self.now(), self._until(self._status, "a status").step + 4
        self._until(lambda: self._until(self._status, "a status").saved >= due, f"steps: {despite}")
        self.note("went on", despite=despite, seconds=self.now() - began)


def workers_of(client):
    return sorted(pid for pid, x in client.processes().items() if x.startswith(("sb-h", "sb-r")))


def on_the_fleets_step(kind):
    if issubclass(kind, Outliving):
        return kind
    bases = (Outliving,) if issubclass(Outliving, kind) else (Outliving, kind)
    return type(kind.__name__, bases, {})
