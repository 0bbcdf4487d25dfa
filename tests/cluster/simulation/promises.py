"""Checks the promises from outside, on what reaches the disk and the user. It trusts no agent."""

import msgspec
from blake3 import blake3

from samebits.cluster.protocol import messages as m
from samebits.errors import Damaged, Refused
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.shards import read_shard
from samebits.store.log.entries import (
    Amended,
    Ended,
    Generation,
    Readmitted,
    Retired,
    Rewound,
    Saved,
    Steps,
)
from samebits.store.log.records import Record
from tests.cluster.simulation.ranks import BLOCKS, partial_digest, reference


class Broken(Exception):
    """A promise was broken."""


def require(holds, problem):
    if not holds:
        raise Broken(problem)


class Promises:
    def __init__(self, world):
        self.world = world
        self.entries = []
        self.generations = []
        self.logged = {}  # (generation, step): time
        self.logged_digests = {}  # by the same key
        self.kept = []
        self.saved = set()  # (generation, step)
        self.damaged = set()  # by a fault, on purpose
        self.true_damage = set()  # the causes of the endings at which no whole checkpoint was kept
        self.digests = {}  # of the steps that are committed and not voided
        self.faults = []
        self.rewound = 0  # the last generation that a rewind has ended
        self.barred = set()  # hostnames
        self.amendments = []  # (the last step before it, its number, the run's length)
        self.lengths = [world.steps]  # that the run has had
        self.waiting = []  # the amendments that begin when the live generation ends

    def reference(self, step):
        amendments = tuple(each[:2] for each in sorted(self.amendments))
        return reference(step, amendments, self.world.skip)

    def _settle(self):
        reached = max(self.digests, default=0)
        for number, steps in self.waiting:
            earlier = (after for after, other, _ in self.amendments if other < number)
            self.amendments.append((max([reached, *earlier]), number, steps))
        self.waiting = []

    def _on_amended(self, entry):
        reached, number = max(self.digests, default=0), int(entry.spec, 16)
        after = reached if entry.after is None else entry.after
        require(after >= reached, "a committed step was amended")
        self.amendments = [each for each in self.amendments if each[0] <= after]
        if entry.after is None:
            self.waiting.append((number, entry.steps))
        else:
            self.amendments.append((after, number, entry.steps))
        self.world.steps = entry.steps
        self.lengths.append(entry.steps)

    @property
    def step(self):
        return max((step for _, step in self.logged), default=0)

    @property
    def redone(self):
        return len(self.logged) - self.step

    @property
    def is_all_damaged(self):
        return bool(self.kept) and self.damaged >= set(self.kept)

    @property
    def wrong_steps(self):
        return [step for step, digest in self.digests.items() if digest != self.reference(step)[1]]

    @property
    def faulty(self):
        """The hostnames that are set to err, or have erred in a way that no spot check sees."""
        ranks = (each for hosts in self.world.generations.values() for each in hosts.values())
        return {*self.world.wrong, *(x.plan.hosts[x.index].hostname for x in ranks if x.erred)}

    def on_create(self, name):
        if not name.startswith("log/"):
            return
        record = msgspec.json.decode(self.world.disk.files[name], type=Record)
        require(record.index == len(self.entries), "the log has a gap")
        self.entries.append(entry := record.entry)
        match entry:
            case Amended():
                self._on_amended(entry)
            case Ended():
                self._settle()
                if self.is_all_damaged:  # A rewind may come before the hosts have heard of it.
                    self.true_damage.add(entry.cause)
            case Generation():
                self._settle()
                self._on_generation(entry)
            case Steps():
                self._on_steps(entry)
            case Saved(checkpoint):
                self._on_saved(checkpoint)
            case Retired(checkpoints):
                require(not entry.damage or self.damaged >= set(checkpoints), "false damage")
                self.kept = [c for c in self.kept if c not in checkpoints]
                starts_over = entry.damage and sum(not c.is_increment for c in checkpoints) <= 1
                require(self.kept or starts_over or not checkpoints, "no checkpoint remains")
            case Readmitted(hostnames):
                self.barred -= set(hostnames)
            case Rewound(kept):
                self._settle()  # before the run goes back, since a rewind moves no amendment
                self.kept = [c for c in self.kept if c.step <= kept]
                self.digests = {s: digest for s, digest in self.digests.items() if s <= kept}
                self.rewound = len(self.generations)
                if entry.fault:
                    self._on_void(entry.fault)

    def _on_void(self, fault):
        self.faults.append(fault)
        confirmed = {host.hostname for host in fault.hosts if host.confirmed}
        require(confirmed <= self.faulty, "a sound host was barred")
        self.barred |= confirmed
        if fault.hosts and len(self.world.wrong) == 1:
            require(not self.wrong_steps, "a wrong step outlasted its void")

    def _on_generation(self, entry):
        self.generations.append(entry)
        if entry.revived:
            own = self.digests.get(entry.checkpoint.step) == entry.checkpoint.digest
            require(own, "a checkpoint of another history was revived")
            later = [c for c in self.kept if c.step >= entry.checkpoint.step]
            require(self.damaged >= set(later), "it didn't resume from the last whole checkpoint")
            self.kept.append(entry.checkpoint)
        passed = (
            self.kept[self.kept.index(entry.checkpoint) + 1 :] if entry.checkpoint else self.kept
        )
        require(entry.checkpoint or not self.kept, "training began again from step 0")
        require(self.damaged >= set(passed), "it didn't resume from the last whole checkpoint")
        require(len(entry.hosts) >= self.world.settings.cluster.min_hosts, "too few hosts")
        at_work = {h.address for h in entry.hosts}
        at_work |= {h.address for h in self.world.hosts if h.name == entry.leader}
        require(self.barred.isdisjoint(at_work), "a barred host came back")

    def _on_steps(self, entry):
        require(entry.generation == len(self.generations), "a replaced leader committed steps")
        require(entry.generation > self.rewound, "steps were committed past a rewind")
        ranks = list(self.world.generations[entry.generation].values())
        loaded = self.generations[-1].checkpoint
        require(ranks[0].plan.checkpoint == loaded, "a recheck committed steps")
        inherited = loaded and loaded.digest != self.reference(loaded.step)[1]
        for record in entry.records:
            applied = sum(host.step >= record.step for host in ranks)
            require(applied == ranks[0].workers, "a step was committed before all had applied it")
            first = self.digests.setdefault(record.step, record.digest)
            require(first == record.digest, f"step {record.step} has two digests")
            erred = any(step <= record.step for host in ranks for step in host.erred)
            right = record.digest == self.reference(record.step)[1]
            require(right or erred or inherited, f"step {record.step} differs from the reference")
            self.logged_digests[entry.generation, record.step] = record.digest
            self.logged[entry.generation, record.step] = self.world.now

    def _on_saved(self, checkpoint):
        where = checkpoint.generation, checkpoint.step
        require(checkpoint.generation == len(self.generations), "a replaced leader saved")
        require(checkpoint.generation > self.rewound, "a save was committed past a rewind")
        require(where in self.logged, "a checkpoint is of a step that is not committed")
        found = blake3(partial_digest(self._load(checkpoint) or {})).hexdigest()
        whole = found == checkpoint.digest == self.digests[checkpoint.step]
        require(whole, "a saved checkpoint is not whole and right")
        self.kept.append(checkpoint)
        self.saved.add(where)

    def _load(self, checkpoint):
        buffers = {id: [bytearray(8)] for id in range(BLOCKS)}
        try:
            for shard in read_manifest(self.world.store, checkpoint).shards:
                read_shard(self.world.store, shard, buffers)
        except Damaged:
            return None
        return {id: int.from_bytes(data, "little") for id, (data,) in buffers.items()}

    def on_delete(self, name):
        require(not name.startswith("log"), "the log was cut")
        require(all(c.folder != name for c in self.kept), "a kept checkpoint was deleted")

    def on_start(self, host, plan):
        require(host.spec == self.world.spec, "a host with another spec started ranks")
        require(plan.generation <= len(self.generations), "ranks ran before they were in the log")
        entry = self.generations[plan.generation - 1]
        same = [host.name for host in entry.hosts] == [host.name for host in plan.hosts]
        is_logged = entry.checkpoint == plan.checkpoint or entry.cause.startswith("to recheck")
        require(same and is_logged, "ranks ran an unlogged plan")

    def on_show(self, news):
        if isinstance(news, m.Committed):
            for record in news.records:
                require((news.generation, record.step) in self.logged, "an unlogged step was shown")
                logged = self.logged_digests[news.generation, record.step]
                require(record.digest == logged, "a wrong step was shown")
            saved = news.saved is None or (news.generation, news.saved) in self.saved
            require(saved, "a checkpoint was reported before it was committed")
        elif isinstance(news, m.Voided):
            require(any(f.kept == news.step for f in self.faults), "an unlogged void was shown")

    def on_exit(self, host, result):
        if isinstance(result, m.Outcome):
            require(host.spec == self.world.spec or host.told_to_leave, "a mismatch was let pass")
            if result.reason == "stopped":
                require(host.told_to_leave, "a host stopped unasked")
            else:
                done = any(
                    step == result.saved >= min(host.last_step, *self.lengths)
                    for _, step in self.saved
                )
                require(done, "a host said that it was done before it was")
            return
        kind = type(result.error())
        excused = (
            host.excused
            or kind in self.world.excuses
            or (kind is Refused and host.spec != self.world.spec)
            or (kind is Damaged and (self.is_all_damaged or result.text in self.true_damage))
        )
        require(excused, f"a host failed for no reason: {result.text}")
