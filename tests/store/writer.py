"""A stand-in for a training job, and a backend that fails on cue."""

import numpy as np

from samebits.results.record import StepRecord
from samebits.store import Store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.manifests import Manifest, read_blocks, read_manifest
from samebits.store.checkpoints.retention import to_retire
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import Generation, Retired, Saved, Steps
from samebits.store.log.parts import Host, Retention
from samebits.store.log.run_log import RunLog

BLOCKS = 7


def arrays_of(step, block):
    values = np.arange(12 * (5 + block), dtype=np.float32) / 7 + (1000 * step + 100 * block + 1)
    return list(values.reshape(3, -1, 4))


def record_of(step):
    return StepRecord(step, 1 / step, 2.0, 100, 0.5, f"{step:064x}")


def load(store, checkpoint, blocks=range(BLOCKS)):
    """Reads a checkpoint, and asserts that whatever loads is the state of its step."""
    wanted = {block: [np.zeros_like(a) for a in arrays_of(0, block)] for block in blocks}
    read_blocks(store, read_manifest(store, checkpoint), wanted)
    for block, arrays in wanted.items():
        assert np.array_equal(arrays, arrays_of(checkpoint.step, block))


class Fenced(Exception):
    pass


class Writer:
    """One generation, which resumes from the last checkpoint."""

    def __init__(self, store, ranks=2, keep=2, keep_every=0):
        self.store, self.ranks = store, ranks
        self.log = RunLog(store)
        self.log.start(b"{}")
        self.generation = self.log.state.generation + 1
        hosts, latest = (Host("a", ranks),), self.log.state.latest
        retention = Retention(keep, keep_every)
        self.append(Generation(self.generation, "a", hosts, latest, retention=retention))
        collect_garbage(store, self.log.state)

    def append(self, entry):
        if not self.log.append(entry):
            raise Fenced

    def train(self, until, batch=1000):
        while (at := self.log.state.position) < until:
            steps = range(at + 1, min(at + batch, until) + 1)
            self.append(Steps(self.generation, tuple(map(record_of, steps))))
        return self

    def shards(self, step):
        owned = [
            [(b, arrays_of(step, b)) for b in range(r, BLOCKS, self.ranks)]
            for r in range(self.ranks)
        ]
        return [
            s
            for r, blocks in enumerate(owned)
            for s in write_shards(self.store, step, self.generation, r, blocks)
        ]

    def manifest(self, step, shards):
        spec, digest = self.log.state.start.spec, record_of(step).digest
        manifest = Manifest(spec, step, self.generation, digest, shards)
        return write_manifest(self.store, manifest, BLOCKS, self.log.self_description())

    def save(self, *steps):
        for step in steps:
            self.train(step).append(Saved(self.manifest(step, self.shards(step))))
            if old := to_retire(self.log.state):
                self.append(Retired(old))
            collect_garbage(self.store, self.log.state)
        return self


class Spy:
    """A backend that runs each call through `around(method, name, call)`."""

    def __init__(self, backend, around):
        self._backend, self._around, self.remote = backend, around, backend.remote

    def __getattr__(self, method):
        real = getattr(self._backend, method)
        return lambda name, *rest: self._around(method, name, lambda: real(name, *rest))


def spied(store, around, patience=30):
    return Store(store.url, patience, Spy(store.backend, around))


def flip(path, offset, bit=0):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1 << bit
    path.write_bytes(data)


def wait_for_the_clock(store):
    """Returns once the store would give a file a later time than all before. It moves in ticks."""

    def now():
        store.replace("probes/clock", b"")
        return store.backend.details("probes")["clock"]

    before = now()
    while now() == before:
        pass
    store.delete("probes/clock")
