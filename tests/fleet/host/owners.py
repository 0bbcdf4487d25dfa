"""Real owners, links, table and store in one process. Frames are made of the reference's terms."""

import math
import os
from contextlib import ExitStack, closing
from functools import partial
from itertools import count
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec import msgpack

from samebits.arithmetic import kernels
from samebits.config import Evaluation
from samebits.fleet import coding, weight_coding
from samebits.fleet import messages as m
from samebits.fleet import transfers as t
from samebits.fleet.host.owner import Owner
from samebits.fleet.table.hosts import FleetHost
from samebits.fleet.table.table import FleetTable
from samebits.optim import quanta
from samebits.optim.state_shards import shards_of
from samebits.reference.integer_sums import IntegerSums
from samebits.reference.trainer import Reference
from samebits.results import metrics
from samebits.store import open_store
from samebits.store.checkpoints.chains import committed_chain
from samebits.store.checkpoints.commit import commit_checkpoint, require_every_sum
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.entries import Ended, Generation, Steps
from samebits.store.log.parts import Host, Retention
from samebits.store.log.run_log import RunLog
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.peers import Peers
from tests.store.writer import spied

EVALUATION = Evaluation(norms_every=2)
TICK, TABLE_SECONDS, NEVER = 0.002, 0.05, 1e9  # The table's clock moves on by that at each tick.


class Recorded(Reference):
    """Keeps each try's frames and results by leaf, and what each step read of each shard."""

    def __init__(self, job, steps):
        super().__init__(job)
        self.shards = shards_of(job.spec)
        self.frames, self.results, self.reads = {}, {}, {}
        self._key = None  # the step, the try and the leaf of the last term
        real = IntegerSums.add

        def add(sums, leaf, use, gradient):
            self._record(sums, leaf, use, partial(real, sums, leaf, use, gradient))

        self.records = []
        with patch.object(IntegerSums, "add", add):
            for step in range(1, steps + 1):
                self.reads[step] = [self._read(shard) for shard in self.shards]
                self.records.append(self.step(EVALUATION.has_norms(step)))

    def _read(self, shard):
        source = self.weights_read[shard.info.name][shard.rows]
        kernels.convert(weights := np.empty(source.shape, shard.info.copy_dtype), source)
        return weights

    def _record(self, sums, leaf, use, add):
        name = self.graph.uses[use].parameter
        before, flags = sums._sums[name].copy(), sums._flags[name].copy()
        sums._flags[name][:] = 0
        add()
        self._key = self.steps + 1, sums._attempt.number, leaf
        for shard in self.shards:
            if shard.info.name == name:
                term = (sums._sums[name] - before)[shard.rows]
                raised = quanta.merged(sums._flags[name][shard.rows])
                frame = partial(_frame, shard, t.Term(leaf, use), term, raised)
                self.frames.setdefault(self._key, []).append(frame)
        sums._flags[name][:] = [
            quanta.merged(x) for x in zip(flags, sums._flags[name], strict=True)
        ]

    def _pass(self, step, leaves, take):
        loss, targets = super()._pass(step, leaves, take)
        sums = metrics.add_by_name(metrics.of_pass(self._passes.metrics)).items()
        named = {name: (None if x is None else str(x), n) for name, (x, n) in sums}
        self.results[self._key] = m.LeafResult(float(loss), targets, named, self._passes.worst, 1.0)
        return loss, targets


def _frame(shard, term, sums, flags, id):
    """In two parts, as a TP group makes it."""
    half = len(sums) // 2
    coded = [coding.encode(sums[half:], shard.rows.start + half)]
    coded += [coding.encode(sums[:half], shard.rows.start)] if half else []
    parts, payload = tuple(part for part, _ in coded), b"".join(code for _, code in coded)
    return t.Frame(id, shard.number, (term,), flags, parts, coding.checksum(payload)), payload


class OwnerHost:
    """It keeps its frames, and sends each to every tenure of its shard, some of them twice."""

    def __init__(self, fleet, name, memory_bytes):
        self.fleet, self.name, self.leaves_at = fleet, name, math.inf
        self.stack, self.pair = ExitStack(), KeyPair(os.urandom(32))
        sock = self.stack.enter_context(listen(Address(LOOPBACK, 0)))
        self.address = address_of(sock)
        self.peers = Peers(fleet.loop, sock, name, b"secret", self.pair, 1, 60.0, self._on_request)
        where = fleet.loop, fleet.job, fleet.owners_store, name, self.peers
        self.owner = Owner(*where, memory_bytes, 2, EVALUATION, bool, fleet.loop.throw)
        self.stack.callback(self.peers.close)
        self.stack.callback(self.owner.close)
        self.table, self._reports = m.Table(m.Serial(), 0), count(1)
        self._leaves, self._sent = {}, {}

    def ask(self, host, request, payload, on_answer):
        def answered(header, data):
            on_answer(msgpack.decode(header, type=t.Answer), data)

        failed = partial(on_answer, t.Later(), b"")
        self.peers.request(host, msgpack.encode(request), lambda: [payload], 0, answered, failed)

    def on_table(self, table):
        self.table = table = table.after(self.table)
        self.owner.follow(table)
        tries = {each.id: each.attempt.number for each in table.commit.open} if table.commit else {}
        for claim in table.claims:
            if claim.id in tries:
                key = claim.id.step, tries[claim.id], claim.leaf
                frames = [frame(claim.id) for frame in self.fleet.reference.frames[key]]
                self._leaves[claim.id, claim.leaf] = self.fleet.reference.results[key], frames
        self._leaves = {key: leaf for key, leaf in self._leaves.items() if key[0] in tries}

    def deliver(self):
        frames = [frame for _, each in self._leaves.values() for frame in each]
        random = self.fleet.random
        for frame, payload in random.sample(frames, len(frames)):
            owner = self.table.roster.owners[frame.shard]
            key = frame.id, frame.shard, frame.terms, owner.tenure
            if key not in self._sent and random.random() < 0.5:
                self._sent[key] = None
                for _ in range(random.choice([1, 1, 2])):
                    self.ask(owner.host, t.Deliver(owner.tenure, frame), payload, self._noting(key))

    def _noting(self, key):
        return lambda answer, _: isinstance(answer, t.Done) or self._sent.pop(key, None)

    def report(self):
        table = self.table
        leaves = tuple(m.Leaf(*key, True, result) for key, (result, _) in self._leaves.items())
        ready = tuple(each.id.step for each in table.commit.open) if table.commit else ()
        known = (None, None) if table.heard else (table.roster, table.commit)
        facts, number = tuple(self.owner.facts()), next(self._reports)
        return m.Report(number, table.serial, facts, leaves, 1, ready, (), self.owner.moves, *known)

    def _on_request(self, host, header, payload, answer):
        def reply(found, buffers):
            answer(msgpack.encode(found), buffers)

        self.owner.on_request(host, msgpack.decode(header, type=t.Request), payload, reply)


class Fleet:
    """`on_tick` may change its hosts. Every commit is compared with the reference's step."""

    def __init__(self, reference, folder, hosts=3, seed=0, memory_bytes=2**40, save_every=3):
        self.reference, self.job, self.store = reference, reference.job, open_store(folder)
        self.around = lambda method, name, call: call()  # each of an owner's requests to the store
        self.owners_store = spied(self.store, lambda *request: self.around(*request))
        self.random, self.loop, self.now = Random(seed), Loop(), 0.0
        self.memory_bytes, self.save_every = memory_bytes, save_every
        self.hosts, self._names, self.on_tick = {}, (f"h{x}" for x in count(1)), bool
        self.log, self.saved = RunLog(self.store), []
        self.log.start(self.job.spec.encode())
        self._fleet = self.log.state.generation + 1
        for _ in range(hosts):
            self.join()
        self.elect()
        self.loop.throw(TimeoutError("the test hangs"), 300)
        self.loop.soon(self._tick)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with closing(self.loop):
            for name in list(self.hosts):
                self.kill(name)

    @property
    def chain(self):
        return committed_chain(self.log.state)

    def join(self):
        name = next(self._names)
        self.hosts[name] = OwnerHost(self, name, self.memory_bytes)
        return name

    def kill(self, name):
        self.hosts.pop(name).stack.close()

    def elect(self):
        self.generation = self.log.state.generation + 1
        hosts, kept = (Host("a", 1),), Retention(2, 0)
        self._append(Generation(self.generation, "a", hosts, self.log.state.latest, retention=kept))
        until, where = len(self.reference.records), ("a", self.generation, self._fleet, self.chain)
        self.table = FleetTable(self.job.spec, *where, until, NEVER, NEVER, self.now)

    def run_to(self, step):
        self.loop.run(lambda: self.table.step >= step and self.table.is_ready)

    def finish_saves(self):
        self.loop.run(lambda: not self.table.is_saving)

    def end(self):
        self._append(Ended(self.generation, "stopped"))

    def stop_at(self, step):
        """Returns once every owner has applied that step. No later leaf is given out."""
        self.table.until = step
        self.run_to(step)
        self.loop.run(lambda: all(self._has_applied(x, step) for x in self.reference.shards))

    def go_on(self):
        self.table.until = len(self.reference.records)
        self.run_to(self.table.until)

    def held(self, shard):
        return self.owner_of(shard).owner._held[shard]

    def _has_applied(self, shard, step):
        facts = (fact for host in self.hosts.values() for fact in host.owner.facts())
        tables = (host.table.commit for host in self.hosts.values())
        return all(x and x.step == step and x.states for x in tables) and any(
            isinstance(x, m.Settled) and (x.shard, x.step) == (shard.number, step) for x in facts
        )

    def owner_of(self, shard):
        return self.hosts[next(iter(self.hosts.values())).table.roster.owners[shard].host]

    def fetch(self, shard, step, since, rows):
        """Brings `rows` to what that step reads. Returns whether a difference did that."""
        got = []
        while not (got and isinstance(got[-1][0], t.Weights)):
            host, asked = self.owner_of(shard), len(got)
            host.ask(host.name, t.FetchWeights(shard, step, since), b"", lambda *x: got.append(x))
            self.loop.run(lambda asked=asked: len(got) > asked)
        answer, payload = got[-1]
        (weight_coding.read_whole if answer.since is None else weight_coding.apply)(rows, payload)
        return answer.since is not None

    def _tick(self):
        self.now += TABLE_SECONDS
        self.on_tick()
        table = self.table
        for name in table.released(self.now):
            if name in self.hosts:
                self.kill(name)
        members = {name: (host.address, host.pair.public) for name, host in self.hosts.items()}
        views = (FleetHost(m.Member(x, x, b""), 1, h.leaves_at) for x, h in self.hosts.items())
        table.set_members(views, self.now)
        table.advance(self.now)
        if table.failure:
            raise table.failure
        for name, host in self.hosts.items():
            host.peers.set_members(members)
            if self.random.random() < 0.7:  # So hosts hear of each change at different times.
                host.on_table(_sent(table.table_for(name)))
            if host.table.serial.generation:
                host.deliver()
                table.on_report(name, _sent(host.report()), self.now)
        self._commit()
        self.loop.later(TICK, self._tick)

    def _commit(self):
        table, spec = self.table, self.job.spec
        names = [f"h{x}" for x in range(1, 200)]
        if whole := table.take_whole_step(names, self.now):
            record = whole.record
            expected = self.reference.records[record.step - 1]
            for key in "digest", "loss", "grad_norm", "tokens", "skipped", "metrics", "worst":
                assert getattr(record, key) == getattr(expected, key), (record.step, key)
            place = spec.hash, record.step, self.generation, record.digest
            manifest = Manifest(*place, whole.files, chain=self.chain)
            require_every_sum(spec, manifest)
            self._append(Steps(self.generation, (expected,)))
            commit_checkpoint(self.log, manifest, self._append)
            table.on_committed(self.chain)
            if record.step % self.save_every == 0:
                table.begin_save()
        elif save := table.whole_save():
            place = spec.hash, save.step, self.generation, save.digest
            manifest = Manifest(*place, save.files, interim=not save.step)
            commit_checkpoint(self.log, manifest, self._append)
            self.saved.append(save.step)
            table.on_saved(save.step, self.chain)

    def _append(self, entry):
        assert self.log.append(entry)


def _sent(message):
    return msgpack.decode(msgpack.encode(message), type=m.Table | m.Report)
