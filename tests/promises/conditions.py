"""Gives a small job's hosts the conditions of a large one, so that it takes the same code paths."""

import errno
import json
import mmap
import os
import random
import tempfile
import threading
import time
from functools import partialmethod
from pathlib import Path
from types import FunctionType
from unittest import mock

from msgspec.structs import replace

from tests.promises import local_files
from tests.promises.bad import illness

LEAF_SECONDS, FLEET_LEAF_SECONDS = 0.25, 0.03
SLOW_LEAF_SECONDS, SLOW_UPDATE_SECONDS = 6.0, 7.0
ALL_UPDATES_SECONDS = 16.0  # of a step, on one host
SLOW_OWNER = 3  # times as slow
TERMS_A_LEAF = 25
WITH_A_SUM, OVERTAKEN, OVERTAKEN_SECONDS = 0.8, 0.05, 2.0
SPOILT = 0.1  # of differences
LATE, LATE_SECONDS = 0.02, 5.0  # of differences and of leaves
POISON, RECYCLED_BYTES = 0x4B, 64 << 20
SHARD_SECONDS, BACKUP_SECONDS = 0.2, 1.5
DISK_BYTES_A_VALUE, USUAL_DIFFERENCES = (12, 16, 24), 0.5  # bytes for each of the model's values
EVALUATION_SECONDS, UPDATE_SECONDS = 18.0, 1.0


def long_steps(config, leaf_seconds=LEAF_SECONDS):
    """Backward passes take long, but no CPU. So faults land within steps, and each is saved.

    They and updates take far longer on the host whose session the file `slow` names.
    """
    from samebits.cluster.host import increments
    from samebits.zero.integer.accumulator import IntegerAccumulator
    from samebits.zero.sharded_optimizer import ShardedOptimizer

    done, seconds = IntegerAccumulator._done, leaf_seconds / TERMS_A_LEAF
    update = ShardedOptimizer.update

    def is_slow():
        return illness(Path(config).with_name("slow")) == str(os.getsid(0))

    def update_slowly(*arguments, **named):
        time.sleep(SLOW_UPDATE_SECONDS if is_slow() else 0)
        return update(*arguments, **named)

    def add_slowly(*arguments):
        time.sleep(SLOW_LEAF_SECONDS / TERMS_A_LEAF if is_slow() else seconds)
        done(*arguments)

    IntegerAccumulator._done, ShardedOptimizer.update = add_slowly, update_slowly
    increments.SHORTEST_INTERVAL = LEAF_SECONDS / 4


def very_long_steps(file):
    """A step lasts for several heartbeats, so the leader ends some early for a leaver."""
    long_steps(file, 3 * LEAF_SECONDS)


def fleet_step(config):
    """A small job takes the fleet's step. Its leaves take a while, so faults land within steps.

    In the file `opened`, each host writes down every step that it was told to work on.
    """
    from samebits.fleet.compute.stream import Stream
    from samebits.fleet.host.process import HostProcess
    from tests.fleet import switch

    def init(host, loop, job, store, me, *more, real=HostProcess.__init__):
        who.update(session=os.getsid(0), host=me.name, fleet=me.fleet)
        real(host, loop, job, store, me, *more)

    def follow(host, table, real=HostProcess.follow):
        if table.commit:
            steps = [each.id.step for each in table.commit.passes if not each.id.is_held_out]
            with Path(config).with_name("opened").open("a") as file:
                facts = {"generation": table.serial.generation, "steps": steps}
                file.write(json.dumps(who | facts) + "\n")
        real(host, table)

    def begin_slowly(*arguments, begin=Stream.begin_leaf):
        time.sleep(FLEET_LEAF_SECONDS)
        begin(*arguments)

    switch.turn_on()
    who, HostProcess.__init__, HostProcess.follow = {}, init, follow
    Stream.begin_leaf = begin_slowly


def unhurried(_):
    """A fleet's leaves take long but no CPU, so that several storms can share a few cores.

    Such a storm also has fewer readers, and no opening rounds.
    """
    from samebits.fleet.compute.stream import Stream

    def begin_slowly(*arguments, begin=Stream.begin_leaf):
        time.sleep(LEAF_SECONDS)
        begin(*arguments)

    Stream.begin_leaf = begin_slowly


def dear_updates(config):
    """A fleet's owner updates one shard at a time, so slowly that a rebuild outlasts a time-out.

    The host whose session the file `slow` names takes far longer still.
    """
    from samebits.fleet.host.update import Updater

    def update_slowly(updater, spec, old, *more, real=Updater.updated, **named):
        values = sum(each.real_size for each in spec.graph.parameters)
        is_slow = illness(Path(config).with_name("slow")) == str(os.getsid(0))
        with core:
            time.sleep(
                (SLOW_OWNER if is_slow else 1) * ALL_UPDATES_SECONDS * old.shard.size / values
            )
        return real(updater, spec, old, *more, **named)

    core, Updater.updated = threading.Lock(), update_slowly


def slow_store(_):
    """A host writes or reads two shards at a time, and each takes a while."""
    from samebits.store import Store

    def call_slowly(store, call, name, *arguments, **named):
        if name.endswith(".shard"):
            with lanes:
                time.sleep(2 * SHARD_SECONDS)
        return call(store, name, *arguments, **named)

    lanes = threading.Semaphore(2)
    for name in "create", "read_into":
        setattr(Store, name, partialmethod(call_slowly, getattr(Store, name)))


def lean_shapes(config):
    """Each host of a fleet saves memory in ways of its own, so it keeps much on its local disk."""
    from samebits.fleet import choice
    from samebits.fleet.choose_shape import ALL_BLOCKS
    from samebits.fleet.host import memory
    from samebits.fleet.host.saved_totals import SavedTotals

    def choose_shape(*arguments, real=choice.choose_shape):
        shape, pick = real(*arguments), random.choice
        lean = {"copies": pick([1, 2]), "recompute": pick([0.0, 0.5, ALL_BLOCKS, 1.25])}
        lean |= {"spool_bytes": pick([20_000, 200_000]), "owner_bytes": pick([0, 0, 1 << 30])}
        lean |= {"disk_bytes": pick([0, shape.disk_bytes])}
        return replace(shape, attention_bytes=pick([0, 4096]), **lean)

    mock.patch.object(memory, "LEAST_FILE_BYTES", 1 << 14).start()  # It fails if that has moved.
    choice.choose_shape = choose_shape
    _count_calls(SavedTotals, "write", "saved totals", config)


def small_disks(config):
    """States, differences and frames share a disk that is too small for them all, as at 9B.

    In the file `disks`, each host writes down each look at which it was beyond its plan.
    This shape has no `capacity`, so a look doesn't count while states alone may need the disk.
    The host whose session the file `starved` names finds no spare memory.
    """
    from samebits.fleet import choice
    from samebits.fleet.host import disk_shares, memory
    from samebits.fleet.host.disk_shares import DiskShares
    from samebits.fleet.host.outbox import Outbox
    from samebits.fleet.host.saved_totals import SavedTotals

    def values_of(spec):
        return sum(each.real_size for each in spec.graph.parameters)

    def choose_shape(spec, *more, real=choice.choose_shape):
        disk = random.choice(DISK_BYTES_A_VALUE) * values_of(spec)
        lean = {"copies": 1, "spool_bytes": values_of(spec) // 4, "owner_bytes": 0}
        return replace(real(spec, *more), disk_bytes=disk, **lean)

    def init(shares, loop, spec, *more, real=DiskShares.__init__):
        disk_shares.DIFFERENCES = int(USUAL_DIFFERENCES * values_of(spec))
        real(shares, loop, spec, *more)

    def keep_looking(shares, real=DiskShares._keep_looking):
        real(shares)
        used, limit = local_files.own_bytes(tempfile.gettempdir()), shares._shape.disk_bytes
        states, outbox = shares._memory.on_disk, shares._outbox
        uses = {"states": states, "differences": shares._differences.on_disk}
        uses |= {"frames": outbox._spool.on_disk, "waiting frames": outbox.held_on_disk}
        for use in {name for name, nbytes in uses.items() if nbytes} - seen:
            seen.add(use)
            _note_reached(f"{use} on a small disk", config)
        used -= mmap.PAGESIZE * len(shares._memory._in_files)  # A file ends with a whole page.
        is_over = states > limit - shares._left or used > limit
        looks[0] = looks[0] + 1 if shares._left and is_over else 0
        if looks[0]:
            facts = {"pid": os.getpid(), "looks": looks[0], "used": used, "limit": limit}
            facts["left"] = shares._left
            with Path(config).with_name("disks").open("a") as file:
                file.write(json.dumps(facts | uses) + "\n")

    def fits(nbytes, real=memory._fits_in_memory):
        return real(nbytes) and illness(Path(config).with_name("starved")) != str(os.getsid(0))

    seen, looks = set(), [0]
    mock.patch.multiple(memory, LEAST_FILE_BYTES=1 << 14, _fits_in_memory=fits).start()
    _count_calls(Outbox, "leave_the_disk", "starved states", config)
    choice.choose_shape = choose_shape
    DiskShares.__init__, DiskShares._keep_looking = init, keep_looking
    _count_calls(SavedTotals, "write", "saved totals", config)
    _count_calls(Outbox, "_lose", "lost parcels", config)


def parcels(config):
    """A fleet has many leaves. Some hosts lack a sum, and some parcels are overtaken by backups."""
    from samebits.fleet import choice
    from samebits.fleet.compute.stream import Stream
    from samebits.fleet.host.outbox import Outbox

    def choose_shape(*arguments, real=choice.choose_shape):
        return replace(real(*arguments), has_sum=random.random() < WITH_A_SUM)

    def begin_leaf(stream, order, *more, real=Stream.begin_leaf):
        if order.earlier and order.is_last:
            _note_reached("parcels", config)
            time.sleep(OVERTAKEN_SECONDS * (random.random() < OVERTAKEN))
        real(stream, order, *more)

    choice.choose_shape, Stream.begin_leaf = choose_shape, begin_leaf
    _count_calls(Stream, "send_sums", "parcels cut short", config)
    _count_calls(Outbox, "_lose", "lost parcels", config)


def poisoned_pages(config):
    """A host recycles small arrays too, and overwrites each as it is freed.

    So whatever still reads one, or reads a new one before writing it, gets wrong bits.
    """
    from samebits.system import recycling

    def give_back(room, real=recycling._give_back):
        room.mapping[room.start : room.start + room.size] = bytes([POISON]) * room.size
        real(room)

    def keep(_, real=recycling.keep):
        real(RECYCLED_BYTES)
        _note_reached("poisoned pages", config)

    mock.patch.multiple(recycling, LEAST_BYTES=4096, _give_back=give_back, keep=keep).start()


def spoilt_differences(config):
    """Some of the differences that come before their commit have a flipped bit, or come late."""
    from samebits.fleet.host.weights import WorkingCopies

    def keep(copies, sent, payload, *more, real=WorkingCopies.keep):
        payload = bytearray(payload)
        if random.random() < SPOILT:
            payload[random.randrange(len(payload))] ^= 1 << random.randrange(8)
        if random.random() < SPOILT and sent.shard in last:
            real(copies, *last[sent.shard], more[0], lambda: None)
        real(copies, sent, memoryview(payload), *more)
        last[sent.shard] = sent, memoryview(payload)

    last, WorkingCopies.keep = {}, keep
    _count_calls(WorkingCopies, "keep", "early differences", config)


def stragglers(config):
    """Some leaves are so late that they get backups, and some differences that others relay them.

    Half of the early differences never come, and some of the fetched ones have a flipped bit.
    """
    from samebits.fleet.compute.stream import Stream
    from samebits.fleet.host.early_differences import EarlyDifferences
    from samebits.fleet.host.fetches import Fetches
    from samebits.fleet.host.process import HostProcess
    from samebits.fleet.table.leaves import Leaves

    def begin_leaf(stream, order, *more, real=Stream.begin_leaf):
        time.sleep(LATE_SECONDS * (not order.earlier and random.random() < LATE))
        real(stream, order, *more)

    def can_take(table, host, leaves, leaf, now, real=Leaves._can_take):
        if (can := real(table, host, leaves, leaf, now)) and leaves.seconds_left(leaf, now):
            _note_reached("backups by progress", config)
        return can

    def give_weights(host, asker, request, reply, is_last, real=HostProcess._give_weights):
        def reply_badly(answer, buffers):
            if getattr(answer, "since", None) is None:
                return reply(answer, buffers)
            payload = bytearray(b"".join(buffers))
            if payload and random.random() < LATE:
                payload[random.randrange(len(payload))] ^= 1 << random.randrange(8)
                _note_reached("spoilt answers", config)
            seconds = LATE_SECONDS * (random.random() < LATE / 4)
            return host._loop.later(seconds, lambda: reply(answer, [payload]))

        return real(host, asker, request, reply_badly, is_last)

    def send(*arguments, real=EarlyDifferences._send):
        if random.random() < 0.5:
            real(*arguments)

    def relay(fetches, request, is_answered, take, real=Fetches._relay):
        def take_it(*answer):
            if not is_answered():
                _note_reached("relayed differences", config)
            take(*answer)

        real(fetches, request, is_answered, take_it)

    Stream.begin_leaf, Leaves._can_take, Fetches._relay = begin_leaf, can_take, relay
    HostProcess._give_weights, EarlyDifferences._send = give_weights, send


def wrong_clocks(_):
    """A host's clocks are days from others', run at another rate, and its date keeps jumping."""
    draw, date, monotonic = random.Random(os.getsid(0)).uniform, time.time, time.monotonic
    ahead, rate, days = draw(0, 1e6), draw(0.9, 1.1), draw(-2, 2)
    time.monotonic = lambda: ahead + rate * monotonic()
    time.time = lambda: date() + 86400 * days - 3600 * (date() // 20 % 2)


def upload_turns(_):
    """Hosts take turns to upload, as they do when there are over 128."""
    from samebits.cluster.protocol import commit_tracker
    from samebits.store.checkpoints import snapshot

    snapshot.SHARDS_A_JOB = commit_tracker.SHARDS_A_JOB = 1


def tight_saves(config):
    """A full save has several slow shards, and no room in memory. So they wait on the disk."""
    from samebits.store import Store
    from samebits.store.checkpoints import shards, snapshot
    from samebits.system.local_disk import SpillFile

    create = Store.create

    def create_slowly(store, name, *arguments, **named):
        if name.endswith(".shard") and "-sums/" not in name:
            time.sleep(SHARD_SECONDS)
        return create(store, name, *arguments, **named)

    Store.create, shards.SHARD_BYTES, snapshot.SHARDS_A_HOST = create_slowly, 16 << 10, 1
    snapshot.Snapshot._has_room = lambda each: not each._live_bytes
    _count_calls(SpillFile, "read", "spilled shards", config)


def held_directions(config):
    """Counts the steps in which lost rows went forward with their homes' directions."""
    from samebits.cluster.host.direction_exchange import DirectionExchange

    _count_calls(DirectionExchange, "fetch", "held directions", config)


def old_authors(_):
    """The log moves all but its newest authors to the filter, as after a week of spot hosts."""
    from samebits.cluster.protocol import placement
    from samebits.trust import authors

    limits = vars(authors) | {"MOST_STAYS": 1, "STEPS_REMEMBERED": 0}
    placement.with_authors = FunctionType(authors.with_authors.__code__, limits)


def forgotten_hosts(_):
    """Leaders forget absent hosts and delete their keys within a few generations, not days."""
    from samebits.cluster.host import writers
    from samebits.cluster.protocol import membership

    writers.SWEEP_EVERY = membership.HOSTS_REMEMBERED = 1


def skipped_padding(config):
    """Counts the training passes that could leave out their padding."""
    from samebits.training.compute.weight_limit import WeightLimit

    _count_calls(WeightLimit, "holds", "short passes", config)


def long_evaluations(config):
    """While the file `long` exists, steps are slow, and a held-out pass outlasts a notice."""
    from samebits.training.compute.replica import Replica
    from samebits.zero.sharded_optimizer import ShardedOptimizer

    def call_slowly(self, method, seconds, *arguments, **named):
        end = time.monotonic() + seconds
        while Path(config).with_name("long").exists() and time.monotonic() < end:
            time.sleep(0.05)
        return method(self, *arguments, **named)

    Replica.score_rows = partialmethod(call_slowly, Replica.score_rows, EVALUATION_SECONDS)
    ShardedOptimizer.update = partialmethod(call_slowly, ShardedOptimizer.update, UPDATE_SECONDS)


def slow_backups(_):
    """`backup` is late to each older checkpoint, so that the run may retire it first."""
    from samebits.store.checkpoints.copying import CheckpointCopier
    from samebits.store.checkpoints.manifests import manifest_name

    copy, steps = CheckpointCopier._copy_folder, [0]

    def copy_late(self, checkpoint):
        if checkpoint.step < steps[-1] and self._target.size(manifest_name(checkpoint)) is None:
            time.sleep(BACKUP_SECONDS)
        steps.append(checkpoint.step)
        return copy(self, checkpoint)

    CheckpointCopier._copy_folder = copy_late


def little_memory(file):
    """The host finds as many bytes free as the file says."""
    from samebits.system import machine

    machine.available_memory = lambda: int(illness(file))


def shaky_mount(config):
    """The store's directory "errs" or "hangs" while the file `mount` says so.

    A call that was under way may have taken effect.
    """
    from samebits.store.backends.directory import Directory

    def meet_the_outage():
        while (how := illness(Path(config).with_name("mount"))) == "hangs":
            time.sleep(0.05)
        if how == "errs":
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def call_shakily(directory, call, *arguments, **named):
        meet_the_outage()
        result = call(directory, *arguments, **named)
        meet_the_outage()
        return result

    for name in (
        "create",
        "settle",
        "replace",
        "read",
        "read_into",
        "size",
        "list",
        "details",
        "delete",
    ):
        setattr(Directory, name, partialmethod(call_shakily, getattr(Directory, name)))


def _note_reached(mechanism, config):
    with Path(config).with_name("reached").open("a") as file:
        file.write(f"{mechanism}\n")


def _count_calls(kind, method, mechanism, config):
    original = getattr(kind, method)

    def counted(*arguments):
        _note_reached(mechanism, config)
        return original(*arguments)

    setattr(kind, method, counted)
