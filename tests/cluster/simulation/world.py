"""A simulated cluster: real agents, store clients and log, on a made-up clock and network."""

import heapq
import itertools
import random
from collections import Counter

from blake3 import blake3
from msgspec.structs import replace

from samebits.cluster.host.store_client import StoreClient
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import (
    Exit,
    Gone,
    KillRanks,
    Send,
    Show,
    StartRanks,
    Terminate,
)
from samebits.cluster.protocol.agent import Agent, Setup
from samebits.cluster.protocol.plans import Orders, Peer
from samebits.cluster.protocol.requests import Request
from samebits.cluster.protocol.terms import is_older
from samebits.config import Checkpoints, Cluster, Settings
from samebits.errors import Unavailable
from samebits.fleet.messages import Table
from samebits.sources import Sources
from tests.cluster.simulation.disk import Disk, Mount
from tests.cluster.simulation.promises import Promises, require
from tests.cluster.simulation.ranks import BLOCKS, Ranks


def place(hosts, resizing):
    """One rank on each host, and none on those beyond the number of blocks."""
    return {}, tuple(int(index < BLOCKS) for index in range(len(hosts)))


def differences(a, b):
    return [f"train.seed: {a.decode()} against {b.decode()}"]


class World:
    """Everything random comes from `seed`. `latency` is the longest that a message takes."""

    spec = b"0"

    def __init__(self, seed=0, steps=24, checkpoint=None, cluster=None, place=place):
        self.seed, self.rng = seed, random.Random(seed)
        self.steps, self.place = steps, place
        self.settings = Settings(checkpoint or Checkpoints(), cluster=cluster or Cluster())
        self.timeout = self.settings.cluster.timeout
        self.step_seconds, self.write_seconds = 0.4, 0.1
        self.latency = self.store_latency = 0.01
        self.now = 0.0
        self.hosts = []
        self.listening = {}  # address: host
        self.generations = {}  # number: {index: ranks}
        self.cuts = Counter()  # (from address, to address, "drop", "reject" or "lose")
        self.store_faults = Counter()  # (address or None for all, kind)
        self.excuses = set()  # the kinds of error that a host may end with
        self.ranks_class = Ranks
        self.full_bytes = 0  # of a checkpoint, if the ranks can save sums
        self.fleet_planner = None
        self.grad_norm = 1.0  # of every step
        self.sabotage = lambda ranks, step: False
        self.skip = ()  # the steps that change no state
        self.sweep = 0  # the kinds of piece, of which each step checks one; 0 for no spot checks
        self.wrong = {}  # address: the kind of piece that the machine there gets wrong
        self.promises = Promises(self)
        self.disk = Disk(self.promises)
        self.store = Mount(self.disk, lambda kind: False, self.rng).store
        self._events = []
        self._order = itertools.count()

    def at(self, time, then, *args):
        heapq.heappush(self._events, (time, next(self._order), then, args))

    def after(self, delay, then, *args):
        self.at(self.now + delay, then, *args)

    def run(self, seconds, until=lambda: False):
        """Returns whether `until` came true in time."""
        deadline, events = self.now + seconds, self._events
        while not until():
            if not events or events[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, then, args = heapq.heappop(events)
            then(*args)
        return True

    def launch(self, count=1, **options):
        """Hosts that start together, and know it."""
        return [Host(self, expected=count, **options) for _ in range(count)]

    def finish(self, seconds=120):
        require(self.run(seconds, lambda: not self.listening), "training did not go on to its end")

    @property
    def leader(self):
        """The last generation's."""
        name = self.promises.generations[-1].leader
        return next(host for host in self.hosts if host.name == name)

    def reaches(self, source, target):
        ends = source.address, target.address
        return not (self.cuts and ((*ends, "drop") in self.cuts or (*ends, "reject") in self.cuts))

    def during(self, seconds, counter, keys):
        keys = Counter(keys)
        counter.update(keys)
        self.after(seconds, counter.__isub__, keys)

    def cut(self, sources, targets, seconds, both_ways=True, how="drop"):
        pairs = [(a.address, b.address) for a in sources for b in targets if a is not b]
        pairs += [(b, a) for a, b in pairs] * both_ways
        self.during(seconds, self.cuts, [(*pair, how) for pair in pairs])

    def fail_store(self, kind, seconds, host=None):
        self.excuses.add(Unavailable)
        self.during(seconds, self.store_faults, [(host and host.address, kind)])

    def damage(self, checkpoint):
        self.promises.damaged.add(checkpoint)
        files = (n for n in self.disk.files if n.startswith(f"{checkpoint.folder}/"))
        # No load reads the description of the run.
        name = self.rng.choice([n for n in files if not n.endswith("/run.json")])
        self.disk.files[name] = self.disk.files[name][:-2]


class Host:
    """Stands in for the agent's I/O loop."""

    def __init__(
        self, world, expected=1, spec=World.spec, until=None, address=None, **setup_fields
    ):
        self.world, self.spec = world, spec
        self.name = f"h{len(world.hosts):03d}"
        self.address = address or f"at-{self.name}"
        me = Peer(self.name, self.address, (1,), hostname=self.address)
        hash = blake3(spec).hexdigest()
        setup = Setup(
            me,
            spec,
            hash,
            world.promises.lengths[0],
            until,
            world.settings,
            expected,
            world.place,
            differences,
            full_bytes=world.full_bytes,
            fleet_planner=world.fleet_planner,
        )
        self.last_step = setup.last_step
        self.protocol = setup_fields.get("terms", setup.terms).protocol
        self.agent = Agent(replace(setup, **setup_fields))
        self.store = Mount(world.disk, self._store_fault, world.rng).store
        self.store_client = StoreClient(self.store, spec, Sources(), BLOCKS)
        self.alive, self.told_to_leave = True, False
        self.frozen_until = self.asleep_until = self.called_at = 0.0
        self.ranks = self.result = self.illness = None
        self.excused = False  # a bad host may end with any error
        self.shown = []
        self.events = []
        self.links = {}  # address: [(when sent, envelope), ...], oldest first
        world.hosts.append(self)
        world.listening[self.address] = self
        world.after(world.rng.uniform(0, 0.05), self._tick)

    def _store_fault(self, kind):
        faults = self.world.store_faults
        return faults and ((None, kind) in faults or (self.address, kind) in faults)

    def kill(self):
        """The kernel closes the connections, and refuses new ones."""
        if not self.alive:
            return
        world, self.alive = self.world, False
        del world.listening[self.address]
        if self.ranks:
            self.ranks.die()
        for host in world.listening.values():
            if self.address in host.links and world.reaches(self, host):
                world.after(world.rng.uniform(0, world.latency), host.deliver, Gone(self.address))

    def destroy(self):
        """The machine vanishes without a word."""
        for address in [host.address for host in self.world.hosts]:
            self.world.cuts.update(
                [(self.address, address, "drop"), (address, self.address, "drop")]
            )
        self.kill()

    def pause(self, seconds, ranks_too=True):
        self.asleep_until = max(self.asleep_until, self.world.now + seconds)
        self.frozen_until = self.asleep_until if ranks_too else self.frozen_until

    def terminate(self):
        self.told_to_leave = True
        self.deliver(Terminate())

    def deliver(self, event):
        self.events.append(event)
        if len(self.events) == 1:
            self.world.at(max(self.world.now, self.asleep_until), self._handle)

    def _tick(self):
        world, tick = self.world, self.agent.tick
        if self.alive:
            if world.now >= self.called_at + tick * 0.99 or not self.called_at:
                self._handle()
            world.at(max(self.called_at + tick, self.asleep_until), self._tick)

    def _handle(self):
        world = self.world
        if not self.alive:
            return
        if world.now < self.asleep_until:
            world.at(self.asleep_until, self._handle)
            return
        events, self.events, self.called_at = self.events, [], world.now
        for action in self.agent.handle(world.now, events):
            self._do(action)

    def _do(self, action):
        world = self.world
        match action:
            case Send(address, envelope):
                link = self.links.setdefault(address, [])
                link.append((world.now, envelope))
                if len(link) == 1:
                    world.after(world.rng.random() * world.latency, self._carry, address)
            case Orders():
                self.ranks.obey(action)
            case Table():
                self.ranks.on_table(action)
            case Show(news):
                world.promises.on_show(news)
                self.shown.append(news)
            case Request():
                world.after(world.rng.random() * world.store_latency, self._perform, action)
            case StartRanks(plan, index, orders):
                require(self.ranks is None, "ranks were started on top of others")
                world.promises.on_start(self, plan)
                self.ranks = world.ranks_class(self, plan, sum(plan.ranks[:index]), orders)
            case KillRanks():
                self.ranks.die()
                self.ranks = None
            case Exit(result):
                require(self.ranks is None, "ranks outlived their agent")
                world.promises.on_exit(self, result)
                self.result = result
                self.kill()

    def _perform(self, request):
        """A call that was sent can still land, long after its host was paused, or once it died."""
        world = self.world
        if self.alive and world.now < self.asleep_until:
            world.at(self.asleep_until, self._perform, request)
        else:
            reply = self.store_client.perform(request)
            world.after(world.rng.random() * world.store_latency, self.deliver, reply)

    def _carry(self, address):
        """Like TCP: in order, held up by a short cut, and lost after a long one."""
        world, link = self.world, self.links[address]
        if (self.address, address, "drop") in world.cuts:
            if self.alive and world.now < link[0][0] + 2 * world.timeout:
                world.after(0.3, self._carry, address)
                return
        elif address not in world.listening or (self.address, address, "reject") in world.cuts:
            if (address, self.address, "drop") not in world.cuts:
                self.deliver(Gone(address))
        elif (self.address, address, "lose") not in world.cuts:
            for _, envelope in link:
                if self._can_say(envelope, world.listening[address]):
                    world.listening[address].deliver(envelope)
        link.clear()

    def _can_say(self, envelope, other):
        """Releases up to protocol 12 have no cipher. Later ones read only their greeting."""
        if self.encrypts == other.encrypts:
            return True
        return other.encrypts and isinstance(envelope.body, m.Hello)

    @property
    def encrypts(self):
        return not is_older(self.protocol, "13")
