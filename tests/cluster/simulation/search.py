"""Random schedules in which a host is barred long after its fault began, among other troubles.

They check the first two rules of `protocol.search` at every entry of the log.

To see one: python -m tests.cluster.simulation.search SEED
"""

import random
import sys
from contextlib import suppress

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.config import Checkpoints, Cluster
from samebits.errors import Diverged, Refused
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation import schedules, wrong
from tests.cluster.simulation.amendments import amend
from tests.cluster.simulation.promises import Promises, require
from tests.cluster.simulation.schedules import TIMEOUT, strike
from tests.cluster.simulation.world import Host, World

FIRST_WITH_SKIPS = 200  # of the seeds
FIRST_AMENDED_AMONG_SKIPS = 10_000
FIRST_WITH_REWINDS = 20_000


class Searching(Promises):
    def __init__(self, world):
        super().__init__(world)
        self.unseen = {}  # address: the bit that its machine flips, in no kind of piece
        self.first_bad = None  # the address of the host whose steps are to be searched for
        self.spoiled = set()  # the steps that it got wrong, and that were committed
        self.standing = set()  # those of them that no void has taken
        self.is_searching = False
        self.last_kept = 0  # by the last void or rewind

    def sabotage(self, ranks, step):
        if step not in self.world.skip and (bit := self.unseen.get(ranks.host.address)):
            ranks.blocks = {id: value ^ bit for id, value in ranks.blocks.items()}
            ranks.erred.setdefault(step, None)
        return False

    def _on_steps(self, entry):
        super()._on_steps(entry)
        last = entry.records[-1].step
        if self.is_searching:
            kept = self.last_kept  # A skipped step that is only redone adds nothing.
            built = [r.step for r in entry.records if not r.skipped or r.step > kept]
            is_sound = all(max(built, default=0) < step for step in self.standing)
            require(is_sound, "it trained on from a wrong step")
            self.is_searching = last <= kept
        for ranks in self.world.generations[entry.generation].values():
            if ranks.host.address == self.first_bad:
                found = {r.step for r in entry.records if r.step in ranks.erred}
                self.spoiled |= found
                self.standing |= found

    def on_create(self, name):
        super().on_create(name)
        if name.startswith("log/") and isinstance(entry := self.entries[-1], Rewound):
            self.last_kept = entry.step
            self.standing = {step for step in self.standing if step <= entry.step}

    def _on_void(self, fault):
        self.faults.append(fault)
        confirmed = {host.hostname for host in fault.hosts if host.confirmed}
        require(confirmed <= self.faulty, "a sound host was barred")
        self.barred |= confirmed
        if self.is_searching and not (fault.hosts or self.standing or fault.step in self.spoiled):
            require(False, "it went back for a second host's fault")
        self.is_searching |= self.first_bad in confirmed


def make_world(seed):
    choose = random.Random(seed).choice
    checkpoint = Checkpoints(choose([1, 1, 2, 7]), keep=choose([2, 99]), keep_every=choose([0, 10]))
    cluster = Cluster(TIMEOUT, 4 * TIMEOUT, choose([1, 3]))
    world = World(seed, choose([60, 60, 160]), checkpoint, cluster)
    world.promises = world.disk.watcher = Searching(world)
    world.sweep, world.step_seconds = choose([2, 5]), 0.3
    world.sabotage = world.promises.sabotage
    if seed >= FIRST_WITH_SKIPS:
        world.skip = range(first := choose(range(3, 35)), first + choose([1, 3, 9]))
    world.excuses.add(Diverged)
    return world


def amend_the_run(world, host):
    with suppress(Refused):
        amend(world, world.rng.choice([None, 0, 0, 1, 3]))


def rewind(world, host):
    log = RunLog(world.store)
    step = max(0, log.state.step - world.rng.choice([1, 1, 2, 5]))
    log.append(Rewound(step, settles=True, reopens_voids=False))


def join_a_bad_host(world, host):
    wrong.go_wrong(world, Host(world, joining=True))


def go_wrong_unseen(world, host):
    if not world.promises.unseen.keys() - {world.promises.first_bad}:
        world.promises.unseen[host.address] = 4


def join_for_a_few_steps(world, host):
    Host(world, joining=True, until=RunLog(world.store).state.step + world.rng.randint(1, 3))


def restart_with_no_spot_checks(world, host):
    cluster = replace(world.settings.cluster, spot_checks=0)
    world.settings, world.sweep = replace(world.settings, cluster=cluster), 0
    wrong.kill_all(world, host)


TROUBLES = [
    *[amend_the_run] * 3,
    join_a_bad_host,
    wrong.go_wrong,
    *[go_wrong_unseen] * 2,
    join_for_a_few_steps,
    wrong.kill_all,
    schedules.kill_rank,
    schedules.kill,
    schedules.terminate,
]


def run(world):
    """Raises `Broken` if a rule or a promise breaks, or if sound hosts can't finish the run."""
    rng, promises = world.rng, world.promises
    bad = rng.choice(world.launch(rng.randint(3, 5), joining=True))
    if world.seed >= FIRST_AMENDED_AMONG_SKIPS:
        world.run(9 * TIMEOUT, lambda: promises.generations)
        amend(world, ahead=rng.choice(world.skip))
    onset = rng.randint(1, 25)
    world.run(9 * TIMEOUT, lambda: promises.step >= onset)
    promises.first_bad, promises.unseen[bad.address] = bad.address, 2
    seen = onset + rng.randint(0, 20)
    if world.seed >= FIRST_AMENDED_AMONG_SKIPS:
        seen = max(seen, world.skip.stop + rng.randint(0, 5))
    world.run(9 * TIMEOUT, lambda: promises.step >= seen)
    wrong.go_wrong(world, bad)
    require(world.run(9 * TIMEOUT, lambda: promises.barred), "the host was not barred")
    for _ in range(rng.randint(0, 4)):
        world.after(rng.choice([0, 6]) * rng.random(), strike, world, rng.choice(TROUBLES))
    for _ in range(rng.randint(1, 2) if world.seed >= FIRST_WITH_REWINDS else 0):
        world.after(rng.choice([0, 6]) * rng.random(), strike, world, rewind)
    world.run(6)
    if rng.random() < 0.15:
        restart_with_no_spot_checks(world, bad)
    see_it_through(world)


def see_it_through(world):
    """Like a scheduler. When the job ends with code 4, a person puts it on other machines."""
    endings = 0
    for _ in range(60):
        results = [host.result for host in world.hosts]
        if any(isinstance(r, m.Outcome) and r.reason == "finished" for r in results):
            return
        ending = RunLog(world.store).state.ending
        if ending and ending.outcome == "failed" and not world.listening:
            endings += 1
            require(endings <= 3, "the job ended again and again")
        sound = [h for h in world.listening.values() if h.address not in world.promises.barred]
        world.launch(3 - sum(not host.told_to_leave for host in sound), joining=True)
        world.run(TIMEOUT, lambda: not world.listening)
    require(False, "training did not go on to its end")


if __name__ == "__main__":
    world = make_world(int(sys.argv[1]))
    try:
        run(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
