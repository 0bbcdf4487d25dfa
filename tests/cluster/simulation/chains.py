"""The other files' random schedules, for a job that saves each step's sums.

To see one: python -m tests.cluster.simulation.chains KIND SEED
"""

import json
import sys
from functools import reduce
from operator import or_

from blake3 import blake3
from msgspec.structs import replace

from samebits.cluster.host.increments import FLUSH, HOLD
from samebits.cluster.protocol import messages as m
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.shards import Draft, read_shard
from tests.cluster.simulation import amendments, commands, schedules, search, wrong
from tests.cluster.simulation.promises import Promises, require
from tests.cluster.simulation.ranks import BLOCKS, SAVE, STOP, TRIAL, Ranks, partial_digest, update

KINDS = {
    "schedules": (schedules.make_world, schedules.run),
    "commands": (commands.make_world, commands.run),
    "amendments": (commands.make_world, amendments.run),
    "search": (search.make_world, search.run),
    "wrong": (wrong.make_world, wrong.run),
}


def read_part(store, part, blocks):
    """The blocks of a base, or `blocks` after an increment's steps."""
    found = {}
    for shard in read_manifest(store, part).shards:
        buffers = {block.id: [bytearray(block.size)] for block in shard.blocks}
        read_shard(store, shard, buffers)
        found |= {id: data for id, (data,) in buffers.items()}
    if not part.is_increment:
        return {id: int.from_bytes(data, "little") for id, data in found.items()}
    blocks = dict(blocks)
    for id, data in found.items():
        for step, total, recipe, error in json.loads(data):
            blocks[id] = update(blocks[id], total, step, recipe) ^ error
    return blocks


def has_digest(blocks, checkpoint):
    return blake3(partial_digest(blocks)).hexdigest() == checkpoint.digest


class SummingRanks(Ranks):
    """Follows `IncrementWriter`. A wrong result is in the logged sums, or else in the update."""

    def __init__(self, host, plan, index, orders):
        super().__init__(host, plan, index, orders)
        self.sums, self.after, self.cut_at = [], plan.step, self.world.now
        self.uploading, self.late_flags = False, {}

    def read_blocks(self):
        checkpoint, store, blocks = self.plan.checkpoint, self.host.store, {}
        self.step = 0
        for part in self.plan.chain or [*read_manifest(store, checkpoint).chain, checkpoint]:
            if not has_digest(blocks := read_part(store, part, blocks), part):
                self.shares_trouble = True
                raise Damaged(f"The checkpoint of step {part.step} has the state {blocks}.")
            self.step = part.step
        return {id: blocks[id] for id in range(self.index, BLOCKS, self.workers)}

    def flags_for_sums(self):
        held = self.world.now - self.cut_at
        holds = held < self.world.shortest_increment or self.orders.reached < self.after
        return FLUSH * (held > self.world.timeout) | HOLD * holds

    def after_step(self, flags, total, recipe):
        plan, step = self.plan, self.step
        if not plan.saves_sums:
            return super().after_step(flags, total, recipe)
        if step not in self.world.skip:
            self.sums.append((step, total, recipe, step in self.erred and self.world.logs_errors))
        # Real ranks read these at a step's end, with its totals.
        late = reduce(or_, (peer.flags_for_sums() for peer in self.peers.values()))
        flags |= self.peers[0].late_flags.setdefault(step, late)
        last = step == plan.until or bool(flags & STOP)
        in_full = bool(flags & SAVE) or (plan.saves_at(step) and not flags & TRIAL)
        if flags & HOLD and not (flags & FLUSH or in_full or last):
            return self.vote()
        return self.cut(in_full, last)

    def cut(self, in_full, last):
        plan, step, now = self.plan, self.step, self.world.now
        if step != plan.until and not plan.begins_chain_at(step):
            if self.uploading:
                self.waiting = (self.cut, in_full, last)
                return
            self.uploading = step
            job = step, self.sums, last and not in_full, now
            self.later(self.world.write_seconds / 4, self.upload, *job)
        self.sums, self.after, self.cut_at = [], step, now
        if in_full:
            self.snapshot(last)
        elif last:
            self.await_commit()
        else:
            self.vote()

    def await_commit(self):
        if self.orders.reached >= self.step:
            return
        if self.orders.save > self.snapped:
            self.snapshot(True)
        else:
            self.waiting = (self.await_commit,)

    def upload(self, step, sums, last, since):
        if self.falls_ill("save"):
            return None
        codes = {id: [(*x[:3], x[3] and id == self.index) for x in sums] for id in self.blocks}
        draft = Draft([(id, [json.dumps(code).encode()]) for id, code in codes.items()])
        try:
            shard = draft.write(self.host.store, step, self.plan.generation, self.index, 0, True)
        except (Refused, Unavailable) as error:
            if isinstance(error, Refused) or self.world.now > since + self.world.timeout:
                return self.trouble("error", str(error), error.exit_code)
            return self.later(0.5, self.upload, step, sums, last, since)
        self.uploading = False
        self.host.deliver(m.Summed(self.plan.generation, step, (shard,), last))
        return self._resume()

    def write(self, step, *others):
        if self.uploading == step:
            return self.later(0.05, self.write, step, *others)
        return super().write(step, *others)


class ChainPromises(Promises):
    """A checkpoint is also damaged if a part of it is, or if its sums don't lead to its digest."""

    def __init__(self, world):
        super().__init__(world)
        self.chains, self.states = {}, {}

    def on_create(self, name):
        self._spread_damage()
        super().on_create(name)

    def on_exit(self, host, result):
        self._spread_damage()
        super().on_exit(host, result)

    def on_delete(self, name):
        super().on_delete(name)
        parts = (part for each in self.kept for part in self.chains.get(each, ()))
        require(all(part.folder != name for part in parts), "a part of a kept chain was deleted")

    def _spread_damage(self):
        if self.damaged:
            self.damaged |= {c for c, chain in self.chains.items() if self.damaged & set(chain)}

    def _on_generation(self, entry):
        super()._on_generation(entry)
        if entry.revived:  # That commits a checkpoint too, as a recheck's or one from a backup.
            self.states.setdefault(entry.checkpoint, super()._load(entry.checkpoint))

    def _on_saved(self, checkpoint):
        super()._on_saved(checkpoint)
        own = (each for each in self.kept if each.generation == checkpoint.generation)
        later = [each for each in own if each.step > checkpoint.step]
        self.kept = [each for each in self.kept if each not in later] + later

    def _load(self, checkpoint):
        """From the checked state before it, which a fault may have damaged on disk since."""
        if not checkpoint.is_increment:
            self.states[checkpoint] = super()._load(checkpoint)
            return self.states[checkpoint]
        chain = self.chains[checkpoint] = read_manifest(self.world.store, checkpoint).chain
        require(all(part in self.states for part in chain), "a chain has an uncommitted part")
        for before, part in zip(chain, [*chain[1:], checkpoint], strict=True):
            require(part.previous[0] == before.step, "a chain has a gap")
        blocks = read_part(self.world.store, checkpoint, self.states[chain[-1]])
        if not has_digest(blocks, checkpoint):
            ranks = self.world.generations[checkpoint.generation].values()
            steps = range(chain[-1].step + 1, checkpoint.step + 1)
            require(any(s in each.erred for each in ranks for s in steps), "sums were misfiled")
            self.damaged.add(checkpoint)
            blocks = {id: x for each in ranks for id, x in each.history[checkpoint.step].items()}
        self.states[checkpoint] = blocks
        return blocks


class ChainSearching(ChainPromises, search.Searching):
    """A fault that no spot check sees changes the state between steps, where no sum shows it."""


def with_sums(world):
    """For a world in which nothing has happened yet."""
    checkpoint = replace(world.settings.checkpoint, sums=True)
    world.settings = replace(world.settings, checkpoint=checkpoint)
    world.ranks_class, world.full_bytes = SummingRanks, 50_000
    world.shortest_increment, world.logs_errors = world.seed // 2 % 2, world.seed % 5 < 3
    is_search = isinstance(world.promises, search.Searching)
    world.promises = world.disk.watcher = (ChainSearching if is_search else ChainPromises)(world)
    if is_search:
        world.sabotage = world.promises.sabotage
    return world


def run(kind, seed):
    make_world, play = KINDS[kind]
    play(world := with_sums(make_world(seed)))
    return world


if __name__ == "__main__":
    make_world, play = KINDS[sys.argv[1]]
    world = with_sums(make_world(int(sys.argv[2])))
    try:
        play(world)
    finally:
        print(*world.promises.entries, *((h.name, h.result) for h in world.hosts), sep="\n")
