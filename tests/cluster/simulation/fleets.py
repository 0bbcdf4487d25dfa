"""The other files' random schedules, for a job that takes the fleet's step.

Besides the promises, at every entry of the log:

1. No host gets processes before the log names it, and a step's entry names all that sent frames.
2. No owner applies a step before its increment is committed.
3. No frame outlives a void, a rewind or an amendment.

To see one: python -m tests.cluster.simulation.fleets KIND SEED [DELAY [LEAVES]]
"""

import sys
from collections import Counter, defaultdict

from blake3 import blake3

from samebits.fleet.shape import Shape
from samebits.store.log.entries import Amended, Generation, Members
from tests.cluster.simulation import amendments, chains, commands, schedules, wrong
from tests.cluster.simulation.fleet_hosts import LEAVES, FleetRanks, toy_spec
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.ranks import partial_digest

KINDS = {
    "schedules": (schedules.make_world, schedules.run),
    "bad hosts": (schedules.make_world, schedules.run_with_a_bad_host),
    "commands": (commands.make_world, commands.run),
    "amendments": (commands.make_world, amendments.run),
    "wrong": (wrong.make_world, wrong.run),
}


class ToyPlanner:
    """The hosts that are `too_small` have no room for the job. The others get one `shape`."""

    def __init__(self, delay, leaves):
        self._delay, self.leaves = delay, leaves
        self.too_small = set()
        self.shape = Shape()

    def why_not(self, hosts, saved, expects_changes):
        return None

    def spec(self):
        return toy_spec(self._delay, self.leaves)

    def held_out_rows(self):
        return {}

    def shapes(self, hosts, joiners=0):
        return [None if host.name in self.too_small else self.shape for host in hosts[-joiners:]]


class FleetPromises(chains.ChainPromises):
    def __init__(self, world):
        super().__init__(world)
        self.hosts = ()  # that the log names now
        self.changes = []
        self.senders = {}  # fleet: {step: the hosts whose frames an owner has added}
        self.erred = defaultdict(set)  # fleet: the steps in which an owner was wrong
        self.reached = {0}  # the steps that have had a checkpoint

    @property
    def at_work(self):
        return {host.name for host in self.hosts if host.address}

    def on_create(self, name):
        super().on_create(name)
        if name.startswith("log/") and isinstance(entry := self.entries[-1], Members):
            require(entry.generation == len(self.generations), "a replaced leader changed hosts")
            self.hosts = entry.hosts
            self.changes.append(entry)

    def _on_generation(self, entry):
        if entry.fleet and entry.fleet < entry.number:
            require(entry.fleet > self.rewound, "a fleet outlived a rewind")
        super()._on_generation(entry)
        self.hosts = entry.hosts

    def _on_steps(self, entry):
        if not (fleet := self.generations[-1].fleet):
            super()._on_steps(entry)
            return
        require(entry.generation == len(self.generations), "a replaced leader committed steps")
        require(entry.generation > self.rewound, "steps were committed past a rewind")
        require(len(self.at_work) >= self.world.settings.cluster.min_hosts, "too few hosts")
        (record,) = entry.records
        named = {host.name for host in self.hosts}
        require(self.senders[fleet][record.step] <= named, "the log lacks a host that sent frames")
        leaves = self.world.fleet_planner.leaves
        require((len(record.rows), sum(record.rows)) == (len(named), leaves), "rows are miscounted")
        first = self.digests.setdefault(record.step, record.digest)
        require(first == record.digest, f"step {record.step} has two digests")
        loaded = self.generations[fleet - 1].checkpoint
        inherited = loaded and loaded.digest != self.reference(loaded.step)[1]
        erred = any(step <= record.step for step in self.erred[fleet])
        right = record.digest == self.reference(record.step)[1]
        require(right or erred or inherited, f"step {record.step} differs from the reference")
        self.logged_digests[entry.generation, record.step] = record.digest
        self.logged[entry.generation, record.step] = self.world.now

    def _on_saved(self, checkpoint):
        if checkpoint.is_initial:
            found = blake3(partial_digest(self._load(checkpoint))).hexdigest()
            require(found == checkpoint.digest == self.reference(0)[1], "the first state is wrong")
            return
        if self.generations[-1].fleet and not checkpoint.is_increment:  # It may be of its first.
            self.logged.setdefault((checkpoint.generation, checkpoint.step), self.world.now)
            super()._on_saved(checkpoint)
            if (checkpoint.generation, checkpoint.step) not in self.logged_digests:
                del self.logged[checkpoint.generation, checkpoint.step]
        else:
            super()._on_saved(checkpoint)
        self.reached.add(checkpoint.step)

    def on_start(self, host, plan):
        if not plan.fleet:
            super().on_start(host, plan)
            return
        require(host.spec == self.world.spec, "a host with another spec started ranks")
        entries = (self.generations[plan.generation - 1], *self.changes)
        own = (x for x in entries if isinstance(x, Generation) or x.generation == plan.generation)
        is_named = any(each.name == host.name for entry in own for each in entry.hosts)
        require(is_named, "a host got processes before the log named it")


def either_ranks(host, plan, index, orders):
    """Rechecks take the other step."""
    return (FleetRanks if plan.fleet else chains.SummingRanks)(host, plan, index, orders)


def as_a_fleet(world, delay=1, leaves=LEAVES):
    """For a world in which nothing has happened yet."""
    chains.with_sums(world)
    world.promises = world.disk.watcher = FleetPromises(world)
    world.ranks_class, world.grad_norm = either_ranks, 0.0
    world.fleet_planner = ToyPlanner(delay, leaves)
    world.start_seconds, world.acquire_seconds = (2.0, 3.0) if world.seed % 4 == 3 else (0.3, 0.4)
    world.spools = world.seed % 7 != 6
    world.squares = lambda step: "0"
    world.starts, world.acquisitions = Counter(), []
    return world


def run(kind, seed, delay=1, leaves=LEAVES):
    make_world, play = KINDS[kind]
    play(world := as_a_fleet(make_world(seed), delay, leaves))
    return world


def story(world):
    for entry in world.promises.entries:
        if isinstance(entry, Generation | Members):
            hosts = [host.name + "?" * (not host.address) for host in entry.hosts]
            fleet = (
                f"{entry.number} of fleet {entry.fleet}" if isinstance(entry, Generation) else ""
            )
            yield f"{type(entry).__name__} {fleet} {hosts}: {entry.cause}"
        else:
            yield repr(entry)[: None if isinstance(entry, Amended) else 100]
    yield from (f"{host.name} {host.result}" for host in world.hosts)


if __name__ == "__main__":
    make_world, play = KINDS[sys.argv[1]]
    world = as_a_fleet(make_world(int(sys.argv[2])), *map(int, sys.argv[3:]))
    try:
        play(world)
    finally:
        print(*story(world), sep="\n")
