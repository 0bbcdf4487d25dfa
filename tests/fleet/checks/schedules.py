"""Real `HostChecks`, leader's `Checks` and log, around toy work whose every piece is on record.

After each commit, what the log says is compared with the pieces that have really passed.
"""

import itertools
from collections import defaultdict
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from msgspec import msgpack

from samebits.fleet import messages as m
from samebits.fleet.checks import host as host_checks
from samebits.fleet.checks.givers import Given
from samebits.fleet.checks.judging import Judged
from samebits.fleet.shape import Shape
from samebits.fleet.table.checks import Checks
from samebits.results.record import StepRecord
from samebits.results.spot_checks import HOST_PROCESS, Kind, Result
from samebits.store.log.entries import Generation, Members, RunState, Steps
from samebits.store.log.parts import Host
from samebits.store.log.rules import fold
from samebits.training.spot_checks.pieces import Piece, Recipe

OF_LEAVES = [Kind(phase, x) for phase in ("forward", "backward") for x in ("matmul", "rms", "rope")]
ADDING, MUON, ADAMW = Kind("reduction", "add"), Kind("update", "matmul"), Kind("update", "adamw")
SHARES = [(), (ADDING, MUON), (ADDING, ADAMW), (ADDING, MUON, ADAMW)]
RANKS, PIECE_SECONDS = 2, 0.01


class ToyHost:
    """It stands in for its own `OwnerGiver` and `Judging` too."""

    def __init__(self, world, name, machine):
        self.world, self.name, self.machine = world, name, machine
        self.me, self.differs = m.Member(name, "", b"", machine), False
        self.share, self.computes, self.is_judged = SHARES[-1], True, True
        self.kinds, self.step, self.leaves, self.unjudged = [], None, {}, []
        self._wanted, self._pieces = None, {}
        earlier = world.state.checks.turns_in_use(world.state.position)
        with patch.multiple(host_checks, OwnerGiver=lambda _: self, Judging=lambda *_: self):
            where = None, None, Shape(replicas=RANKS), name, None
            self.checks = host_checks.HostChecks(*where, world.budget, earlier, bool, bool, bool)

    enter = on_request = close = None

    def follow(self, roster):
        pass

    def in_background(self, work, then):
        then(work())

    def submit(self, case, on_passed):
        self.unjudged.append((case.request, on_passed))

    def begin(self, wanted):
        self._wanted, self._pieces = wanted, {}

    def end(self):
        if not self._wanted:
            return None
        absent = [x for x in self._wanted.kinds[HOST_PROCESS] if x not in self._pieces]
        pieces = [*self._pieces.values(), *(self._piece(HOST_PROCESS, x) for x in absent)]
        return Given(HOST_PROCESS, self._wanted.turn, self.kinds, pieces, 0.0)

    def hear_of(self, step):
        self.step = step
        table = m.Table(m.Serial(1, step), 0, m.Roster((), ()), m.Commit(step, ()))
        self.checks.follow(table)

    def own(self):
        for kind in self.share:
            self._work(HOST_PROCESS, kind, self.step + 1)
            self.kinds += [kind] * (kind not in self.kinds)
            if kind in self._wanted.kinds[HOST_PROCESS] and kind not in self._pieces:
                self._pieces[kind] = self._piece(HOST_PROCESS, kind)

    def begin_leaf(self, rank, step, kinds):
        """Its calls are all made at once, but the host process learns of them only at its end."""
        wanted = self.checks.request()
        for kind in kinds:
            self._work(rank, kind, step)
        pieces = [self._piece(rank, kind) for kind in wanted.kinds[rank] if kind in kinds]
        self.leaves[rank] = Given(rank, wanted.turn, kinds, pieces, 0.0, (), (), kinds == OF_LEAVES)

    def end_leaf(self, rank):
        self.checks.on_observed([self.leaves.pop(rank)])

    def judge(self, index):
        request, on_passed = self.unjudged.pop(index)
        key = self.machine, request.result.rank, request.kind
        self.world.passes[key].append(int(request.result.hash))
        on_passed(Judged(request.result, False, PIECE_SECONDS))

    def _work(self, rank, kind, step):
        if step > self.world.state.position:
            self.world.work[step][self.machine, rank, kind] = next(self.world.moments), self

    def _piece(self, rank, kind):
        """Its hash says when it was taken."""
        result = Result(0, rank, 0, str(next(self.world.moments)))
        return Piece(Recipe(kind, [], (), (), 0), result, np.empty(0, np.uint8))


class World:
    """A step takes a second. `lag` is the chance that any one thing is put off."""

    def __init__(self, seed=0, hosts=3, budget=0.1, lag=0.0):
        self.random, self.budget, self.lag = Random(seed), budget, lag
        self.moments, self._names = itertools.count(), (f"h{x}" for x in itertools.count(1))
        self.work, self.passes = defaultdict(dict), defaultdict(list)
        self.may_lapse = False
        self.hosts, self.named, self.last_on = {}, {}, {}
        entry = Generation(1, "h1", (), None, fleet=1)
        self.state = RunState(entries=2, generation=1, current=entry, live=True)
        self.elect()
        for _ in range(hosts):
            self.join()

    @property
    def step(self):
        return self.state.position

    def elect(self):
        self.leader = Checks("", are_on=True)

    def join(self, machine=None, name=None):
        """A host keeps its `name` if only its processes begin again."""
        name = name or next(self._names)
        machine = machine or f"machine-{name}"
        self.named[name] = machine, None
        self._log_members()
        self.hosts[name] = self.last_on[machine] = ToyHost(self, name, machine)
        return self.hosts[name]

    def kill(self, name):
        self.named[name] = self.hosts.pop(name).machine, self.step + 2

    def run(self, steps):
        clock = SimpleNamespace(perf_counter=lambda: float(self.step), thread_time=float)
        with patch.object(host_checks, "time", clock):
            for _ in range(steps):
                for _ in range(3):
                    for host in self.hosts.values():
                        self._act(host)
                self._commit()

    def _happens(self):
        return self.random.random() >= self.lag

    def _act(self, host):
        if host.step != self.step and self._happens():
            host.hear_of(self.step)
        if host.step is None:
            return
        for rank in range(RANKS):
            if rank in host.leaves and self._happens():
                host.end_leaf(rank)
            if rank not in host.leaves and host.computes and self._happens():
                kinds = OF_LEAVES if self._happens() else OF_LEAVES[:2]  # if it is abandoned
                host.begin_leaf(rank, host.step + self.random.choice([1, 2]), kinds)
        host.own()
        for index in reversed(range(len(host.unjudged))):
            if host.is_judged and self._happens():
                host.judge(index)
        if self._happens():
            checked = msgpack.decode(msgpack.encode(host.checks.checked()), type=m.Checked)
            self.leader.note(host.name, checked)

    def _commit(self):
        record = StepRecord(self.step + 1, 1.0, 1.0, 1, 1.0, "")
        self.state = fold(self.state, Steps(1, (record,), self.leader.take_passed(self.state)))
        self._check()
        named = {k: x for k, x in self.named.items() if x[1] is None or x[1] > self.step}
        if named != self.named:
            self.named = named
            self._log_members()

    def _log_members(self):
        hosts = tuple(Host(name, RANKS, hostname=x) for name, (x, _) in self.named.items())
        self.state = fold(self.state, Members(1, "", hosts, ()))

    def _check(self):
        checks = self.state.checks
        marks, unchecked = checks.marks(), checks.unchecked(0, self.step)
        for step in [each for each in self.work if each <= self.step]:
            self.work[step] = {k: x for k, x in self.work[step].items() if self._awaits(k, *x)}
            for machine, *what in self.work[step]:
                assert any(a <= step <= b for a, b in unchecked), (step, machine, what)
                assert self.may_lapse or marks[machine] < step, (step, machine, what)
            if not self.work[step]:
                del self.work[step]

    def _awaits(self, key, moment, host):
        """Whether fewer than three pieces have passed that were taken after that work.

        A machine that has come back answers only for the kinds of shard that it has now.
        """
        machine, rank, _ = key
        if rank == HOST_PROCESS and self.last_on[machine] != host:
            return False
        return sum(each > moment for each in self.passes[key][-8:]) < 3


def storm(seed, steps=150):
    random = Random(seed)
    budget, lag = random.choice([0.02, 0.1, 1]), random.choice([0, 0.3, 0.7])
    world, machines = World(seed, random.randint(1, 4), budget, lag), []
    while world.step < steps:
        world.run(random.choice([1, 1, 2, 5, 15]))
        host = random.choice(list(world.hosts.values()))
        kinds = ["join", "return", "kill", "restart", "elect", "share", "idle", "cut", "mend"]
        match random.choice(kinds):
            case "join":
                world.join().share = random.choice(SHARES)
            case "return" if machines:
                world.join(machines.pop())
            case "kill" if len(world.hosts) > 1:
                world.kill(host.name)
                machines.append(host.machine)
            case "restart":
                world.kill(host.name)
                world.join(host.machine, host.name if world.step % 2 else None)
            case "elect":
                world.elect()
            case "share":
                host.share = random.choice(SHARES)
            case "idle":
                host.computes = False
            case "cut":
                host.is_judged = False
            case _:
                for each in world.hosts.values():
                    each.computes = each.is_judged = True
    for each in world.hosts.values():
        each.computes = each.is_judged = True
    return world
