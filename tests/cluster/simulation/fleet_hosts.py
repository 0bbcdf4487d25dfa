"""A stand-in for one host's processes in the fleet's step, with the other ranks' toy model.

Its blocks are really held, handed over, stored and rebuilt. Its frames only name their leaves.
"""

import json
from functools import cache

from blake3 import blake3
from msgspec.structs import replace

from samebits import Optimizer
from samebits.cluster.protocol import messages as protocol
from samebits.errors import Damaged, Refused, Unavailable
from samebits.fleet import messages as m
from samebits.optim.state_shards import shards_of
from samebits.results.spot_checks import Difference, Kind, Result
from samebits.store.checkpoints.shards import Draft
from tests.cluster.simulation.chains import read_part
from tests.cluster.simulation.promises import require
from tests.cluster.simulation.ranks import BLOCKS, Ranks, partial_digest, update
from tests.fleet.table.toy_hosts import TERM_FLAGS, ToyHost
from tests.training.harness import job_of, llama

TICK, LEAVES = 0.05, 4
MANY_LEAVES, QUICKER = 24, 1 / 6  # for parcels


@cache
def toy_spec(delay=1, leaves=LEAVES):
    train = {"steps": 10**6, "batch": leaves, "leaf_rows": 1, "gradients": "integer"}
    return job_of(*llama(), Optimizer(kind="muon"), delay=delay, **train).spec


@cache
def toy_shards():
    return shards_of(toy_spec())


def blocks_in(shard, blocks):
    return {id: value for id, value in blocks.items() if id % len(toy_shards()) == shard}


@cache
def hashes_of(shard, step, blocks, open_steps):
    steps = range(step + 1, step + 1 + open_steps)
    reads = (blake3(repr((shard, each)).encode()).digest(16) for each in steps)
    return m.Hashes(partial_digest(dict(blocks)), tuple(reads))


class FleetRanks(Ranks):
    """Fails as other ranks do. It is also the `world` of its `ToyHost`."""

    inquiry_seconds = 0.0  # until a third host has settled a difference

    def __init__(self, host, plan, index, orders):
        super().__init__(host, plan, index, orders)
        self.shards, self.passes, self.acquisitions = toy_shards(), [], self.world.acquisitions
        self.senders = self.world.promises.senders.setdefault(plan.fleet, {})
        self.leaves = self.world.fleet_planner.leaves
        leaf_seconds = self.world.step_seconds / 2 * (1 if self.leaves == LEAVES else QUICKER)
        self.toy = OwningHost(self, host.name, leaf_seconds, self.world.spools)
        self.toy.has_sum = self.leaves > LEAVES and int(host.name[1:]) % 4 != 3
        self.toy._has_weights_at = self.now + self.world.start_seconds
        self.has_started = self.differs = False
        self.confirmed, self._last, self._report_at = (), None, 0.0
        self._failing_since, self._sabotaged = None, set()
        self.world.starts[host.name] += 1

    @property
    def now(self):
        return self.world.now

    @property
    def claim_seconds(self):
        """A toy with no sum takes one leaf a tick, so many leaves add this to its step."""
        return 0 if self.toy.has_sum else (self.leaves - LEAVES) * 2 * TICK

    def reach(self, source, target):
        """Transfers need both ways, and only a host of the same fleet answers."""
        if not target:  # The shard has no owner.
            return None
        world, host = self.world, self.world.hosts[int(target[1:])]
        peer = host.ranks
        if not (isinstance(peer, FleetRanks) and peer.alive and peer.plan.fleet == self.plan.fleet):
            return None
        is_awake = max(peer.frozen_until, host.frozen_until) <= self.now and peer.has_started
        is_linked = world.reaches(self.host, host) and world.reaches(host, self.host)
        return peer.toy if is_awake and is_linked else None

    def trouble(self, *facts, **more):
        """Any trouble ends all of a host's processes."""
        super().trouble(*facts, **more)
        self.die()

    def die(self):
        self.alive = False

    def obey(self, orders):
        self.orders = orders

    def on_table(self, table):
        self._run(self._take, (table,))

    def _take(self, table):
        self.toy.on_table(table)
        self.confirmed = tuple(each.hash for each in table.conclusions)

    def load(self):
        if not self.falls_ill("load"):
            self.has_started = True
            self._tick()

    def _tick(self):
        toy = self.toy
        if toy.table.commit:
            self.step = toy.table.commit.step
            steps = {id.step for id, _ in toy.leaves}
            if steps and (self.falls_ill("step") or self._is_sabotaged(steps)):
                return
            self._work()
            self._judge()
        if self.alive and toy.table.serial != m.Serial():
            self._report()
        self.later(2 * TICK, self._tick)

    def _is_sabotaged(self, steps):
        for step in sorted(steps - self._sabotaged):
            self.step = step - 1
            if self.world.sabotage(self, step):
                return True
        self._sabotaged |= steps
        return False

    def _work(self):
        if self.outages != self.orders.outages:  # As in `Store.retry`, patience begins anew.
            self.outages, self._failing_since = self.orders.outages, None
        try:
            self.toy.tick()
            self._failing_since = None
        except Refused as error:
            self.trouble("error", str(error), error.exit_code)
        except (Unavailable, Damaged) as error:  # The chain may be one that has just been retired.
            self._failing_since = self._failing_since or self.now
            if self.now > self._failing_since + self.world.timeout:
                if isinstance(error, Damaged):
                    self.finds_damaged(self.toy.reading, error)
                else:
                    self.trouble("error", str(error), error.exit_code)

    def finds_damaged(self, part, error):
        about = self.plan.generation, "damaged", protocol.Failure.of(error), part.step - 1
        self.host.deliver(protocol.Trouble(*about, part=part))
        self.die()

    def _judge(self):
        """Each host checks one kind of piece of the one before it, in the next step."""
        members, sweep = self.toy.table.roster.members, self.world.sweep
        names = [member.name for member in members]
        if self.differs or not sweep or self.host.name not in names:
            return
        me = names.index(self.host.name)
        giver = self.reach(self.host.name, names[me - 1])
        if giver and giver.world.erred.get(self.step) == self.step % sweep:
            hosts = [(me - 1 + n) % len(names) for n in range(max(2, min(len(names), 3)))]
            results = [Result(host, host, 0, str(n > 0), host) for n, host in enumerate(hosts)]
            difference = Difference(self.step, Kind("forward", "a kernel"), *results)
            self.differs = True
            self._settle(m.Differed(self.plan.generation, members, difference))

    def _settle(self, found):
        if not self.inquiry_seconds:
            self.host.deliver(found)
            return
        first = replace(found.difference, third=None)
        self.host.deliver(replace(found, difference=first, unsettled=True))
        self.later(self.inquiry_seconds, self.host.deliver, found)

    def _report(self):
        checked = m.Checked(confirmed=self.confirmed, differs=self.differs)
        report = replace(self.toy.report(), checked=checked, capacity=self.plan.shape.capacity)
        news = replace(report, number=0)
        if news != self._last or self.now >= self._report_at:
            self._last, self._report_at = news, self.now + 1
            self.host.deliver(report)
        if any(ends > self.now for ends, _ in self.toy.leaves.values()):
            self.host.deliver(protocol.Activity(self.plan.generation, moves=self.toy.reports))


class OwningHost(ToyHost):
    """Each of its `Owned` has `states` by step, the `next` one, and `files` by their place."""

    reading = None  # the last part of a chain that it began to read

    def _result(self, leaf):
        return m.LeafResult(3.0, 3, {}, (), self.leaf_seconds)

    def _own(self, shard, owned):
        ranks, table = self.world, self.table
        if not hasattr(owned, "states"):
            owned.states, owned.files, owned.next = {}, {}, None
            owned.busy_until = ranks.now + ranks.world.acquire_seconds / (1 + 3 * bool(owned.donor))
        if ranks.now < owned.busy_until:
            self.moves += 1
            return
        self._take_from_donor(shard, owned)
        self._settle(shard, owned, table.commit.step)
        owned.totals = {id: leaves for id, leaves in owned.totals.items() if id in self.open}
        if (decided := table.decided) and self._is_whole(owned, decided.id):
            self._prepare(shard, owned, decided)
        for save in table.saves or ():
            if shard in save.missing:
                self._save(shard, owned, save.step)

    def _take_from_donor(self, shard, owned):
        donor = owned.donor and self.world.reach(self.name, owned.donor)
        given, owned.donor = donor and donor.given_up.get(shard), ""
        if given and given.step is not None:
            owned.step, owned.states = given.step, dict(given.states)
            for id, leaves in given.totals.items():
                owned.totals.setdefault(id, set()).update(leaves)

    def _settle(self, shard, owned, step):
        if owned.step == step:
            return
        require(step in self.world.world.promises.reached, "an uncommitted step was applied")
        is_prepared = owned.prepared and owned.prepared.id.step == step
        owned.states[step] = owned.next if is_prepared else self._rebuild(shard, step)
        owned.step, owned.prepared = step, None

    def _rebuild(self, shard, step):
        blocks = {id: id + 1 for id in range(BLOCKS)}
        for part in self.table.commit.chain:
            if part.step <= step:
                self.reading = part
                blocks = read_part(self.world.host.store, part, blocks)
        self.moves += 1
        return blocks_in(shard, blocks)

    def _prepare(self, shard, owned, decided):
        ranks, step = self.world, decided.id.step
        world, plan = ranks.world, ranks.plan
        chain = self.table.commit.chain
        blocks = world.promises.states[chain[-1]] if chain else world.promises.reference(0)[0]
        total = sum(blocks.values())
        recipe = int(plan.amendments[-1].spec, 16) if plan.amendments else 0
        before = owned.states[step - 1]
        if owned.prepared != decided:
            owned.errs = world.wrong.get(ranks.host.address) is not None
            owned.next = {x: update(before[x], total, step, recipe) ^ owned.errs for x in before}
            owned.prepared = decided
            self.moves += 1
            if owned.errs and before:
                world.promises.erred[plan.fleet].add(step)
                ranks.erred[step] = world.wrong[ranks.host.address]
        code = json.dumps([(step, total, recipe, owned.errs)]).encode()
        self._write(shard, owned, step, dict.fromkeys(before, code), has_sums=True)

    def _save(self, shard, owned, step):
        ranks = self.world
        due = owned.saves.setdefault(step, ranks.now + ranks.world.write_seconds)
        if ranks.now < due:
            self.moves += 1
            return
        if step not in owned.states:
            owned.states[step] = self._rebuild(shard, step)
        data = {id: value.to_bytes(8, "little") for id, value in owned.states[step].items()}
        self._write(shard, owned, step, data, has_sums=False)

    def _write(self, shard, owned, step, data, has_sums):
        ranks, generation = self.world, self.table.serial.generation
        if (place := (step, generation, has_sums)) in owned.files or ranks.falls_ill("save"):
            return
        draft = data and Draft([(id, [each]) for id, each in data.items()])
        part = int(self.name[1:])  # as real files have their checksums in their names
        written = draft and draft.write(ranks.host.store, step, generation, shard, part, has_sums)
        owned.files[place] = (written,) if written else ()
        self.moves += 1

    def _facts(self, shard, owned):
        about, generation = (shard, owned.tenure), self.table.serial.generation
        for id, leaves in owned.totals.items():
            yield m.Added(*about, id, sum(1 << leaf for leaf in leaves).to_bytes(4, "little"))
        if owned.step is None:
            return
        state = tuple(owned.states[owned.step].items())
        open_steps = self.world.world.fleet_planner.spec().open_steps
        yield m.Settled(*about, owned.step, hashes_of(shard, owned.step, state, open_steps))
        for id in owned.totals:
            if self._is_whole(owned, id):
                yield m.Summed(*about, id, self.world.world.squares(id.step), 1.0, 0.5, TERM_FLAGS)
        if decided := owned.prepared:
            step = decided.id.step
            hashes = hashes_of(shard, step, tuple(owned.next.items()), open_steps)
            yield m.Prepared(*about, decided.id, decided.hash, hashes)
            if (files := owned.files.get((step, generation, True))) is not None:
                yield m.Stored(*about, decided.id, files, decided.hash)
        for save in self.table.saves or ():
            if (files := owned.files.get((save.step, generation, False))) is not None:
                yield m.Written(*about, save.step, files)
