"""Random schedules on machines with several hosts, one of which goes wrong on every core.

Its hosts all err alike, so only another machine's checks can see it. At every entry of the log:

1. No step is listed as cleared unless every kind of piece has since passed on the cores that
   computed it. A machine in doubt with another never trains alone, on any of its hosts.
2. No sound step is voided for a redo on one machine, and no sound machine is barred.
3. A machine that another has contradicted never proves a wrong step of its own by itself.
4. The search ends: sound machines finish the run, after a bounded number of voids.

To see one: python -m tests.cluster.simulation.machines SEED
"""

import itertools
import random
import sys
from collections import defaultdict

from samebits.cluster.protocol.plans import Peer
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged
from samebits.results.spot_checks import Difference, Kind, Result, Round
from samebits.store.log.entries import Readmitted, Redone, RunState
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.trust.unproven import unproven_steps
from tests.cluster.simulation import schedules
from tests.cluster.simulation.promises import Promises, require
from tests.cluster.simulation.ranks import Ranks
from tests.cluster.simulation.schedules import TIMEOUT, strike
from tests.cluster.simulation.search import amend_the_run
from tests.cluster.simulation.world import Host, World

MOST_VOIDS = 40


def machine(peer):
    return peer.hostname.partition("/")[0]


class CheckedRanks(Ranks):
    """Their pieces go to another machine if there is one, as `Judges` sends them."""

    def __init__(self, host, plan, index, orders):
        super().__init__(host, plan, index, orders)
        self.me = plan.hosts[index]
        self.worked = {}  # step: when it began

    def spot_checks(self, step):
        sweep = self.world.sweep
        if step == self.plan.step:
            return None
        kind = Kind("forward", f"kernel {step % sweep}")
        for index in range(self.workers):
            checker, third = self._judges(index)
            results = [self._result(each, step) for each in (index, checker, *third)]
            if results[0].hash != results[1].hash:
                return Round(step, (kind,), 0, 0, Difference(step, kind, *results))
        passes = self.world.promises.passes[self.me.computer]
        passes[step % sweep] = max(passes[step % sweep], self.worked[step])
        first = step - sweep + 1
        return Round(step, (kind,), self.workers, first * (first > self.plan.step))

    def _judges(self, index):
        machines = [machine(peer) for peer in self.plan.hosts]
        others = [(index + n) % self.workers for n in range(1, self.workers)] or [index]
        checker = min(others, key=lambda each: machines[each] == machines[index])
        parties = machines[index], machines[checker]
        thirds = [each for each in others if each != checker]
        return checker, sorted(thirds, key=lambda each: machines[each] in parties)[:1]

    def _result(self, index, step):
        machines = [machine(peer) for peer in self.plan.hosts]
        is_wrong = self.peers[index].erred.get(step) == step % self.world.sweep
        return Result(index, index, 0, str(is_wrong), machines.index(machines[index]))


class Witnessed(Promises):
    def __init__(self, world):
        super().__init__(world)
        self.state = RunState()
        self.clock = itertools.count(1)
        self.bad, self.kind = None, None  # the machine, and the kind of piece that shows it, if any
        self.repaired = set()
        self.passes = defaultdict(lambda: defaultdict(int))  # cores: {kind: when it last passed}
        self.unverified = {}  # a step that was never cleared: the generations that committed it
        self.doubted = set()  # machines that have differed from another in a spot check
        self.contradicted = set()  # those, and the barred, and those whose steps were disputed
        self.authors = defaultdict(set)  # step: the machines that committed it
        self.sound = set()  # the committed steps that are

    def sabotage(self, ranks, step):
        ranks.worked[step] = next(self.clock)
        if machine(ranks.me) == self.bad:
            ranks.blocks = {id: value ^ 8 for id, value in ranks.blocks.items()}
            ranks.erred[step] = self.kind
        return False

    def on_create(self, name):
        super().on_create(name)
        if not name.startswith("log/"):
            return
        self.state = fold(self.state, entry := self.entries[-1])
        if isinstance(entry, Readmitted):
            self.doubted -= {name.partition("/")[0] for name in entry.readmitted}
        if isinstance(entry, Redone):
            self._on_redone(entry)
        spans = self.state.checks.unchecked(0, self.state.step)
        for step in sorted(self.unverified):
            if not any(first <= step <= last for first, last in spans):
                was_checked = any(self._was_checked(each, step) for each in self.unverified[step])
                require(was_checked, f"step {step} was cleared unchecked")
                del self.unverified[step]

    def _on_redone(self, entry):
        if entry.agreed:
            first, *others = set(map(machine, self._peers(len(self.generations))))
            proven = set(range(entry.agreed.first, entry.agreed.proven + 1))
            proven -= unproven_steps(self.state)
            is_own = any(first in self.authors[step] for step in proven - self.sound)
            is_alone = first in self.contradicted and not others
            require(not (is_own and is_alone), "a machine proved its own wrong step")
        if entry.disputed:
            self.contradicted |= self.authors[entry.disputed.step]

    def _was_checked(self, generation, step):
        return all(
            self.passes[ranks.me.computer][kind] >= ranks.worked[step]
            for ranks in self.world.generations[generation].values()
            for kind in range(self.world.sweep)
        )

    def _peers(self, generation):
        return [ranks.me for ranks in self.world.generations[generation].values()]

    def _on_steps(self, entry):
        for record in entry.records:
            if record.step not in self.digests or record.step in self.unverified:
                self.unverified.setdefault(record.step, set()).add(entry.generation)
        super()._on_steps(entry)
        self.sound |= {r.step for r in entry.records if r.digest == self.reference(r.step)[1]}
        machines = set(map(machine, self._peers(entry.generation)))
        for record in entry.records:
            self.authors[record.step] |= machines
        if len(machines) == 1:
            require(not machines & self.doubted, "a machine in doubt trained alone")
        elif entry.passed and entry.passed.cleared is not None:
            self.doubted -= machines

    def _on_void(self, fault):
        self.faults.append(fault)
        require(len(self.faults) <= MOST_VOIDS, "steps were voided again and again")
        confirmed = {machine(host) for host in fault.hosts if host.confirmed}
        require(confirmed <= {self.bad, *self.repaired}, "a sound machine was barred")
        if confirmed:
            self.doubted = set()
        elif len(set(map(machine, fault.hosts))) > 1:
            self.doubted |= set(map(machine, fault.hosts))
        self.contradicted |= confirmed | self.doubted
        for step in range(fault.kept + 1, fault.last + 1):
            self.authors.pop(step, None)
        if not fault.hosts and any(step > fault.kept for step in self.sound):
            witnesses = set(map(machine, self._peers(fault.generation)))
            require(len(witnesses) > 1, "sound steps were voided on one machine's word")
        self.sound = {step for step in self.sound if step <= fault.kept}
        self.unverified = {step: by for step, by in self.unverified.items() if step <= fault.kept}


class Site:
    """The machines. Some name their hosts as `train --hosts` does, and some share one name."""

    def __init__(self, world):
        self.world, self.sizes, self.boots = world, {}, defaultdict(int)
        self.hosts = {}  # (machine, part): its last host

    def add(self, size):
        name = f"m{len(self.sizes)}"
        self.sizes[name] = size
        self.start(name)
        return name

    def start(self, name):
        has_parts = self.sizes[name] > 1 and int(name[1:]) % 2
        for part in range(self.sizes[name]):
            if (name, part) not in self.hosts or not self.hosts[name, part].alive:
                host = f"h{len(self.world.hosts):03d}"
                hostname = f"{name}/{part}" if has_parts else name
                cores = f"{name} {self.boots[name]} {part}"
                me = Peer(host, f"at-{host}", (1,), hostname=hostname, computer=cores)
                self.hosts[name, part] = Host(self.world, joining=True, me=me)

    def stop(self, name):
        for part in range(self.sizes[name]):
            self.hosts[name, part].kill()


def start_again(site, name):
    site.start(name)


def reboot(site, name):
    site.stop(name)
    site.boots[name] += 1
    site.start(name)


def go_on_there_alone(site, name):
    for each in site.sizes:
        site.stop(each)
    site.start(name)


def go_on_on_the_bad_one_alone(site, name):
    go_on_there_alone(site, site.world.promises.bad or name)


def replace_all_by_a_bad_one_after_a_void(site, name):
    """The first bad machine is repaired, since two that erred alike could outvote a sound one."""
    promises, voids = site.world.promises, len(site.world.promises.faults)
    if site.world.run(6, lambda: len(promises.faults) > voids):
        for each in site.sizes:
            site.stop(each)
        promises.repaired.add(promises.bad)
        promises.bad = site.add(3)


def add_a_machine(site, name):
    site.add(site.world.rng.randint(1, 3))


def trouble_a_host(site, name):
    troubles = schedules.kill, schedules.terminate, schedules.kill_rank, amend_the_run
    strike(site.world, site.world.rng.choice(troubles))


TROUBLES = [
    start_again,
    reboot,
    Site.stop,
    go_on_there_alone,
    *[go_on_on_the_bad_one_alone] * 2,
    *[replace_all_by_a_bad_one_after_a_void] * 3,
    add_a_machine,
    *[trouble_a_host] * 3,
]


def make_world(seed):
    choose = random.Random(seed).choice
    checkpoint = Checkpoints(choose([1, 2, 7, 20]), keep=choose([2, 99]))
    world = World(seed, choose([60, 60, 140]), checkpoint, Cluster(TIMEOUT, 4 * TIMEOUT))
    world.promises = world.disk.watcher = Witnessed(world)
    world.sweep, world.step_seconds = choose([2, 5]), 0.3
    world.sabotage, world.ranks_class = world.promises.sabotage, CheckedRanks
    world.excuses.add(Diverged)
    return world


def run(world):
    """Raises `Broken` if a rule or a promise breaks."""
    rng, promises, site = world.rng, world.promises, Site(world)
    first = [site.add(rng.choice([1, 1, 2, 3])) for _ in range(rng.randint(1, 3))]
    late = site.sizes[bad := rng.choice(first)] + rng.choice([0, 2])
    onset = 8 * rng.random()
    world.at(onset, setattr, promises, "bad", bad)
    world.at(onset + rng.choice([0, 4]), setattr, promises, "kind", rng.randrange(world.sweep))
    for round in range(rng.randint(2, 6)):
        world.run(rng.choice([0.5, 3, 12]) * rng.random())
        if round == 1 and late <= 3:
            site.sizes[bad] = late
            site.start(bad)
        rng.choice(TROUBLES)(site, rng.choice(list(site.sizes)))
    world.run(max(TIMEOUT + 4, onset - world.now))
    see_it_through(site)


def see_it_through(site):
    """A person takes the bad machine away, and keeps three other machines at work."""
    world = site.world
    sound = [site.add(1) for _ in range(3)]
    site.stop(world.promises.bad)
    endings = set()
    for _ in range(60):
        state = RunLog(world.store).state
        if state.is_finished(world.steps):
            return
        if state.ending and state.ending.outcome == "failed" and not world.listening:
            endings.add(state.generation)
            require(len(endings) <= 3, "the job ended again and again")
            if "That means bad hardware" in state.ending.cause:  # A person must replay.
                return
        for name in sound:
            site.start(name)
        world.run(TIMEOUT, lambda: not world.listening)
    require(False, "training did not go on to its end")


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
