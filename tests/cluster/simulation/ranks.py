"""A stand-in for one host's ranks, with a toy model in which any mixed state spoils every block."""

import threading
from functools import cache

from blake3 import blake3

from samebits.arithmetic.selftest import WrongAnswer
from samebits.cluster.protocol import messages as m
from samebits.errors import Damaged, Refused, Unavailable
from samebits.results.record import StepRecord
from samebits.results.spot_checks import Difference, Kind, Result, Round
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.shards import read_shard
from samebits.store.checkpoints.snapshot import Snapshot, upload_ticket

BLOCKS, DIGEST_BYTES = 8, 2048
SAVE, STOP, TRIAL = 1, 2, 4


def update(value, total, step, recipe=0):
    return hash((value, total, step + (recipe << 32))) % 2**64


def partial_digest(blocks):
    """Each block has words of its own, so the parts add up to all the values in order."""
    values = b"".join([blocks.get(id, 0).to_bytes(8, "little") for id in range(BLOCKS)])
    return values.ljust(DIGEST_BYTES, b"\0")


@cache
def reference(step, amendments=(), skip=()):
    """The blocks after `step` in one process, and their digest.

    An amendment is the last step before it, and a number that goes into every later update.
    """
    blocks = {id: id + 1 for id in range(BLOCKS)}
    if step in skip:
        return reference(step - 1, amendments, skip)
    if step:  # Steps are asked for in order, so the one before is in the cache.
        before = reference(step - 1, amendments, skip)[0]
        recipe = [0, *(recipe for after, recipe in amendments if after < step)][-1]
        blocks = {
            id: update(value, sum(before.values()), step, recipe) for id, value in before.items()
        }
    return blocks, blake3(partial_digest(blocks)).hexdigest()


class Ranks:
    """Follows the real rank loop. Hosts finish a step at different times, so some never do."""

    def __init__(self, host, plan, index, orders):
        self.host, self.world, self.plan, self.orders = host, host.world, plan, orders
        self.index = index
        self.workers = sum(plan.ranks)
        self.peers = self.world.generations.setdefault(plan.generation, {})
        self.peers[index] = self
        self.alive = True
        self.frozen_until = 0.0
        self.step = self.snapped = plan.step
        self.blocks = {}
        self.history = {}  # step: the blocks after it
        self.shares_trouble = False
        self.votes = {}
        self.erred = {}  # step: the kind of piece
        self.waiting = None  # what to do when the orders change or the write ends
        self.writing = False
        self.queued, self.saves = None, 0  # a save that waits for its turn, and the count so far
        self.outages = orders.outages
        self.began = self.world.now
        self.later(0.1, self.load)

    def later(self, most, then, *args):
        self.world.after(self.world.rng.uniform(most / 2, most), self._run, then, args)

    def _run(self, then, args):
        wakes = max(self.frozen_until, self.host.frozen_until)
        if self.alive and wakes > self.world.now:
            self.world.at(wakes, self._run, then, args)
        elif self.alive:
            then(*args)

    def trouble(self, kind, text, exit_code=1, peer=-1, miscomputed=False):
        failure = m.Failure(text, exit_code)
        facts = self.step, peer, self.shares_trouble, miscomputed
        self.host.deliver(m.Trouble(self.plan.generation, kind, failure, *facts))

    def die(self):
        """Peers that can still be reached see their connections close."""
        if self.alive:
            self.alive = False
            for peer in self.peers.values():
                if peer.alive and self.world.reaches(self.host, peer.host):
                    peer.later(0.01, peer.trouble, "link", "a rank lost a link", 75, self.index)

    def obey(self, orders):
        self.orders = orders
        if orders.rescue == self.step > self.snapped and not self.writing:
            self.writing, self.snapped = True, self.step
            self.queued = self.step, self.blocks, False, self.world.now
        self.begin_upload()
        self._resume()

    def _resume(self):
        if waiting := self.waiting:
            self.waiting = None
            self._run(waiting[0], waiting[1:])

    def falls_ill(self, place):
        """A bad host's `illness` is where its ranks fail, and how. One that hangs says nothing."""
        where, kind, error = self.host.illness or (None, None, None)
        if where == place and kind != "hang":
            self.trouble(
                kind, str(error), error.exit_code, miscomputed=isinstance(error, WrongAnswer)
            )
        return where == place

    def load(self):
        if self.falls_ill("load"):
            return None
        mine = range(self.index, BLOCKS, self.workers)
        try:
            self.blocks = self.read_blocks() if self.plan.checkpoint else {x: x + 1 for x in mine}
        except Damaged as error:
            return self.trouble("damaged", str(error), error.exit_code)
        except Unavailable as error:
            return self.later(1.0, self.trouble, "error", str(error), error.exit_code)
        self.host.deliver(m.Ready(self.plan.generation))
        return self.vote()

    def read_blocks(self):
        buffers = {id: [bytearray(8)] for id in range(self.index, BLOCKS, self.workers)}
        for shard in read_manifest(self.host.store, self.plan.checkpoint).shards:
            if any(block.id in buffers for block in shard.blocks):
                read_shard(self.host.store, shard, buffers)
        return {id: int.from_bytes(data, "little") for id, (data,) in buffers.items()}

    def flags(self):
        orders = self.orders
        return SAVE * (orders.save > self.snapped) | STOP * orders.stop | TRIAL * orders.trial

    def vote(self):
        step = self.step + 1
        if step > self.orders.limit:
            self.waiting = (self.vote,)
        elif not (self.falls_ill("step") or self.world.sabotage(self, step)):
            self.votes[step] = (sum(self.blocks.values()), self.flags())
            if sum(step in peer.votes for peer in self.peers.values()) == self.workers:
                for peer in self.peers.values():
                    peer.compute()

    def compute(self):
        self.later(self.world.step_seconds, self.apply, self.world.now)

    def apply(self, since):
        world = self.world
        for peer in self.peers.values() if world.cuts else ():
            if not (world.reaches(self.host, peer.host) and world.reaches(peer.host, self.host)):
                if world.now > since + world.timeout + 1:
                    return self.trouble("link", "a link timed out", 75, peer.index)
                return self.later(0.5, self.apply, since)
        self.step += 1
        total = flags = 0
        for peer in self.peers.values():
            total += peer.votes[self.step][0]
            flags |= peer.votes[self.step][1]
        recipe = int(self.plan.amendments[-1].spec, 16) if self.plan.amendments else 0
        if not (skipped := self.step in world.skip):
            self.blocks = {
                id: update(value, total, self.step, recipe) for id, value in self.blocks.items()
            }
            if (kind := world.wrong.get(self.host.address)) is not None:
                self.blocks[self.index] ^= 1
                self.erred[self.step] = kind
        record = StepRecord(self.step, 1.0, world.grad_norm, 1, world.now - self.began, "", skipped)
        self.began = world.now
        digest, checks = partial_digest(self.blocks), self.spot_checks(self.step - 1)
        self.host.deliver(m.Stepped(self.plan.generation, record, digest, checks))
        self.history[self.step] = self.blocks
        return self.after_step(flags, total, recipe)

    def after_step(self, flags, total, recipe):
        last = self.step == self.plan.until or bool(flags & STOP)
        if last or flags & SAVE or (self.plan.saves_at(self.step) and not flags & TRIAL):
            return self.snapshot(last)
        return self.vote()

    def spot_checks(self, step):
        """The next host checks one kind of piece of `step`, and the one after that settles it."""
        sweep, workers = self.world.sweep, self.workers
        if not sweep or step == self.plan.step:
            return None
        kind = Kind("forward", f"kernel {step % sweep}")
        for index, peer in sorted(self.peers.items()):
            if peer.erred.get(step) == step % sweep:
                hosts = [(index + n) % workers for n in range(max(2, min(workers, 3)))]
                results = [Result(host, host, 0, str(n > 0)) for n, host in enumerate(hosts)]
                return Round(step, (kind,), workers - 1, 0, Difference(step, kind, *results))
        applied = next(each for each in range(step, -1, -1) if each not in self.world.skip)
        first = min(step - sweep + 1, applied)  # The update has no turn in a skipped step.
        return Round(step, (kind,), workers, first * (first > self.plan.step))

    def snapshot(self, last):
        if self.writing:
            self.waiting = (self.snapshot, last)
            return
        self.writing, self.snapped = True, self.step
        self.queued = self.step, self.blocks, last, self.world.now
        self.begin_upload()
        if not last:
            self.vote()

    def begin_upload(self):
        if (
            self.queued
            and upload_ticket(self.index, self.workers, self.saves) < self.orders.uploads
        ):
            self.later(self.world.write_seconds, self.write, *self.queued)
            self.queued, self.saves = None, self.saves + 1
            self.world.after(1, self.report_upload, self.saves, 1.0)

    def report_upload(self, save, waited):
        """As the fork server does, for a save that takes long."""
        if not self.alive:
            return
        is_open = self.writing and save == self.saves and not self.queued
        if is_open or waited > 1:
            self.host.deliver(m.Activity(self.plan.generation, upload_wait=waited * is_open))
        if is_open:
            self.world.after(1, self.report_upload, save, waited + 1)

    def write(self, step, blocks, last, since):
        if self.outages != self.orders.outages:  # As in `Store.retry`, patience begins anew.
            self.outages, since = self.orders.outages, self.world.now
        if self.falls_ill("save"):
            return None
        generation, seconds = self.plan.generation, self.world.now - since
        data = [(id, [value.to_bytes(8, "little")]) for id, value in blocks.items()]
        snapshot = Snapshot(self.index, 1, data, lambda: None, threading.Semaphore())
        try:
            shards = snapshot.write(self.host.store, step, generation)
        except Refused as error:
            return self.trouble("error", str(error), error.exit_code)
        except Unavailable as error:
            if seconds > self.world.timeout:
                return self.trouble("error", str(error), error.exit_code)
            return self.later(0.5, self.write, step, blocks, last, since)
        self.writing = False
        self.host.deliver(m.Written(generation, step, shards, last, 0.001, seconds))
        return self._resume()
